package dev.tidemark.bench;

import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Table;
import dev.tidemark.load.Traffic;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A run's tables. Their names start with a random prefix, so that they meet no others. The big ones
 * are filled under names that the pipeline leaves out, and revealed when their copy is to begin.
 */
final class Data {
  private static final String HIDDEN = "hidden_";

  private final Database database;
  private final String prefix;
  private final List<Table> big;
  private final Load hidden;
  private final Load tidewater;
  private final Load written;

  Data(Database database, Scenario scenario, long seed) {
    this.database = database;
    prefix = "b" + HexFormat.of().toHexDigits((short) new Random().nextInt()) + "_";
    big = scenario.bigTables(prefix);
    hidden = new Load(database, scenario.bigTables(HIDDEN + prefix), seed);
    tidewater = new Load(database, scenario.tidewaterTables(prefix), seed);
    written = tidewater.tables().isEmpty() ? new Load(database, big, seed) : tidewater;
    try (Client client = database.connect()) {
      if (client.tables().stream().anyMatch(name -> name.contains(prefix))) {
        throw new IllegalStateException("the database has tables named " + prefix + "*; run again");
      }
    }
  }

  String prefix() {
    return prefix;
  }

  List<Table> bigTables() {
    return big;
  }

  Load big() {
    return hidden;
  }

  Load tidewater() {
    return tidewater;
  }

  void fill() {
    hidden.fill();
    tidewater.fill();
  }

  void settle() {
    try (Client client = database.connect()) {
      client.checkpoint();
    }
  }

  void reveal() {
    if (!big.isEmpty()) {
      try (Client client = database.connect()) {
        client.rename(hidden.tables(), big);
      }
    }
  }

  /** Writes to Tidewater's tables or, in a run that has none, to the big ones. */
  Traffic write(double writesPerSecond) {
    return written.start(writesPerSecond);
  }

  void drop() {
    try (Client client = database.connect()) {
      Stream.of(big, hidden.tables(), tidewater.tables())
          .flatMap(List::stream)
          .forEach(client::drop);
    }
  }
}

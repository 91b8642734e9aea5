package dev.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.model.row.Digest;
import dev.tidemark.testing.PostgresServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LoadIT {
  @Test
  void fillsPostgresAndOutlivesItsCrash() throws InterruptedException {
    try (PostgresServer server = PostgresServer.start()) {
      exercise(
          Database.at(server.url()),
          () -> {
            server.crash();
            server.resume();
          });

      Table other = new Table("narrow", RowShape.WIDE, Layout.KEYED, 10, 1);
      assertThatThrownBy(new Load(Database.at(server.url()), List.of(other), 5)::fill)
          .hasMessageContaining("did not make public.narrow");
    }
  }

  @Test
  void fillsTheStoreAndOutlivesItsCrash(@TempDir Path directory) throws InterruptedException {
    String address = Ports.freeAddress();
    List<JavaProcess> stores = new ArrayList<>();
    Runnable restart =
        () -> {
          stores.forEach(JavaProcess::kill);
          stores.add(
              JavaProcess.tidemark(
                  directory.resolve("log"),
                  List.of(),
                  "store",
                  "--dir",
                  directory.resolve("data").toString(),
                  "--listen",
                  address));
          stores.getLast().awaitOutput("ready", Duration.ofMinutes(1));
        };
    try {
      restart.run();
      exercise(Database.at("store://" + address), restart);
    } finally {
      stores.forEach(JavaProcess::kill);
    }
  }

  private static void exercise(Database database, Runnable crash) throws InterruptedException {
    List<Table> tables = new ArrayList<>(Tidewater.tables(40, 5_000));
    tables.addAll(Tidewater.hardCases(0.001));
    tables.add(new Table("wide \"one\"", RowShape.WIDE, Layout.HEAP, 100, 0.01));
    tables.add(new Table("narrow", RowShape.NARROW, Layout.DISTINCT, 0, 0.01));
    Load load = new Load(database, tables, 5);
    load.fill();
    assertHoldsItsInitialRows(database, tables, new Rows(5));

    LongAdder acknowledged = new LongAdder();
    Traffic traffic =
        load.start(
            4_000,
            (_, outcome) -> {
              if (outcome instanceof Outcome.Acknowledged done && done.txid() > 0) {
                acknowledged.add(done.rows());
              }
            });
    try (traffic) {
      await(() -> traffic.writes() > 3_000);
      crash.run();
      long before = traffic.writes();
      await(() -> traffic.writes() > before + 3_000);
    }
    assertThat(traffic.report().unknown()).isPositive();
    assertThat(traffic.report().failed()).isZero();
    assertThat(traffic.report().writes()).isEqualTo(acknowledged.sum());

    Load again = new Load(database, tables, 5);
    again.fill();
    assertThat(again.filledRows()).isZero();
    try (Traffic later = again.start(4_000)) {
      await(() -> later.writes() > 2_000);
      assertThat(later.report().lastProblem()).as("a second run reuses no key").isNull();
    }
  }

  private static void assertHoldsItsInitialRows(Database database, List<Table> tables, Rows rows) {
    try (Client client = database.connect()) {
      for (Table table : tables) {
        Digest expected = Digest.EMPTY;
        for (long number = 0; number < table.filledRows(); number++) {
          expected = expected.plus(rows.initial(table, number), 1);
        }
        Digest[] found = {Digest.EMPTY};
        client.scan(table, image -> found[0] = found[0].plus(image, 1));
        assertThat(found[0]).as(table.name()).isEqualTo(expected);
      }
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }
}

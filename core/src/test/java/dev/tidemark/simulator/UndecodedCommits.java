package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.source.LogListener;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Commits that the source cannot decode. The log lacks them, and its next commit says so. */
final class UndecodedCommits {
  /** Only the seeds from here on have any. */
  static final long FIRST_SEED = 1_000_000_000;

  private static final double RATE = 0.005;
  private static final long NONE = -1;

  private final Database database;
  private final Set<Mark.Undecoded.Name> everHad = new LinkedHashSet<>();
  private long untoldAbove = NONE;

  UndecodedCommits(Database database) {
    this.database = database;
  }

  /** Whether the commit that follows this position is one. */
  boolean strikes(long lastPos) {
    World world = database.world;
    if (world.seed < FIRST_SEED || database.hasSecrets) {
      return false;
    }
    everHad.addAll(presentNames());
    if (!world.stormy || !world.chance(RATE)) {
      return false;
    }
    world.count("undecoded commit");
    world.trace("undecoded above " + lastPos);
    database.expiredMicros = database.micros();
    untoldAbove = isUntold() ? untoldAbove : lastPos;
    return true;
  }

  boolean isUntold() {
    return untoldAbove != NONE;
  }

  /** The entries of a commit that is decoded. */
  List<Consumer<LogListener>> tell(List<Consumer<LogListener>> entries) {
    if (!isUntold()) {
      return entries;
    }
    List<Mark.Undecoded.Name> present = presentNames();
    Mark mark =
        new Mark.Undecoded(
            untoldAbove, everHad.stream().filter(name -> !present.contains(name)).toList());
    forget();
    Consumer<LogListener> first = listener -> listener.mark(Slice.of(mark.encode()));
    return Stream.concat(Stream.of(first), entries.stream()).toList();
  }

  void forget() {
    untoldAbove = NONE;
  }

  private List<Mark.Undecoded.Name> presentNames() {
    return database.relations.stream()
        .map(table -> new Mark.Undecoded.Name(table.id, table.name))
        .toList();
  }
}

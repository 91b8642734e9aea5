package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Gives a single-table publication to each table that lacks one, and drops those that dropped
 * tables have left empty; see singles.sql. It shares its thread with heartbeats, so each step is
 * short.
 */
public final class SingleUpkeep {
  private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(1);
  private static final Duration STEP = Duration.ofMillis(50);

  private final Database database;
  private final Names names;
  private final Deque<Runnable> work = new ArrayDeque<>();
  private long nextLookNanos = System.nanoTime();

  /** These had no table before {@link #emptySince}, which is a transaction's id. */
  private List<String> empty = List.of();

  private String emptySince = "0";

  public SingleUpkeep(Database database, Names names) {
    this.database = database;
    this.names = names;
  }

  public void step(long nowNanos) {
    if (work.isEmpty() && nowNanos - nextLookNanos >= 0) {
      nextLookNanos = nowNanos + BETWEEN_LOOKS.toNanos();
      look();
    }
    long deadlineNanos = System.nanoTime() + STEP.toNanos();
    while (!work.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      work.remove().run();
    }
  }

  private void look() {
    for (String table : database.texts(names.sql("SELECT @name@.tables_to_refit()"))) {
      work.add(() -> call("refit_single(?::oid)", table));
    }
    if (empty.isEmpty()) {
      empty = database.texts(names.sql("SELECT @name@.empty_singles()"));
      emptySince = database.text("SELECT pg_snapshot_xmax(pg_current_snapshot())::text");
    } else if (database.test(names.sql("SELECT @name@.precedes_slot(?::xid8)"), emptySince)) {
      empty.forEach(single -> work.add(() -> call("drop_single(?)", single)));
      empty = List.of();
    }
  }

  private void call(String function, String argument) {
    var _ = database.find(names.sql("SELECT @name@." + function), argument);
  }
}

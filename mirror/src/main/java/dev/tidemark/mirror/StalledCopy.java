package dev.tidemark.mirror;

import java.time.Duration;
import java.util.List;

/**
 * Ends the connection of another mirror that has fallen silent inside a {@code COPY}. The target
 * ends any other silent connection by itself, but has no limit for that one.
 */
final class StalledCopy {
  private static final String WAITING_FOR_ROWS =
      """
      SELECT pid, concat_ws(' ', query_start, bytes_processed)
      FROM pg_locks JOIN pg_stat_activity USING (pid) JOIN pg_stat_progress_copy USING (pid)
      WHERE locktype = 'advisory' AND granted AND wait_event = 'ClientRead'
        AND (classid::bigint << 32 | objid::bigint) = ?
        AND pg_stat_activity.datname = current_database()
      """;

  private record Seen(int pid, String progress) {}

  private final Database database;
  private final Duration patience;
  private List<Seen> last = List.of();
  private long sinceNanos;

  StalledCopy(Database database, Duration patience) {
    this.database = database;
    this.patience = patience;
  }

  /** Call it once in each transaction. A role that may not end the connection just waits. */
  void endIfOverdue() {
    List<Seen> seen =
        database.list(
            row -> new Seen(row.getInt(1), row.getString(2)), WAITING_FOR_ROWS, Mirror.LOCK);
    if (!seen.equals(last)) {
      last = seen;
      sinceNanos = System.nanoTime();
    } else if (!seen.isEmpty() && System.nanoTime() - sinceNanos >= patience.toNanos()) {
      database.attempt(() -> database.run("SELECT pg_terminate_backend(?)", seen.getFirst().pid));
    }
  }
}

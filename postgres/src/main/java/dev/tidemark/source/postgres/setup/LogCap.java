package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.connection.Database;
import java.util.Optional;

/**
 * Sizes {@code max_slot_wal_keep_size}, beyond which a stopped relay or an open transaction costs
 * every table a repair.
 *
 * @param bytesPerHour the log's mean rate since the server's statistics were reset
 * @param dataBytes the size of the database
 */
record LogCap(double bytesPerHour, double dataBytes) {
  private static final double GIGABYTE = 1L << 30;
  private static final long LEAST_GIGABYTES = 50;

  /** A server that has just been loaded is taken to have needed an hour for that. */
  static LogCap measure(Database database) {
    return database.row(
        """
        SELECT wal_bytes / greatest(1, extract(epoch FROM now() - stats_reset) / 3600),
          (SELECT sum(relpages::bigint) FROM pg_class) * current_setting('block_size')::int
        FROM pg_stat_wal
        """,
        row -> new LogCap(row.getDouble(1), row.getDouble(2)));
  }

  /** A day of log, but no more than a quarter of the data, which a repair would have to read. */
  String proposal() {
    double bytes = Math.min(24 * bytesPerHour, dataBytes / 4);
    return Math.max(LEAST_GIGABYTES, (long) Math.ceil(bytes / GIGABYTE)) + "GB";
  }

  /** For a cap that holds under an hour of log. */
  Optional<Problem> noteIfTooSmall(long capBytes) {
    return capBytes >= bytesPerHour
        ? Optional.empty()
        : Optional.of(
            Problem.note(
                "max_slot_wal_keep_size holds about %d minutes of log, so a longer stop or transaction costs every table a repair"
                    .formatted(Math.round(60 * capBytes / bytesPerHour)),
                "raise it to '" + proposal() + "', or what the disk can spare"));
  }
}

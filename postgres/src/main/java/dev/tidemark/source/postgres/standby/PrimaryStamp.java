package dev.tidemark.source.postgres.standby;

import dev.tidemark.model.mark.Token;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.read.Snapshots;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * A moment in the primary's history, written where a standby will show it. A standby's position
 * would not do, as one that has forked can be at any position.
 *
 * @param boot when the primary started, which tells it from any copy of itself
 * @param pos the end of the primary's log
 * @param token what the primary saw; all of those commits lie below {@code pos}
 */
record PrimaryStamp(Database primary, Names names, long boot, long pos, Token token) {
  static final String PROMOTED = "it is no standby, and may have been promoted";
  static final String BEHIND = "it is over 2 s behind the primary, or does not follow it";
  static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final long AGAIN_NANOS = Duration.ofMillis(250).toNanos();
  private static final long FIRST_NAP_NANOS = Duration.ofMillis(1).toNanos();
  private static final long LONGEST_NAP_NANOS = Duration.ofMillis(16).toNanos();

  /** The boot is written first and read last, so another primary's position never passes. */
  static PrimaryStamp write(Database primary, Names names) {
    String sql =
        """
        SELECT setval('@name@.stamp_boot', (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint),
          setval('@name@.stamp_pos', (pg_current_wal_insert_lsn() - '0/0')::bigint),
          pg_current_snapshot()::text
        """;
    return primary.row(
        names.sql(sql),
        row ->
            new PrimaryStamp(
                primary,
                names,
                row.getLong(1),
                row.getLong(2),
                Snapshots.parseToken(row.getString(3))));
  }

  /** Returns once the standby shows this stamp or a later one, or throws. */
  void await(Database standby) {
    long startNanos = System.nanoTime();
    long writtenNanos = startNanos;
    for (long nap = FIRST_NAP_NANOS; !isOn(standby); nap = Math.min(2 * nap, LONGEST_NAP_NANOS)) {
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        throw new SourceException(BEHIND);
      }
      if (System.nanoTime() - writtenNanos > AGAIN_NANOS) {
        // Readers stamp without taking turns, so an older stamp can overwrite this one.
        writtenNanos = System.nanoTime();
        var _ = write(primary, names);
      }
      LockSupport.parkNanos(nap);
    }
  }

  /** A server that replayed the stamp and was promoted later still shows it. */
  private boolean isOn(Database standby) {
    record Shown(boolean recovering, boolean stamp) {}
    String sql =
        """
        SELECT pg_is_in_recovery(), (SELECT last_value FROM @name@.stamp_pos),
          (SELECT last_value FROM @name@.stamp_boot)
        """;
    Shown shown =
        standby.row(
            names.sql(sql),
            row -> new Shown(row.getBoolean(1), row.getLong(2) >= pos && row.getLong(3) == boot));
    if (!shown.stamp() && !shown.recovering()) {
      throw new SourceException(PROMOTED);
    }
    return shown.stamp();
  }
}

package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.OptionalLong;
import org.postgresql.replication.LogSequenceNumber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pipeline's replication slot. */
public record ReplicationSlot(Database database, Names names) {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicationSlot.class);

  private static final String ROW =
      " FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()";

  /** A frozen holder would otherwise keep the slot until {@code wal_sender_timeout}. */
  public void evict() {
    for (int attempt = 0; attempt < 500; attempt++) {
      String sql = "SELECT pg_terminate_backend(active_pid), pg_sleep(0.01)" + ROW + " AND active";
      if (database.find(sql, names.object()).isEmpty()) {
        return;
      }
    }
    throw new SourceException("another connection keeps the replication slot " + names.object());
  }

  /**
   * What a relay reports to confirm this position. Records end at even positions, and so does a
   * slot that has been created or advanced by hand. One byte less skips the same commits, and shows
   * who put the slot there, in every copy of it.
   */
  public static long signed(long pos) {
    return pos - 1;
  }

  /** As {@link LogTail#confirmedBefore} and {@link LogTail#confirmedAtLeast}. */
  public record Relayed(long exactly, long atLeast) {}

  public Relayed relayed() {
    return database.row(
        names.sql("SELECT exactly, at_least FROM @name@.relayed()"),
        row -> new Relayed(row.getLong(1), row.getLong(2)));
  }

  /** Must be run before a relay drops the slot, as that relay may die before it has told Kafka. */
  public String keepPositionSql() {
    return names.sql("SELECT @name@.note_slot(true)");
  }

  /** The last confirmed position; empty if there is no slot or its log is gone. */
  public OptionalLong position() {
    return number(
        """
        SELECT CASE WHEN wal_status <> 'lost' AND to_jsonb(s) ->> 'invalidation_reason' IS NULL
          THEN confirmed_flush_lsn - '0/0' + (confirmed_flush_lsn - '0/0') % 2 END
        FROM pg_replication_slots s WHERE slot_name = ? AND database = current_database()
        """);
  }

  public boolean isLost() {
    return database.test("SELECT confirmed_flush_lsn IS NOT NULL" + ROW, names.object())
        && position().isEmpty();
  }

  public OptionalLong headroomBytes() {
    return number(
        "SELECT CASE WHEN wal_status = 'lost' OR safe_wal_size < 0 THEN 0 ELSE safe_wal_size END"
            + ROW);
  }

  /** Shortens a takeover from version 16 on. */
  public void logRestartPoint() {
    database.execute(names.sql("SELECT @name@.log_restart_point()"));
  }

  public void drop() {
    evict();
    database.find("SELECT pg_drop_replication_slot(slot_name)" + ROW, names.object());
  }

  /** Returns the first position. PostgreSQL waits here for every open writing transaction. */
  public long create() {
    LOG.info("Creating the replication slot {}, once open transactions end", names.object());
    database.setSilenceMillis(0);
    database.execute("SET lock_timeout = 0");
    // The function that does the same would hold a snapshot, for which index builds wait.
    long start =
        database.row(
            names.sql("CREATE_REPLICATION_SLOT @name@ LOGICAL pgoutput NOEXPORT_SNAPSHOT"),
            row -> LogSequenceNumber.valueOf(row.getString("consistent_point")).asLong());
    database.setSilenceMillis(Database.SILENCE_MILLIS);
    return start;
  }

  private OptionalLong number(String sql) {
    return database.find(sql, names.object()).stream().mapToLong(Long::parseLong).findFirst();
  }
}

package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.util.function.Supplier;

/**
 * Tries whether a stretch of the log can be decoded. A stream cannot be told where to end, and a
 * query can be told only that, as it begins at its slot's position. So each trial moves a temporary
 * copy of the slot to the stretch.
 *
 * <p>Each has a connection of its own. An error leaves {@code pgoutput}'s caches pointing at freed
 * memory, and some versions crash at their next use.
 */
record SlotCopies(Supplier<Database> connect, Names names) {
  private static final String COPY = "'tidemark_trial_' || pg_backend_pid()";

  /**
   * Whether the server decodes the commits above {@code start} whose records begin below {@code
   * end}. No stream may hold the slot.
   */
  boolean decodes(long start, long end, String publications) {
    try {
      return copyDecodes(start, end, publications);
    } catch (SourceException e) {
      if (!ServerErrors.refusesSlot(e)) {
        throw e;
      }
    }
    // The slot itself serves for the first failure above its position.
    if (!slotDecodes(start, publications)) {
      throw new SourceException(
          "PostgreSQL cannot decode a second transaction, which it takes a copy of the slot to find;"
              + " grant pg_read_all_stats to Tidemark's role, or free a replication slot");
    }
    return slotDecodes(end, publications);
  }

  private boolean slotDecodes(long end, String publications) {
    try (Database database = open()) {
      return peeks(database, Names.literal(names.object()), end, publications);
    }
  }

  private boolean copyDecodes(long start, long end, String publications) {
    try (Database database = open()) {
      var _ =
          database.find(
              """
              SELECT pg_replication_slot_advance(slot_name, '0/0'::pg_lsn + ?::numeric)
              FROM pg_copy_logical_replication_slot(?::name, %s, true)
              """
                  .formatted(COPY),
              start,
              names.object());
      if (!peeks(database, COPY, end, publications)) {
        // The error has dropped the copy.
        return false;
      }
      // The session would drop it too late for the next trial.
      database.execute("SELECT pg_drop_replication_slot(%s)".formatted(COPY));
      return true;
    }
  }

  private Database open() {
    Database database = connect.get();
    return database.orClose(() -> {
      // A copy holds the log back, which a frozen node must not do.
      database.expireWhenIdle();
      database.setSilenceMillis(0);
      return database;
    });
  }

  /** {@code slot} is an expression. */
  private static boolean peeks(Database database, String slot, long end, String publications) {
    try {
      var _ =
          database.find(
              """
              SELECT count(*) FROM pg_logical_slot_peek_binary_changes(%s, '0/0'::pg_lsn + ?::numeric, NULL,
                'proto_version', '1', 'publication_names', ?::text, 'messages', 'true')
              """
                  .formatted(slot),
              end,
              publications);
      return true;
    } catch (SourceException e) {
      // Whichever error lies in the log is that of the failing commit.
      var _ = LastingErrors.isUndecodableOrThrow(e);
      return false;
    }
  }
}

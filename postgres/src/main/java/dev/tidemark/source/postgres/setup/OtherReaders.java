package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.postgres.connection.Database;
import java.util.List;

/**
 * Finds the Debezium connectors that read this database. PostgreSQL gives every logical message to
 * each of them, and a connector that may not create a topic for those stalls without a word.
 */
final class OtherReaders {
  static final String CURE = "set message.prefix.exclude.list=tidemark_.* on that connector";

  /** A connector that is not running is known only by the names that it chooses by default. */
  private static final String SLOTS =
      """
      SELECT slot_name::text, slot_name ~ 'debezium|dbz' OR coalesce(application_name ~ '^Debezium', false)
      FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid
      WHERE database = current_database() AND plugin = 'pgoutput' AND NOT starts_with(slot_name, 'tidemark_')
        AND (NOT active OR application_name ~ '^Debezium')
      ORDER BY 1
      """;

  /** If it is not {@code surely} Debezium's, nobody is reading it to say whose it is. */
  record Slot(String name, boolean surely) {
    String cause() {
      String whose =
          surely ? "Debezium reads the slot %s, and" : "if Debezium reads the slot %s, it";
      return whose.formatted(name)
          + " would forward Tidemark's marks to a topic, or stall while it may not create that";
    }
  }

  private OtherReaders() {}

  static List<Slot> find(Database database) {
    return database.query(SLOTS, row -> new Slot(row.getString(1), row.getBoolean(2)));
  }
}

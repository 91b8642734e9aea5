package dev.tidemark.source.postgres;

import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.testing.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Gatherers;

/** Prints the time that the event triggers add to migrations of a table with many partitions. */
final class PartitionCosts {
  private static final List<String> MIGRATIONS =
      List.of(
          "CREATE TABLE fresh PARTITION OF whole FOR VALUES IN (0)",
          "ALTER TABLE whole DETACH PARTITION p1",
          "ALTER TABLE whole ADD z int",
          "ALTER TABLE whole DROP i",
          "ALTER TABLE whole RENAME a TO z",
          "ALTER TABLE whole ALTER a SET NOT NULL",
          "ALTER TABLE whole ALTER i DROP DEFAULT",
          "ALTER TABLE whole ADD CHECK (c > 0)",
          "ALTER TABLE whole DROP CONSTRAINT whole_pkey",
          "ALTER TABLE whole OWNER TO CURRENT_USER",
          "ALTER TABLE whole ALTER c TYPE bigint",
          "ALTER TABLE whole ADD z int GENERATED ALWAYS AS (c) STORED",
          "DROP TABLE whole");

  /** The server's own count, as a migration's time varies by more than the triggers take. */
  private static final String IN_TRIGGERS =
      "SELECT round(sum(self_time)) FROM pg_stat_xact_user_functions";

  private PartitionCosts() {}

  static void measure(PostgresServer server, Source source, int partitions) throws SQLException {
    server.execute(
        """
        CREATE TABLE whole (id bigint, day int, a text, b varchar(9), c int, d int, e int, f int,
          g int, h int, i int DEFAULT 3, j int, PRIMARY KEY (day, id)) PARTITION BY LIST (day)
        """,
        """
        DO $$ BEGIN FOR day IN 1..%d LOOP
          EXECUTE format('CREATE TABLE p%%s PARTITION OF whole FOR VALUES IN (%%1$s);'
                         'ALTER TABLE p%%1$s REPLICA IDENTITY FULL', day);
          COMMIT;
        END LOOP; END $$
        """
            .formatted(partitions),
        "CREATE TABLE theirs (id int PRIMARY KEY); CREATE PUBLICATION theirs FOR TABLE theirs");
    try (Session session = source.connect("costs")) {
      session.setUp();
      server.execute("ANALYZE");
      session.list().stream()
          .map(Session.Listing::name)
          .gather(Gatherers.windowFixed(200))
          .forEach(session::capture);
    }
    for (String migration : MIGRATIONS) {
      server.execute("VACUUM pg_class, pg_attribute, pg_depend, pg_index, pg_type");
      try (TestDatabase.Client client = new TestDatabase.Client(server.connect())) {
        long startNanos = System.nanoTime();
        client.execute("BEGIN", migration);
        long millis = (System.nanoTime() - startNanos) / 1_000_000;
        System.out.printf(
            "%s: %d ms, of which %s in the triggers%n",
            migration, millis, client.query(IN_TRIGGERS));
      }
    }
  }
}

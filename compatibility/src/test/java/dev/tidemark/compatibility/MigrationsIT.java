package dev.tidemark.compatibility;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Each kind of migration, on a keyed table of its own, behind one JDBC sink and Flink. Both are set
 * up as the manual says, must end with the source's rows, and the sink may lose no key.
 */
class MigrationsIT {
  /** {@code $} stands for the table. */
  private record Migration(String table, String inSource, String inSink) {
    static Migration inBoth(String table, String ddl) {
      return new Migration(table, ddl, ddl);
    }

    /** The sink adds a column by itself, and its text has no limit. */
    static Migration inSourceOnly(String table, String ddl) {
      return new Migration(table, ddl, "");
    }
  }

  private static final String WIDER_KEY = "ALTER TABLE $ ALTER id TYPE bigint";
  private static final String LARGE_KEYS =
      "; INSERT INTO $ (id, amount) VALUES (5000000000, 1), (5000000001, 2)";
  private static final String REPLACED_KEY =
      """
      ALTER TABLE $ ADD id2 bigint; UPDATE $ SET id2 = id;
      ALTER TABLE $ DROP id, ADD PRIMARY KEY (id2); ALTER TABLE $ RENAME id2 TO id
      """;
  private static final String SWAP =
      """
      CREATE TABLE $_next (LIKE $ INCLUDING ALL); ALTER TABLE $_next REPLICA IDENTITY FULL;
      INSERT INTO $_next SELECT * FROM $; %s;
      ALTER TABLE $ RENAME TO $_former; ALTER TABLE $_next RENAME TO $; DROP TABLE $_former
      """;

  private static final List<Migration> MIGRATIONS =
      List.of(
          Migration.inSourceOnly("nullable", "ALTER TABLE $ ADD extra text"),
          Migration.inSourceOnly(
              "constant", "ALTER TABLE $ ADD lost boolean NOT NULL DEFAULT false"),
          Migration.inSourceOnly(
              "volatile", "ALTER TABLE $ ADD token uuid DEFAULT gen_random_uuid()"),
          Migration.inSourceOnly(
              "stored", "ALTER TABLE $ ADD twice int GENERATED ALWAYS AS (2 * amount) STORED"),
          new Migration("renamed", "ALTER TABLE $ RENAME note TO label", "ALTER TABLE $ DROP note"),
          Migration.inSourceOnly(
              "returned", "ALTER TABLE $ DROP note; ALTER TABLE $ ADD note varchar(20)"),
          Migration.inSourceOnly("emptied", "ALTER TABLE $ DROP note, ADD note varchar(20)"),
          Migration.inBoth(
              "constant_silently", "ALTER TABLE $ ADD lost boolean NOT NULL DEFAULT false"),
          Migration.inBoth("renamed_silently", "ALTER TABLE $ RENAME note TO label"),
          Migration.inBoth("rounded", "ALTER TABLE $ ALTER price TYPE int USING price::numeric"),
          Migration.inBoth(
              "rounded_compacted", "ALTER TABLE $ ALTER price TYPE int USING price::numeric"),
          Migration.inBoth("dropped", "ALTER TABLE $ DROP note"),
          Migration.inBoth("readded", "ALTER TABLE $ DROP note, ADD note int DEFAULT 7"),
          Migration.inSourceOnly("longer", "ALTER TABLE $ ALTER note TYPE varchar(200)"),
          Migration.inBoth("wider", "ALTER TABLE $ ALTER amount TYPE bigint"),
          Migration.inSourceOnly(
              "computed", "ALTER TABLE $ ALTER amount TYPE int USING amount + 1000"),
          Migration.inSourceOnly("rescaled", "ALTER TABLE $ ALTER price TYPE numeric(14, 4)"),
          Migration.inBoth(
              "retyped", "ALTER TABLE $ ALTER note TYPE int USING NULLIF(length(note), 2)"),
          Migration.inBoth("textual", "ALTER TABLE $ ALTER price TYPE text"),
          Migration.inSourceOnly("labelled", "ALTER TYPE $_mood ADD VALUE 'calm'"),
          Migration.inSourceOnly("relabelled", "ALTER TYPE $_mood RENAME VALUE 'sad' TO 'low'"),
          Migration.inSourceOnly(
              "required", "ALTER TABLE $ ALTER amount SET NOT NULL; CLUSTER $ USING $_pkey"),
          Migration.inSourceOnly(
              "rekeyed", "ALTER TABLE $ DROP CONSTRAINT $_pkey, ADD PRIMARY KEY (id)"),
          new Migration("wider_key", WIDER_KEY + LARGE_KEYS, WIDER_KEY),
          new Migration("wider_key_lanes", WIDER_KEY + LARGE_KEYS, WIDER_KEY),
          new Migration("wider_key_compacted", WIDER_KEY + LARGE_KEYS, WIDER_KEY),
          Migration.inSourceOnly(
              "swapped", SWAP.formatted("ALTER TABLE $_next ADD extra int DEFAULT 1")),
          new Migration(
              "swapped_wider",
              SWAP.formatted("ALTER TABLE $_next ALTER id TYPE bigint, DROP note"),
              WIDER_KEY + ", DROP note"),
          new Migration(
              "swapped_lanes",
              SWAP.formatted("ALTER TABLE $_next ALTER id TYPE bigint, DROP note"),
              WIDER_KEY + ", DROP note"),
          new Migration("replaced_key", REPLACED_KEY, WIDER_KEY),
          new Migration("replaced_key_lanes", REPLACED_KEY, WIDER_KEY),
          new Migration("replaced_key_compacted", REPLACED_KEY, WIDER_KEY));

  /** The same text serves Flink and PostgreSQL. */
  private static final String TOTALS =
      forEach(
          "SELECT CAST('$' AS VARCHAR(40)), COUNT(*), CAST(SUM(amount) AS BIGINT), CAST(SUM(CAST(price AS DECIMAL(14, 4))) AS DECIMAL(20, 4)) FROM \"$\"",
          " UNION ALL ");

  /** The sink has added {@code id2} during its backfill, and nobody drops it there. */
  private static final String ROWS =
      forEach(
          "SELECT '$', id, key, value FROM $ t, jsonb_each_text(jsonb_strip_nulls(to_jsonb(t) - 'id2'))",
          " UNION ALL ");

  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(1)
          .set("source.on_schema_change", "evolve")
          .set("source.exclude", List.of("public.*_next", "public.*_former"))
          .set("output.format", "debezium")
          .set("output.debezium_schemas", true)
          .set("output.decimal_strings", true)
          .set("output.tombstones", true)
          .set("tables.\"public.*_silently\".on_schema_change", "evolve_silently")
          .set("tables.\"public.*_lanes\".partitions", 3)
          .set("tables.\"public.*_compacted\".compact", true)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @Test
  void sinksStayExactAndLoseNoKey() throws Exception {
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    server.execute(
        forEach(
            """
            CREATE TYPE $_mood AS ENUM ('sad', 'glad');
            CREATE TABLE $ (id int PRIMARY KEY, amount int, price numeric(12, 2), note varchar(20), mood $_mood);
            ALTER TABLE $ REPLICA IDENTITY FULL;
            INSERT INTO $ SELECT n, n, n / 4.0, 'n' || n, 'sad' FROM generate_series(1, 20) n
            """,
            ";"));
    rig.startNodes();
    try (JdbcSink sink = JdbcSink.deleting(rig, server)) {
      rig.run("status", "--wait-live", "150").succeeded();
      try (FlinkJob job = flinkJob(true);
          FlinkJob adding = flinkJob(false)) {
        assertBothEqualTheSource(sink, job);
        inSink(
            """
            CREATE TABLE deleted (name text, id bigint);
            CREATE FUNCTION note_delete() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN INSERT INTO deleted VALUES (TG_TABLE_NAME, OLD.id); RETURN OLD; END';
            """
                + forEach(
                    "CREATE TRIGGER noted AFTER DELETE ON $ FOR EACH ROW EXECUTE FUNCTION note_delete()",
                    ";"));

        for (Migration migration : MIGRATIONS) {
          inSink(migration.inSink().replace("$", migration.table()));
          server.execute(migration.inSource().replace("$", migration.table()));
        }
        write(1);
        assertBothEqualTheSource(sink, job);
        write(11);
        assertBothEqualTheSource(sink, job);
        assertBecomes(lines("postgres", TOTALS), adding::result);
      }
    }

    assertThat(
            lines(JdbcSink.DATABASE, "SELECT DISTINCT name FROM deleted WHERE id NOT IN (1, 11)"))
        .isEmpty();
    assertThat(
            lines(JdbcSink.DATABASE, "SELECT DISTINCT name, id FROM deleted WHERE id IN (1, 11)"))
        .hasSize(2 * MIGRATIONS.size());
    rig.run("verify").succeeded();
    assertThat(keysWithRows("wider_key_compacted"))
        .as("a consumer that compares keys' bytes has each row once")
        .hasSameSizeAs(lines("postgres", "SELECT id FROM wider_key_compacted"));
  }

  private void write(int id) {
    server.execute(
        forEach(
            """
            DELETE FROM $ WHERE id = %1$d;
            UPDATE $ SET amount = -amount WHERE id IN (%1$d + 1, 5000000000);
            INSERT INTO $ (id, amount) VALUES (%1$d + 100, 1)
            """
                .formatted(id),
            ";"));
  }

  private Set<String> keysWithRows(String table) {
    Set<String> keys = new HashSet<>();
    new TopicAccess(rig)
        .forEachRecord(
            Rig.NAME + ".public." + table,
            record -> {
              if (record.value() == null) {
                keys.remove(String.valueOf(record.key()));
              } else {
                keys.add(String.valueOf(record.key()));
              }
            });
    return keys;
  }

  /** One that does not go by key takes each {@code before} back from its sums. */
  private FlinkJob flinkJob(boolean byKey) throws IOException {
    String manual = JdbcSink.manualBlock("sql", 3);
    List<String> definitions = new ArrayList<>();
    for (Migration migration : MIGRATIONS) {
      definitions.add(
          manual
              .substring(manual.indexOf("CREATE TABLE"))
              .replace("TABLE invoices", "TABLE `invoices`")
              .replace("invoices", migration.table())
              .replace("orders2", Rig.NAME)
              .replace("kafka:9092", rig.bootstrap()));
    }
    return new FlinkJob(
        byKey ? FlinkJob.settingsIn(manual) : Map.of(), definitions, TOTALS.replace('"', '`'));
  }

  private void assertBothEqualTheSource(JdbcSink sink, FlinkJob job) throws Exception {
    rig.run("status", "--wait-live", "150").succeeded();
    assertBecomes(
        lines("postgres", ROWS),
        () -> {
          assertThat(sink.failure()).isEmpty();
          return lines(JdbcSink.DATABASE, ROWS);
        });
    assertBecomes(lines("postgres", TOTALS), job::result);
  }

  private static void assertBecomes(List<String> expected, Callable<List<String>> actual)
      throws Exception {
    assertThat(expected).hasSizeGreaterThanOrEqualTo(MIGRATIONS.size());
    long deadline = System.nanoTime() + Programs.PATIENCE.toNanos();
    while (!actual.call().equals(expected) && deadline - System.nanoTime() > 0) {
      Programs.sleep(Duration.ofMillis(200));
    }
    assertThat(actual.call()).containsExactlyElementsOf(expected);
  }

  private void inSink(String statements) throws SQLException {
    try (Connection connection = server.connect(JdbcSink.DATABASE);
        Statement statement = connection.createStatement()) {
      statement.execute(statements);
    }
  }

  /** Each row with bars between its fields; or the error, as the sink has no tables at first. */
  private List<String> lines(String database, String query) {
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      List<String> lines = new ArrayList<>();
      while (result.next()) {
        List<String> fields = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          fields.add(result.getString(column));
        }
        lines.add(String.join("|", fields));
      }
      return lines.stream().sorted().toList();
    } catch (SQLException e) {
      return List.of(e.getMessage());
    }
  }

  private static String forEach(String template, String separator) {
    return MIGRATIONS.stream()
        .map(migration -> template.replace("$", migration.table()))
        .collect(joining(separator));
  }
}

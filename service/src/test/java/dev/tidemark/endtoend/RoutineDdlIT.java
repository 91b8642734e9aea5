package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class RoutineDdlIT {
  @Test
  void aWiderColumnCostsNoRecordAndANewDefaultOneUpdateForEachRow() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("output.format", "debezium").build()) {
      rig.set("source.on_schema_change", "copy");

      PostgresServer server = ((TestPostgres) rig.source()).server();
      // The checker learns the columns' types at each baseline.
      rig.checker()
          .rebase(() ->
              server.execute(
                  """
                  CREATE TABLE t (id int PRIMARY KEY, code varchar(9), price numeric(5,2));
                  ALTER TABLE t REPLICA IDENTITY FULL;
                  INSERT INTO t SELECT n, 'c' || n, 1.5 FROM generate_series(1, 20000) n
                  """));
      rig.startNodes();
      assertThat(ops(rig)).isEqualTo(Map.of("r", 20_000));
      long generation = generation(rig);

      server.execute(
          "ALTER TABLE t ALTER code TYPE varchar(40), ALTER price TYPE numeric(9,2)",
          "INSERT INTO t VALUES (0, 'longer than it could be', 12345.67)");
      assertThat(ops(rig)).isEqualTo(Map.of("r", 20_000, "c", 1));
      assertThat(new TopicAccess(rig).read(Rig.NAME + ".schemas").toString())
          .contains("character varying(40)");
      rig.run("verify").succeeded();
      assertThat(generation(rig)).isEqualTo(generation);

      rig.checker().rebase(() -> server.execute("ALTER TABLE t ADD paid boolean DEFAULT false"));
      assertThat(ops(rig)).isEqualTo(Map.of("r", 20_000, "c", 1, "u", 20_001));
      rig.run("verify").succeeded();
      rig.assertExact();
    }
  }

  @Test
  void aColumnGetsTheLabelThatItsEnumGotWhileTheMigrationWasOpen() throws SQLException {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          "CREATE TYPE state AS ENUM ('new')",
          "CREATE TABLE t (id int PRIMARY KEY)",
          "ALTER TABLE t REPLICA IDENTITY FULL",
          "INSERT INTO t VALUES (1)");
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();
      long generation = generation(rig);

      try (Connection migration = server.connect();
          Statement statement = migration.createStatement()) {
        statement.execute("BEGIN; ALTER TABLE t ADD s state");
        server.execute("ALTER TYPE state ADD VALUE 'old'");
        statement.execute("COMMIT");
      }
      server.execute("INSERT INTO t VALUES (2, 'old')");

      Programs.await(
          "schemas has the label",
          () ->
              new TopicAccess(rig)
                  .read(Rig.NAME + ".schemas")
                  .toString()
                  .contains("\"labels\":[\"new\",\"old\"]"));
      rig.run("verify").succeeded();
      assertThat(generation(rig)).isEqualTo(generation);
    }
  }

  private static long generation(Rig rig) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .findFirst()
        .orElseThrow()
        .generation();
  }

  private static Map<String, Integer> ops(Rig rig) {
    rig.run("status", "--wait-live", "150").succeeded();
    Map<String, Integer> counts = new TreeMap<>();
    new TopicAccess(rig)
        .forEachRecord(
            Rig.NAME + ".public.t",
            record ->
                counts.merge(
                    record.value() == null
                        ? "tombstone"
                        : JsonMapper.shared().readTree(record.value()).findValue("op").asString(),
                    1,
                    Integer::sum));
    return counts;
  }
}

package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ConsumersIT {
  private static final Table SCANS =
      new Table("scans", RowShape.LEGACY, Layout.REPEATING, 5_000, 1);

  @ParameterizedTest
  @EnumSource
  void kcatReadsTheSameRecordsAtEitherIsolationLevel(TestSource.Kind kind) {
    assumeTrue(Programs.installed("kcat"), "kcat is not installed");
    try (Rig rig = Rig.on(kind).tables(SCANS).nodes(2).build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      rig.watch().mergerOf(SCANS).kill();
      rig.awaitWrites(2_000);
      rig.stopLoad();
      rig.assertExact();

      List<JsonNode> committed = new TopicAccess(rig).read(TopicAccess.of(SCANS));
      assertThat(committed).hasSizeGreaterThan(2_000);
      assertThat(kcat(rig, "read_committed")).isEqualTo(committed);
      List<JsonNode> unskipped = new ArrayList<>();
      for (JsonNode record : kcat(rig, "read_uncommitted")) {
        if (record.get("seq").asLong() > unskipped.size()) {
          unskipped.add(record);
        }
      }
      assertThat(unskipped).isEqualTo(committed);
    }
  }

  /** The update's two rows take 93 MiB as JSON, which is just under the limit for one record. */
  @ParameterizedTest
  @ValueSource(strings = {"json", "debezium", "arrow"})
  void kcatWithStockSettingsReadsPastTheLargestRecord(String format) {
    assumeTrue(Programs.installed("kcat"), "kcat is not installed");
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .nodes(1)
            .heapMegabytes(1024)
            .set("output.format", format)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() ->
              server.execute(
                  "CREATE TABLE t (id int PRIMARY KEY, views int, body text)",
                  "ALTER TABLE t REPLICA IDENTITY FULL"));
      rig.startNodes();
      rig.assertExact();
      server.execute(
          "INSERT INTO t VALUES (1, 0, repeat('x\"', 31 << 19))",
          "UPDATE t SET views = 1",
          "INSERT INTO t VALUES (2, 0, '')");
      rig.assertExact();

      String topic = Rig.NAME + ".public.t";
      List<String> offsets = new ArrayList<>();
      new TopicAccess(rig).forEachRecord(topic, record -> offsets.add("" + record.offset()));
      assertThat(offsets).hasSizeGreaterThan(1);
      assertThat(
              Programs.run("kcat", "-Cqe", "-b", rig.bootstrap(), "-t", topic, "-f", "%o\n")
                  .lines())
          .containsExactlyElementsOf(offsets);
    }
  }

  private static List<JsonNode> kcat(Rig rig, String level) {
    String topic = TopicAccess.of(SCANS);
    return Programs.run(
            "kcat", "-Cqe", "-b", rig.bootstrap(), "-t", topic, "-X", "isolation.level=" + level)
        .lines()
        .map(JsonMapper.shared()::readTree)
        .toList();
  }
}

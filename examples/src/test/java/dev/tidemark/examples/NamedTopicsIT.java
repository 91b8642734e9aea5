package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Subscription;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The life of two partitioned tables whose topics the user names, through the commands. */
class NamedTopicsIT {
  private static final int DAYS = 6;

  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(1)
          .set("output.topic", "freight.{root}")
          .set("tables.\"public.scans\".topic", "scans")
          .set("tables.\"public.bills_*\".format", "debezium")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);

  @Test
  void partitionsShareATopicThroughDropsAndReturns() {
    eachTableGoesToItsTopic();
    commandsTakeAParentsName();
    aChangedTemplateIsRefused();
    droppedPartitionsAreEmptiedAndStayInTheHistory();
    aNameThatComesBackStartsAfresh();
    aTableThatIsAttachedLateMovesIn();

    rig.killNodes();
    assertThat(rig.run("destroy", "--yes").succeeded().out())
        .contains("scans", "freight.public.bills", "freight.public.depots", "freight.public.late");
  }

  private void eachTableGoesToItsTopic() {
    server.execute(
        "CREATE TABLE depots AS SELECT 1 AS id; ALTER TABLE depots REPLICA IDENTITY FULL",
        "CREATE TABLE scans (day int) PARTITION BY LIST (day)",
        "CREATE TABLE bills (day int) PARTITION BY LIST (day)");
    for (int day = 1; day <= DAYS; day++) {
      for (String table : List.of("scans", "bills")) {
        server.execute(
            create(table, day), "ALTER TABLE %s_%d REPLICA IDENTITY FULL".formatted(table, day));
      }
      if (day == DAYS / 2) {
        rig.startNodes();
        awaitLive();
      }
    }
    awaitLive();

    rig.run("check").succeeded();
    assertThat(rig.run("status", "--json").json().findValuesAsString("topic"))
        .containsOnly("scans", "freight.public.bills", "freight.public.depots");
    assertThat(ops("scans")).hasSize(DAYS).allSatisfy((_, ops) -> assertThat(ops).isEqualTo("r"));
  }

  private void commandsTakeAParentsName() {
    assertThat(rig.run("pause", "public.scans").succeeded().out()).contains("6 tables");
    assertThat(rig.run("resume", "scans").succeeded().out()).contains("6 tables");
    rig.run("resnapshot", "public.scans", "public.bills").succeeded();
    awaitLive();

    assertThat(rig.run("verify", "scans").succeeded().out()).contains("6 tables, 6 rows");
    assertThat(rig.run("verify").succeeded().out()).contains("13 tables, 13 rows");
    assertThat(rig.run("tail", "public.bills").succeeded().out()).hasLineCount(DAYS);
    assertThat(rig.run("tail", "public.scans_2").succeeded().out()).hasLineCount(1);
    rig.run("purge", "public.scans").succeeded();
    assertThat(rig.run("tail", "public.scnas").err()).contains("public.scans");
  }

  private void aChangedTemplateIsRefused() {
    rig.set("tables.\"public.scans\".topic", "elsewhere");

    for (CommandResult result : List.of(rig.run("check"), rig.run("node"))) {
      assertThat(result.code()).isNotZero();
      assertThat(result.out() + result.err()).contains("6 of the tables", "topic = \"scans\"");
    }

    rig.set("tables.\"public.scans\".topic", "scans");
  }

  private void droppedPartitionsAreEmptiedAndStayInTheHistory() {
    server.execute("ALTER TABLE scans DETACH PARTITION scans_2");
    rig.restartNodesInTurn();
    awaitLive();
    server.execute(
        "DROP TABLE scans_1, scans_2, bills_1, bills_2", "ALTER TABLE scans_3 RENAME TO renamed");
    awaitLive();
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      Programs.await("four are forgotten", () -> pipeline.catalog().tombstones().size() == 4);
    }
    rig.watch().await("their lanes are gone", () -> lanes() == 10);

    assertThat(ops("scans"))
        .containsAllEntriesOf(
            Map.of("scans_1", "rt", "scans_2", "rt", "scans_3", "rt", "renamed", "r"));
    assertThat(ops("freight.public.bills"))
        .containsAllEntriesOf(Map.of("bills_1", "rd", "bills_2", "rd"));
    assertThat(rig.run("tail", "public.scans").succeeded().out()).contains("\"day\":1");
    assertThat(historyOfALateConsumer("public.scans_1"))
        .filteredOn(op -> op != Change.Op.LIVE)
        .containsExactly(Change.Op.READ, Change.Op.TRUNCATE);
  }

  private void aNameThatComesBackStartsAfresh() {
    server.execute(create("scans", 1), create("bills", 1));
    awaitLive();

    assertThat(ops("scans")).containsEntry("scans_1", "rtr");
    assertThat(ops("freight.public.bills")).containsEntry("bills_1", "rdr");
    rig.run("verify").succeeded();
  }

  private void aTableThatIsAttachedLateMovesIn() {
    server.execute("CREATE TABLE late AS SELECT 99 AS day; ALTER TABLE late REPLICA IDENTITY FULL");
    awaitLive();
    server.execute("ALTER TABLE scans ATTACH PARTITION late DEFAULT");
    awaitLive();

    assertThat(ops("freight.public.late")).containsEntry("late", "rt");
    assertThat(ops("scans")).containsEntry("late", "tr");
  }

  private void awaitLive() {
    rig.run("status", "--wait-live", "150").succeeded();
  }

  private long lanes() {
    return rig.watch().shards().stream().mapToLong(shard -> shard.lanes().size()).sum();
  }

  /** By table, the first letter of each record's operation. */
  private Map<String, String> ops(String topic) {
    Map<String, String> ops = new TreeMap<>();
    topics.forEachRecord(
        topic,
        record -> {
          String table = new String(record.headers().lastHeader("table").value(), UTF_8);
          JsonNode value = JsonMapper.shared().readTree(record.value());
          ops.merge(
              table.replace("public.", ""),
              value.get("op").asString().substring(0, 1),
              String::concat);
        });
    return ops;
  }

  private List<Change.Op> historyOfALateConsumer(String table) {
    List<Change.Op> ops = new ArrayList<>();
    try (Subscription rows =
        Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap()))
            .tables(List.of(table))
            .history()
            .open()) {
      Programs.await(
          "the first cut",
          () -> {
            Batch batch = rows.poll(Duration.ofSeconds(1));
            batch.changes().forEach(change -> ops.add(change.op()));
            return batch.cut().isPresent();
          });
    }
    return ops;
  }

  private static String create(String table, int day) {
    return "CREATE TABLE %s_%d PARTITION OF %1$s FOR VALUES IN (%2$d); INSERT INTO %1$s VALUES (%2$d)"
        .formatted(table, day);
  }
}

package dev.tidemark.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Halt;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.testing.BrokerBackup;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a new epoch does to each kind of table, whatever has happened to it in the loss. */
class NewEpochIT {
  private static final List<String> ABSENT = List.of("ignored", "left_out");

  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(1)
          .set("shards", 2)
          .set(
              "tables",
              Map.of(
                  "public.ignored*", Map.of("on_drop", "ignore", "format", "debezium"),
                  "public.keyed", Map.of("format", "debezium", "compact", true),
                  "public.old*", Map.of("format", "debezium"),
                  "public.root", Map.of("format", "debezium", "topic", topic("root")),
                  "public.day*", Map.of("format", "debezium"),
                  "public.st*", Map.of("on_schema_change", "stop")))
          .build();

  private final PostgresServer source = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);
  private final BrokerBackup kafka = new BrokerBackup(rig);

  @Test
  void afterTheSourceIsReplacedOnlyIgnoredAndExcludedTablesKeepTheirRows() {
    create("gone", "ignored", "left_out", "keyed", "steady", "strict");
    start();
    List<List<JsonNode>> before = ABSENT.stream().map(this::records).toList();
    rig.killNodes();
    source.crash();
    rig.source().reinitialize();
    source.resume();
    // These two get the ids of the tables that are gone.
    create("other", "another", "left_out", "keyed", "steady", "strict");
    source.execute(
        "DELETE FROM keyed WHERE id = 1", "ALTER TABLE strict ADD note text DEFAULT 'x'");
    rig.set("source.exclude", List.of("public.left_out"));
    rig.set("on_lost_history", "restart");
    rig.startNodes();

    Recovery.awaitHalt(rig);
    assertThat(rig.run("status", "--wait-live=6").err()).contains("has been replaced");
    assertThat(records("strict")).hasSize(2);
    assertThat(Recovery.beginNewEpoch(rig, "has been replaced"))
        .containsSubsequence(
            "copied again:",
            "public.keyed",
            "Gone from the source",
            "public.gone",
            "left as they are:",
            "public.ignored",
            "public.left_out")
        .containsPattern("other columns:\\s+public.strict\\s+Done");
    awaitLive();

    assertThat(ABSENT.stream().map(this::records)).isEqualTo(before);
    ABSENT.forEach(
        table -> assertThat(lastReport(table).path("error").asString()).contains("lost"));
    assertThat(ops(records("gone"))).containsExactly("read", "read", "truncate");
    assertThat(keysDownstream("keyed")).containsExactly(2L);
    assertThat(ops(records("strict"))).containsExactly("read", "read", "truncate", "read", "read");

    // That takes a few seconds. A later table of the name then begins with a truncate of its own.
    rig.watch()
        .await(
            "the dropped table is forgotten",
            () ->
                rig.watch().shards().stream()
                    .flatMap(shard -> shard.lanes().stream())
                    .noneMatch(lane -> lane.placement().table().table().equals("gone")));
    source.execute(
        "CREATE TABLE days (day int) PARTITION BY LIST (day)",
        "BEGIN; CREATE TABLE day1 PARTITION OF days FOR VALUES IN (1); INSERT INTO days VALUES (1); COMMIT",
        "BEGIN; CREATE TABLE gone (id int); INSERT INTO gone VALUES (9); COMMIT");
    awaitLive();
    long base = seqs("strict").get(2) - 1;
    assertThat(base).isGreaterThan(1_000_000);
    assertThat(earlySeqs("day1")).containsExactly(base + 1);
    assertThat(records("day1").getLast().at("/source/exact").asBoolean(false)).isTrue();
    assertThat(earlySeqs("gone")).singleElement().matches(seq -> seq > base);
    assertThat(ops(records("gone")))
        .containsExactly("read", "read", "truncate", "truncate", "read");
    rig.run("verify").succeeded();
  }

  @Test
  void aTableThatWasFilledAndDroppedInWhatKafkaLostIsEmptiedThoughASecondLossFollows() {
    create("gone", "keyed");
    source.execute("DELETE FROM gone");
    start();
    kafka.take();
    start();
    source.execute(
        "INSERT INTO gone VALUES (3)", "DROP TABLE gone", "INSERT INTO keyed VALUES (3)");
    awaitConfirmation();
    rig.killNodes();
    source.execute("DELETE FROM keyed WHERE id = 3");

    kafka.putBack();
    assertThat(Recovery.awaitHalt(rig)).contains("Kafka");
    rig.killNodes();
    confirmThatTheSinksAreEmptied();
    topics.delete("rig._catalog");
    rig.startNodes();
    Recovery.awaitHalt(rig);
    rig.run("new-epoch", "--yes", "--kafka-intact").succeeded();
    awaitLive();

    assertThat(ops(records("gone"))).containsExactly("truncate");
    assertThat(keysDownstream("keyed")).containsExactly(1L, 2L);
    assertThat(headers(topic("keyed"), "keyed", "fresh_seq")).isNotEmpty();
    rig.run("verify").succeeded();
  }

  @Test
  void withNoReportsLeftATableKeepsItsLanesAndGetsItsDeletes() {
    create("keyed");
    source.execute(
        "ALTER TABLE keyed SET (autovacuum_enabled = off)",
        "INSERT INTO keyed SELECT generate_series(3, 40)",
        "UPDATE pg_class SET relpages = 50000 WHERE relname = 'keyed'");
    start();
    // At the second loss it has a last report, from the first.
    int rows = 40;
    for (List<String> lost : List.of(List.of("_catalog"), List.of("_catalog", "progress"))) {
      rig.killNodes();
      lost.forEach(topic -> topics.delete("rig." + topic));
      rows -= 10;
      source.execute("DELETE FROM keyed WHERE id > " + rows);
      rig.run("new-epoch", "--yes").succeeded();
      start();

      assertThat(lanes()).hasSize(2);
      assertThat(keysDownstream("keyed")).as("without %s", lost).hasSize(rows);
    }
  }

  @Test
  void whenBothAreRestoredNoSeqAndNoEpochIsUsedAgain() {
    List<String> tables = List.of("plain", "keyed", "strict");
    create("plain", "keyed", "strict");
    start();
    Path backup = rig.directory().resolve("source-backup");
    source.crash();
    Programs.copy(source.dataDirectory(), backup);
    source.resume();
    source.execute("SELECT pg_switch_wal(), txid_current();".repeat(4));
    awaitConfirmation();
    kafka.take();
    start();
    writeEarlyAndLive(tables, 10);
    List<List<Long>> seqs = tables.stream().map(this::seqs).toList();
    List<List<Long>> earlySeqs = tables.stream().map(this::earlySeqs).toList();
    rig.killNodes();
    source.crash();
    Programs.copy(backup, source.dataDirectory());
    source.resume();

    kafka.putBack();
    assertThat(Recovery.awaitHalt(rig)).contains("source was restored");
    assertThat(rig.run("new-epoch", "--yes").err()).contains("--kafka-restored", "--kafka-intact");
    // As if a relay had appended to the restored journal, and no merger had read that.
    for (int shard = 0; shard < 2; shard++) {
      topics.send(new ProducerRecord<>(Rig.NAME + "._journal", shard, null, "a batch"));
    }
    assertThat(rig.run("new-epoch", "--yes").err()).contains("--kafka-restored");
    assertThat(rig.run("new-epoch", "--kafka-intact").out()).doesNotContain("answer");
    assertThat(Recovery.awaitHalt(rig)).contains("source was restored");
    confirmThatTheSinksAreEmptied();
    awaitLive();
    writeEarlyAndLive(tables, 20);

    for (int index = 0; index < tables.size(); index++) {
      long lastSeq = seqs.get(index).getLast();
      long lastEarlySeq = earlySeqs.get(index).getLast();
      String table = tables.get(index);
      assertThat(seqs(table).stream().skip(2)).isNotEmpty().allMatch(seq -> seq > lastSeq);
      assertThat(earlySeqs(table)).isNotEmpty().allMatch(seq -> seq > lastEarlySeq);
      assertThat(headers(topic(table), table, "epoch"))
          .isNotEmpty()
          .allMatch(epoch -> epoch > 1_000_000);
    }
    rig.run("verify").succeeded();
  }

  @Test
  void aNodeThatOutlivesARestoreOfBothToOneMomentStopsThePipeline() {
    create("plain");
    start();
    kafka.take();
    Path backup = rig.directory().resolve("source-backup");
    source.stop();
    Programs.copy(source.dataDirectory(), backup);
    source.resume();
    start();
    writeEarlyAndLive(List.of("plain"), 10);

    source.crash();
    kafka.putBackUnderNodes();
    Programs.copy(backup, source.dataDirectory());
    source.resume();

    assertThat(Recovery.awaitHalt(rig)).contains(Halt.WENT_BACK);
  }

  @Test
  void everyTopicMirrorsTheSourceWhateverDdlARestoreHasUndone() {
    create(
        "old_name", "old_back", "old_swapped", "old_leaf", "old_plain", "old_dropped", "old_late");
    source.execute("CREATE TABLE root (id int PRIMARY KEY) PARTITION BY RANGE (id)");
    start();
    Path backup = rig.directory().resolve("source-backup");
    source.crash();
    Programs.copy(source.dataDirectory(), backup);
    source.resume();
    awaitLive();
    source.execute(
        "INSERT INTO old_back VALUES (3)",
        "INSERT INTO old_swapped VALUES (3)",
        "DROP TABLE old_back, old_swapped",
        "ALTER TABLE old_name RENAME TO old_renamed",
        "ALTER TABLE root ATTACH PARTITION old_leaf FOR VALUES FROM (0) TO (10)");
    awaitLive();
    create("undone", "old_swapped");
    source.execute("INSERT INTO old_leaf VALUES (3)");
    awaitLive();
    rig.killNodes();
    source.crash();
    Programs.copy(backup, source.dataDirectory());
    source.resume();
    rig.startNodes();
    Recovery.awaitHalt(rig);
    rig.killNodes();
    source.execute(
        "DROP TABLE old_dropped",
        "ALTER TABLE root ATTACH PARTITION old_plain FOR VALUES FROM (0) TO (10)");
    rig.run("new-epoch", "--yes").succeeded();
    source.execute("ALTER TABLE old_late RENAME TO old_later");
    rig.startNodes();
    awaitLive();

    assertThat(ops(records("undone"))).endsWith("truncate");
    for (String table : List.of("old_renamed", "old_plain", "old_late", "old_dropped")) {
      assertThat(keysDownstream(table)).as(table).isEmpty();
    }
    for (String table :
        List.of("old_name", "old_back", "old_swapped", "old_leaf", "old_later", "root")) {
      assertThat(keysDownstream(table)).as(table).containsExactly(1L, 2L);
    }
    rig.run("verify").succeeded();
  }

  @Test
  void anIgnoredTableKeepsItsRowsIfItIsDroppedOrRemadeInTheHaltButNotIfItIsRenamed() {
    create("ignored_dropped", "ignored_remade", "ignored_renamed", "ignored_steady");
    start();
    rig.killNodes();
    topics.delete("rig._checkpoints");
    rig.startNodes();
    Recovery.awaitHalt(rig);
    source.execute(
        "DROP TABLE ignored_dropped, ignored_remade",
        "ALTER TABLE ignored_renamed RENAME TO ignored_later");
    create("ignored_remade");
    source.execute(
        "DELETE FROM ignored_remade WHERE id = 1", "DELETE FROM ignored_steady WHERE id = 1");

    assertThat(Recovery.beginNewEpoch(rig, "checkpoints"))
        .containsSubsequence(
            "Gone from the source",
            "public.ignored_renamed",
            "left as they are:",
            "public.ignored_dropped",
            "resnapshot --fresh",
            "public.ignored_remade");

    assertThat(rig.run("status", "--wait-live=120").err()).contains("ignored_remade", "--fresh");
    assertThat(keysDownstream("ignored_remade")).containsExactly(1L, 2L);
    rig.run("resnapshot", "--fresh", "ignored_remade").succeeded();
    awaitLive();
    assertThat(keysDownstream("ignored_remade")).containsExactly(2L);
    assertThat(keysDownstream("ignored_steady")).containsExactly(2L);
    assertThat(keysDownstream("ignored_renamed")).isEmpty();
    assertThat(keysDownstream("ignored_dropped")).containsExactly(1L, 2L);
    assertThat(rig.run("verify").succeeded().out())
        .containsOnlyOnce("Not compared")
        .contains("2 rows that public.ignored_dropped left");
  }

  @Test
  void tablesThatCameAndWentInWhatARestoreUndidEndRightEvenAfterASecondLoss() {
    create("old_back", "old_leaf", "ignored_back");
    source.execute(
        "CREATE TABLE root (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE day_rest PARTITION OF root FOR VALUES FROM (10) TO (20)",
        "ALTER TABLE day_rest REPLICA IDENTITY FULL",
        "INSERT INTO root VALUES (10)");
    start();
    Path backup = rig.directory().resolve("source-backup");
    source.crash();
    Programs.copy(source.dataDirectory(), backup);
    source.resume();
    awaitLive();
    create("undone", "old_made");
    source.execute(
        "INSERT INTO old_back VALUES (3)",
        "INSERT INTO ignored_back VALUES (3)",
        "ALTER TABLE root ATTACH PARTITION old_leaf FOR VALUES FROM (0) TO (10)");
    awaitLive();
    source.execute(
        "ALTER TABLE root DETACH PARTITION old_leaf",
        "DROP TABLE undone, old_made, old_back, ignored_back");
    awaitLive();
    awaitForgotten("undone", "old_made", "old_back", "ignored_back");
    rig.killNodes();
    source.crash();
    Programs.copy(backup, source.dataDirectory());
    source.resume();
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "restored");
    assertThat(rig.run("status", "--wait-live=120").err()).contains("ignored_back", "--fresh");
    rig.killNodes();
    topics.delete(Rig.NAME + "._checkpoints");
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "checkpoints");

    assertThat(rig.run("status", "--wait-live=120").err()).contains("ignored_back", "--fresh");
    assertThat(keysDownstream("ignored_back")).containsExactly(1L, 2L, 3L);
    rig.run("resnapshot", "--fresh", "ignored_back").succeeded();
    awaitLive();

    assertThat(ops(records("undone"))).endsWith("truncate");
    assertThat(keysDownstream("old_made")).isEmpty();
    assertThat(keysDownstream("root")).containsExactly(10L);
    for (String table : List.of("ignored_back", "old_back", "old_leaf")) {
      assertThat(keysDownstream(table)).as(table).containsExactly(1L, 2L);
    }
    rig.run("verify").succeeded();
  }

  private Stream<LaneProgress> lanes() {
    return rig.watch().shards().stream().flatMap(shard -> shard.lanes().stream());
  }

  private void awaitForgotten(String... tables) {
    rig.watch()
        .await(
            "they are forgotten",
            () ->
                lanes()
                    .noneMatch(lane -> List.of(tables).contains(lane.placement().table().table())));
  }

  /** They may hold keys that no restored topic shows. */
  private void confirmThatTheSinksAreEmptied() {
    assertThat(rig.run("new-epoch", "--yes", "--kafka-restored").err()).contains("--emptied");
    rig.run("new-epoch", "--yes", "--kafka-restored", "--emptied").succeeded();
  }

  private void writeEarlyAndLive(List<String> tables, int id) {
    rig.run("pause").succeeded();
    rig.run("resnapshot", "--all").succeeded();
    tables.forEach(table -> source.execute("INSERT INTO %s VALUES (%d)".formatted(table, id)));
    rig.run("resume").succeeded();
    awaitLive();
  }

  private void create(String... tables) {
    for (String table : tables) {
      source.execute(
          "CREATE TABLE %s (id int PRIMARY KEY)".formatted(table),
          "ALTER TABLE %s REPLICA IDENTITY FULL".formatted(table),
          "INSERT INTO %s VALUES (1), (2)".formatted(table));
    }
  }

  private void start() {
    rig.startNodes();
    awaitLive();
  }

  private void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  private void awaitConfirmation() {
    String passed =
        "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn > '%s'"
            .formatted(source.query("SELECT pg_current_wal_lsn()"));
    Programs.await("the slot has moved on", () -> source.query(passed) != null);
    awaitLive();
  }

  private static String topic(String table) {
    return Rig.NAME + ".public." + table;
  }

  private List<JsonNode> records(String table) {
    return topics.read(topic(table));
  }

  private static Stream<String> ops(List<JsonNode> records) {
    return records.stream().map(record -> record.get("op").asString());
  }

  private List<Long> seqs(String table) {
    return headers(topic(table), table, "seq");
  }

  private List<Long> earlySeqs(String table) {
    return headers(Rig.NAME + ".early", table, "seq");
  }

  private List<Long> headers(String topic, String table, String name) {
    List<Long> values = new ArrayList<>();
    topics.forEachRecord(
        topic,
        record -> {
          var header = record.headers().lastHeader(name);
          if (header != null
              && text(record.headers().lastHeader("table").value()).equals("public." + table)) {
            values.add(Long.parseLong(text(header.value())));
          }
        });
    return values;
  }

  private static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  /** As a sink that goes by key has them. */
  private Set<Long> keysDownstream(String table) {
    Set<Long> keys = new TreeSet<>();
    topics.forEachRecord(
        topic(table),
        record -> {
          long id = JsonMapper.shared().readTree(record.key()).get("id").asLong();
          if (record.value() == null
              || JsonMapper.shared().readTree(record.value()).get("after").isNull()) {
            keys.remove(id);
          } else {
            keys.add(id);
          }
        });
    return keys;
  }

  private JsonNode lastReport(String table) {
    return topics.read(Rig.NAME + ".schemas").stream()
        .filter(record -> record.get("name").asString().equals(table))
        .toList()
        .getLast()
        .at("/last_report/lanes/0");
  }
}

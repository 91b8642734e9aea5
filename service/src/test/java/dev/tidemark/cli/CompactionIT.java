package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Keyed tables in topics that the broker compacts several times a second. */
class CompactionIT extends OnGuardedKafka {
  private static final String COMPACT =
      """
      "topic.cleanup.policy" = 'compact'
      "topic.segment.ms" = '200'
      "topic.min.cleanable.dirty.ratio" = '0'
      [copy]
      chunk_mb = 0.02
      [output]
      format = 'debezium'
      """;

  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka =
        new GuardedKafka(
            directory, 1, Map.of("log.cleaner.enable", "true", "log.cleaner.backoff.ms", "100"));
  }

  @Test
  void aLateConsumerRepairsAndVerifyAreRightUnderWritesAndKills() throws Exception {
    table("few", 200);
    table("many", 20_000);
    configure(NODE, COMPACT, "[tables.'public.many']", "on_schema_change = 'copy'");
    upTwo();
    operator.ok("status", "--wait-live=60");
    operator.ok("check");

    AtomicBoolean writing = new AtomicBoolean(true);
    CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> write(writing));
    try {
      Programs.await("records are removed", () -> hasHoles("few") && hasHoles("many"));
      assertThat(operator.ok("verify")).contains("Exact: 2 tables").doesNotContain("digest");

      operator.ok("resnapshot", "--all");
      operator.cluster().nodes().getFirst().kill();
      operator.ok("status", "--wait-live=90");
      upTwo();
      // Every row differs now, so the repair replaces the very records that it subtracts.
      sql("ALTER TABLE many ADD COLUMN flag boolean DEFAULT false");
      await("many", "repairing");
      operator.cluster().nodes().getLast().kill();
      operator.ok("status", "--wait-live=90");
      assertThat(operator.ok("verify")).contains("Exact: 2 tables").doesNotContain("digest");
    } finally {
      writing.set(false);
    }
    writer.join();

    assertThat(operator.ok("verify")).startsWith("Exact: 2 tables");
    for (String table : List.of("few", "many")) {
      var records = kafka.read(topic(table));
      assertThat(late(table)).isEqualTo(rows(table));
      assertThat(records)
          .map(one -> header(one, "seq") + "/" + header(one, "part"))
          .doesNotHaveDuplicates();
      assertThat(records).noneMatch(one -> String.valueOf(one.value()).contains("\"exact\""));
      assertThat(records).noneMatch(one -> one.headers().lastHeader("fresh_seq") != null);
    }
    long end = lastSeq("many");
    operator.ok("resnapshot", "many");
    operator.ok("status", "--wait-live=60");
    assertThat(lastSeq("many")).as("a repair emits only what differs").isEqualTo(end);

    sql("TRUNCATE few; INSERT INTO few VALUES (7, 'seven'), (8, 'eight')");
    assertThat(operator.ok("verify", "few")).contains("2 rows");
    assertThat(late("few")).isEqualTo(Map.of(7, "seven", 8, "eight"));
    removeBehindItsBack("few");
    CommandResult verdict = operator.run("verify", "few");
    assertThat(verdict.code()).isEqualTo(1);
    assertThat(verdict.out()).contains("1 row missing", "seven");

    operator.run("resnapshot", "few");
    assertThat(await("few", "failed")).contains("--fresh");
    sql("DELETE FROM few WHERE id = 8");
    assertThat(operator.run("resnapshot", "--fresh", "few").code()).isOne();
    operator.ok("resnapshot", "--fresh", "--emptied", "few");
    operator.ok("status", "--wait-live=60");
    assertThat(operator.ok("verify", "few")).doesNotContain("from before");
    assertThat(late("few")).isEqualTo(rows("few"));
    var records = kafka.read(topic("few"));
    long freshSeq = Long.parseLong(header(records.getLast(), "fresh_seq"));
    records.removeIf(one -> Long.parseLong(header(one, "seq")) < freshSeq);
    assertThat(latest(records)).isEqualTo(rows("few"));

    kafka.delete(topic("few"));
    sql("INSERT INTO few VALUES (9, 'nine')");
    assertThat(await("few", "failed")).contains("--fresh");
    operator.ok("resnapshot", "--fresh", "few");
    assertThat(operator.run("status", "--wait-live=60").err()).contains("--emptied");
    operator.ok("resnapshot", "--fresh", "--emptied", "few");
    operator.ok("status", "--wait-live=60");
    assertThat(late("few")).isEqualTo(rows("few"));
    assertThat(kafka.setting(topic("few"), "cleanup.policy")).isEqualTo("compact");
  }

  @Test
  void aRepairThatGivesNumericKeysTrailingZerosKeepsTheirRows() throws Exception {
    table("rates", 200);
    sql("ALTER TABLE rates ALTER id TYPE numeric");
    configure(NODE, COMPACT, "tombstones = true");
    up();
    operator.ok("status", "--wait-live=60");

    sql("ALTER TABLE rates ALTER id TYPE numeric USING round(id, 2)");
    operator.ok("status", "--wait-live=60");

    Map<String, String> latest = new HashMap<>();
    kafka.read(topic("rates")).forEach(one -> latest.compute(one.key(), (_, _) -> one.value()));
    assertThat(latest).hasSize(200);
    assertThat(operator.ok("verify")).startsWith("Exact");
  }

  @Test
  void onlyATableThatCanBearItIsCompacted() throws Exception {
    for (String table : List.of("keyed", "keyless", "counted", "whole", "unkeyed")) {
      table(table, 10);
    }
    sql("ALTER TABLE keyless DROP CONSTRAINT keyless_pkey");
    String sections =
        "[tables.'public.counted']\nformat = 'json'\n[tables.'public.whole']\ncompact = false";
    configure(NODE, COMPACT, sections);
    up();
    operator.ok("status", "--wait-live=60");
    assertThat(List.of("keyed", "keyless", "counted", "whole"))
        .map(table -> kafka.setting(topic(table), "cleanup.policy"))
        .containsExactly("compact", "delete", "delete", "delete");
    assertThat(operator.ok("check"))
        .contains(topic("keyless") + ": not compacted", "public.counted: not compacted");

    sql("ALTER TABLE unkeyed DROP CONSTRAINT unkeyed_pkey");
    assertThat(await("unkeyed", "failed")).contains("give it a primary key");
    sql("ALTER TABLE unkeyed ADD PRIMARY KEY (id)");
    await("unkeyed", "live");

    // A key's bytes now include its schema, so no new record would replace an old one.
    operator.ok("down");
    configure(NODE, COMPACT, "debezium_schemas = true", sections);
    up();
    operator.ok("status", "--wait-live=60");
    sql("DELETE FROM keyed WHERE id = 1");
    assertThat(operator.ok("verify")).contains("5 tables, 49 rows").doesNotContain("digest");
    assertThat(late("keyed")).isEqualTo(rows("keyed"));

    kafka.set(topic("counted"), "cleanup.policy", "compact");
    assertThat(operator.run("check").code()).isEqualTo(1);
    operator.ok("resnapshot", "counted");
    assertThat(await("counted", "failed")).contains("is compacted", "debezium");
    configure(NODE, "[tables.'public.counted']\ncompact = true");
    assertThat(operator.fails(2, "check")).contains("compact", "debezium");
  }

  @Test
  void anExcludedColumnCanBePurged() throws Exception {
    table("people", 10);
    String unhurried = COMPACT.replace("'200'", "'3600000'");
    configure(GuardedKafka.ADMIN, unhurried);
    up();
    operator.ok("status", "--wait-live=60");
    operator.ok("down");
    configure(
        GuardedKafka.ADMIN, unhurried, "[tables.'public.people']\nexclude_columns = ['phone']");
    up();
    operator.ok("status", "--wait-live=60");

    assertThat(operator.fails(1, "purge", "--yes")).contains(topic("people"), "[compact,delete]");
    kafka.set(topic("people"), "cleanup.policy", "compact,delete");
    operator.ok("purge", "--yes");
    assertThat(kafka.read(topic("people")))
        .hasSize(10)
        .noneMatch(one -> one.value().contains("phone"));
    assertThat(operator.ok("verify")).isEqualToIgnoringNewLines("Exact: 1 table, 10 rows.");
  }

  /** Kafka's cleaner can let a null value expire though it has replaced nothing (KAFKA-21410). */
  @Test
  void aConsumerThatGetsNoNullValueKeepsNoDeletedKey() throws Exception {
    table("orders", 200);
    configure(NODE, COMPACT.replace("'200'", "'3600000'"));
    up();
    operator.ok("status", "--wait-live=60");
    sql("TRUNCATE orders; INSERT INTO orders SELECT n, 'new' FROM generate_series(1, 50) n");
    operator.ok("verify");
    sql("DELETE FROM orders WHERE id <= 10; UPDATE orders SET id = -id WHERE id > 40");
    operator.ok("verify");
    sql("ALTER TABLE orders ALTER id TYPE bigint USING id + 1000");
    operator.ok("verify");

    var records = kafka.read(topic("orders"));
    assertThat(records.removeIf(one -> one.value() == null)).isTrue();
    assertThat(latest(records)).hasSize(40).isEqualTo(rows("orders"));
  }

  private void upTwo() {
    operator.ok("up", "--nodes=2", "--heap-mb=384", "--jvm-option=-XX:TieredStopAtLevel=1");
  }

  /** Updates, deletes, inserts and changes of key, mostly of the same few rows. */
  private void write(AtomicBoolean writing) {
    Random random = new Random(1);
    try (Connection connection = postgres.connect(name);
        Statement statement = connection.createStatement()) {
      while (writing.get()) {
        String sql =
            switch (random.nextInt(5)) {
              case 0 -> "DELETE FROM %s WHERE id = %d";
              case 1 -> "INSERT INTO %s VALUES (%d, 'new') ON CONFLICT DO NOTHING";
              case 2 ->
                  "UPDATE %s SET id = -id WHERE id = %d AND NOT EXISTS (SELECT FROM %1$s WHERE id = -(%2$d))";
              default -> "UPDATE %s SET phone = md5(phone) WHERE id = %d";
            };
        statement.execute(
            sql.formatted(random.nextBoolean() ? "few" : "many", random.nextInt(-100, 100)));
        statement.execute("SELECT pg_sleep(0.002)");
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private boolean hasHoles(String table) {
    long[] seqs =
        kafka.read(topic(table)).stream()
            .mapToLong(one -> Long.parseLong(header(one, "seq")))
            .distinct()
            .toArray();
    return seqs.length < seqs[seqs.length - 1] - 100;
  }

  @Test
  void alteredRowsAreVerifiedAndRepairedFromTheRecordsThatAreLeft() throws Exception {
    table("few", 200);
    configure(NODE, COMPACT, "[tables.'public.few']", "on_schema_change = 'evolve_silently'");
    up();
    operator.ok("status", "--wait-live=60");
    sql("ALTER TABLE few ADD flag boolean DEFAULT false, ADD gone int DEFAULT 1");
    sql("UPDATE few SET flag = true WHERE id <= 50");
    sql("ALTER TABLE few DROP gone; ALTER TABLE few RENAME phone TO number");
    sql("DELETE FROM few WHERE id IN (1, 200)");

    assertThat(operator.ok("verify")).contains("198 rows").doesNotContain("digest");
    operator.ok("resnapshot", "few");
    operator.ok("status", "--wait-live=60");
    assertThat(lastSeq("few")).isEqualTo(200 + 50 + 2);
  }

  private long lastSeq(String table) {
    return Long.parseLong(header(kafka.read(topic(table)).getLast(), "seq"));
  }

  /** What a stock consumer that starts now and goes by Kafka's keys ends up with. */
  private Map<Integer, String> late(String table) {
    return latest(kafka.read(topic(table)));
  }

  private static Map<Integer, String> latest(List<ConsumerRecord<String, String>> records) {
    Map<String, String> latest = new HashMap<>();
    records.forEach(one -> latest.compute(one.key(), (_, _) -> one.value()));
    latest.values().removeIf(value -> value.contains("\"op\":\"d\""));
    Map<Integer, String> rows = new HashMap<>();
    for (String value : latest.values()) {
      JsonNode row = JsonMapper.shared().readTree(value).findValue("after");
      assertThat(rows.put(row.get("id").asInt(), row.get("phone").asString())).isNull();
    }
    return rows;
  }

  private Map<Integer, String> rows(String table) throws SQLException {
    Map<Integer, String> rows = new HashMap<>();
    try (Connection connection = postgres.connect(name);
        Statement statement = connection.createStatement();
        ResultSet found = statement.executeQuery("SELECT id, phone FROM " + table)) {
      while (found.next()) {
        rows.put(found.getInt(1), found.getString(2));
      }
    }
    return rows;
  }

  /** Writes a tombstone for a row's key, with the headers of its record. */
  private void removeBehindItsBack(String table) {
    var last =
        kafka.read(topic(table)).stream()
            .filter(one -> String.valueOf(one.value()).contains("seven"))
            .toList()
            .getLast();
    var text = new StringSerializer();
    try (var producer = new KafkaProducer<>(kafka.client(GuardedKafka.ADMIN), text, text)) {
      GuardedKafka.get(
          producer.send(new ProducerRecord<>(last.topic(), 0, last.key(), null, last.headers())));
    }
  }

  private static String header(ConsumerRecord<?, ?> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }
}

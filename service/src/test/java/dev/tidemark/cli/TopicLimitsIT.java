package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static dev.tidemark.cli.GuardedKafka.get;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What Kafka refuses, limits or loses stops no more than it must, and shows. */
class TopicLimitsIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 1, Map.of("auto.create.topics.enable", "false"));
  }

  @Test
  void batchesFitTheirTopicAndARefusalHoldsUpOneTable() throws Exception {
    table("many", 200_000);
    List<String> victims = List.of("large", "keyless", "denied");
    for (String table : victims) {
      table(table, 10);
    }
    table("other", 10);
    sql("ALTER TABLE keyless DROP CONSTRAINT keyless_pkey");
    configure(NODE, "\"topic.max.message.bytes\" = '200000'");
    up();
    operator.ok("status", "--wait-live=60");

    kafka.set(topic("keyless"), "cleanup.policy", "compact");
    AclBinding denial = kafka.deny(topic("denied"), AclOperation.ALL);
    sql(
        """
        INSERT INTO other VALUES (0);
        INSERT INTO large SELECT 0, string_agg(md5(i::text), '') FROM generate_series(1, 30000) i;
        INSERT INTO keyless VALUES (0);
        INSERT INTO denied VALUES (0);
        UPDATE many SET phone = md5(phone) WHERE id < 50000
        """);
    assertThat(await("large", "failed")).contains("max.message.bytes", "records are kept");
    assertThat(await("keyless", "failed")).contains("cleanup.policy");
    assertThat(await("denied", "failed")).contains("denied to this Kafka user");
    operator.ok("down");
    up();
    sql("DELETE FROM keyless WHERE id = 1; INSERT INTO other VALUES (-1)");
    assertThat(operator.ok("verify", "many", "other")).contains("200,012 rows");

    kafka.set(topic("large"), "max.message.bytes", "2000000");
    kafka.set(topic("keyless"), "cleanup.policy", "delete");
    kafka.revoke(denial);
    victims.forEach(table -> await(table, "live"));
    operator.ok("verify", victims.toArray(String[]::new));
    assertThat(operator.tail("keyless")).hasSize(12);
    assertThat(kafka.read(topic("large"))).hasSize(11);
    assertThat(kafka.read(topic("denied"))).hasSize(11);
  }

  @Test
  void settingsThatCannotChangeAreRefusedBeforeTheyDoHarm() throws Exception {
    table("people", 10);
    configure(NODE, "[tables.'public.people']", "partitions = 2");
    up();
    operator.ok("status", "--wait-live=60");
    operator.ok("down");

    String config = kafka.config(name, postgres.url(name), NODE);
    Map<String, String> changes =
        Map.of(
            config.replace("shards = 2", "shards = 1"),
            "shards = 2, which cannot be lowered",
            config + "[tables.'public.people']\npartitions = 1",
            "partitions = 2, which cannot be lowered",
            config.replace("shards = 2", "shards = 3")
                + "[tables.'public.people']\npartitions = 3\nformat = 'debezium'",
            "cannot get more partitions in the topic");
    for (Map.Entry<String, String> change : changes.entrySet()) {
      operator.configure(change.getKey());
      CommandResult checked = operator.run("check");
      assertThat(checked.code()).isOne();
      assertThat(checked.out()).contains(change.getValue());
      assertThat(operator.run("up", "--nodes=1").err()).contains(change.getValue());
    }
    assertThat(operator.status().at("/tables/0/state").asString()).isEqualTo("live");
  }

  @Test
  void aNodeStartsWithAnAcceptedConfigThatANewPartitionDoesNotFit() throws Exception {
    sql("CREATE TABLE scans (year int PRIMARY KEY) PARTITION BY LIST (year)");
    sql("CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1)");
    sql("ALTER TABLE scans_1 REPLICA IDENTITY FULL");
    configure(
        NODE,
        "[tables.'public.scans*']",
        "format = 'debezium'",
        "topic = '{name}.{root}'",
        "[tables.'public.scans_2*']",
        "format = 'debezium'",
        "partitions = 2");
    up();
    operator.ok("status", "--wait-live=60");
    sql("CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN (2)");
    await("scans_2", "live");
    operator.ok("down");

    sql("INSERT INTO scans VALUES (1), (2)");
    up();

    operator.ok("status", "--wait-live=60");
    assertThat(operator.ok("verify")).contains("2 tables, 2 rows");
    assertThat(operator.ok("check")).contains("scans_2 cannot get more partitions");
  }

  @Test
  void aNodeStartsWithAnEarlierConfigUnderWhichTablesStayWhereTheyAre() throws Exception {
    table("people", 10);
    String first = kafka.config(name, postgres.url(name), NODE);
    operator.configure(first);
    up();
    operator.ok("status", "--wait-live=60");
    operator.ok("down");
    operator.configure(
        first.replace("shards = 2", "shards = 3")
            + "[tables.'public.later']\ntopic = '{name}.elsewhere'\npartitions = 3");
    table("later", 10);
    up();
    operator.ok("status", "--wait-live=60");
    operator.ok("down");

    operator.configure(first);
    up();
    sql("INSERT INTO later VALUES (0)");

    operator.ok("status", "--wait-live=60");
    assertThat(operator.ok("verify")).contains("2 tables, 21 rows");
    assertThat(operator.ok("check")).contains("shards = 3", "changes the topic");
  }

  @Test
  void theTablesOfAShardThatCannotCommitAreNotCalledLive() throws Exception {
    table("people", 10);
    configure(NODE);
    up();
    operator.ok("status", "--wait-live=60");

    AclBinding denial = kafka.deny(name + "._checkpoints", AclOperation.WRITE);
    sql("INSERT INTO people VALUES (0)");
    assertThat(await("people", "failed")).contains("_checkpoints is denied");
    kafka.revoke(denial);
    await("people", "live");
    assertThat(operator.tail("people")).hasSize(11);
  }

  @Test
  void deletedControlTopicsAreMadeAgain() throws Exception {
    table("people", 10);
    configure(NODE);
    up();
    operator.ok("status", "--wait-live=60");

    List<String> control = List.of(name + "._lead", name + "._beats");
    control.forEach(kafka::delete);
    table("later", 10);
    operator.ok("status", "--wait-live=60");
    Programs.await("they are back", () -> kafka.topics().containsAll(control));
    Programs.await(
        "the node is heard",
        () -> operator.status().at("/nodes/0/roles").toString().contains("coordinator"));
  }

  @Test
  void aNodeThatMayNotTrimIsUnhealthyAndOneUnderAQuotaStillRuns() throws Exception {
    table("people", 10);
    configure(NODE);
    AclBinding denial = kafka.deny(name + "._journal", AclOperation.DELETE);
    up();
    Programs.await("status says so", () -> operator.ok("status").contains("refuses to trim"));
    assertThat(operator.fetch("healthz")).contains(name + "._journal", "grant DELETE");
    kafka.revoke(denial);
    Programs.await("it is over", () -> !operator.ok("status").contains("refuses to trim"));

    limitWrites(200_000.0);
    try {
      sql("INSERT INTO people SELECT id, md5(id::text) FROM generate_series(11, 200000) id");
      for (long end = System.nanoTime() + Duration.ofSeconds(12).toNanos();
          System.nanoTime() < end; ) {
        assertThat(operator.ok("status")).doesNotContain("no node is running");
      }
      assertThat(operator.ok("status")).contains("quota");
    } finally {
      limitWrites(null);
    }
  }

  @Test
  void outputGoesOnOnceATinyQuotaIsLifted() throws Exception {
    table("people", 10);
    configure(NODE);
    up();
    operator.ok("status", "--wait-live=60");

    // Kafka tells each client to be silent until the excess is paid off, which here takes hours.
    limitWrites(10.0);
    try {
      sql("INSERT INTO people SELECT id, md5(id::text) FROM generate_series(11, 10000) id");
      Thread.sleep(5000);
    } finally {
      limitWrites(null);
    }
    sql("INSERT INTO people VALUES (0)");

    operator.ok("status", "--wait-live=75");
    assertThat(kafka.read(topic("people"))).hasSize(10_001);
  }

  private static void limitWrites(Double bytesPerSecond) {
    var user = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, NODE));
    var rate = new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond);
    get(
        kafka
            .admin
            .alterClientQuotas(List.of(new ClientQuotaAlteration(user, List.of(rate))))
            .all());
  }
}

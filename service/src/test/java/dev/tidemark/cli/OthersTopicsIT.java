package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static dev.tidemark.cli.GuardedKafka.get;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pipeline with the documented ACLs, on a Kafka that others use too. */
class OthersTopicsIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 1, Map.of());
  }

  @Test
  void topicsWithOthersRecordsAreNeverWrittenAlteredOrDeleted() throws Exception {
    for (String table : List.of("theirs", "earlier", "free", "joined")) {
      table(table, 10);
    }
    List<String> theirs =
        List.of(topic("theirs"), topic("earlier"), name + "._backup", name + ".tables");
    for (String topic : theirs) {
      kafka.create(topic, 1, 1, Map.of("cleanup.policy", "compact"));
      // An earlier pipeline of this name left records that look like this one's.
      kafka.write(
          topic, topic.endsWith("earlier") ? new String[] {"table", "seq", "pos"} : new String[0]);
    }
    configure(NODE);
    assertThat(operator.run("check").out())
        .contains(topic("theirs"), topic("earlier"), "another program");

    up();
    await("free", "live");
    await("joined", "live");
    assertThat(await("theirs", "failed")).contains("did not write", "another name");
    assertThat(await("earlier", "failed")).contains("did not write");
    sql("INSERT INTO theirs VALUES (0); INSERT INTO earlier VALUES (0)");
    // A takeover puts a marker in each topic that its shard has written to.
    operator.ok("down");
    up();
    operator.ok("verify", "free");
    operator.ok("down");
    kafka.write(topic("joined"));
    operator.ok("destroy", "--yes");

    assertThat(kafka.topics())
        .filteredOn(topic -> topic.startsWith(name + "."))
        .containsAll(theirs)
        .contains(topic("joined"))
        .hasSize(5);
    for (String topic : theirs) {
      assertThat(kafka.end(topic)).isOne();
      assertThat(kafka.setting(topic, "cleanup.policy")).isEqualTo("compact");
      assertThat(kafka.setting(topic, "retention.ms")).isNotEqualTo("-1");
    }
  }

  @Test
  void aNamedTopicOutsideTheAclsFailsOnlyItsTableUntilItIsGranted() throws Exception {
    table("named", 10);
    table("free", 10);
    String named = "outside-" + name;
    kafka.create("secret._catalog", 1, 1, Map.of());
    kafka.allow(
        new ResourcePattern(ResourceType.TOPIC, "secret.", PatternType.PREFIXED),
        AclOperation.DESCRIBE);
    kafka.create(named, 1, 1, Map.of());
    configure(NODE, "[tables.\"public.named\"]", "topic = '" + named + "'");
    assertThat(operator.run("check").out()).contains(named, "grant");

    up();
    await("free", "live");
    assertThat(await("named", "failed")).contains(named);
    assertThat(operator.ok("destroy")).contains(topic("free")).doesNotContain(named);

    kafka.allow(
        new ResourcePattern(ResourceType.TOPIC, named, PatternType.LITERAL), AclOperation.ALL);
    await("named", "live");
    operator.ok("verify");
  }

  @Test
  void aPipelineDoesNotStartOnOthersProgress() throws Exception {
    String progress = name + ".progress";
    kafka.write(progress);
    configure(NODE);

    assertThat(operator.fails(1, "up", "--nodes=1")).contains(progress, "did not write");
    operator.ok("destroy", "--yes");
    assertThat(kafka.topics())
        .filteredOn(topic -> topic.startsWith(name + "."))
        .containsExactly(progress);
    assertThat(kafka.setting(progress, "retention.ms")).isNotEqualTo("-1");
  }

  @Test
  void checkAndPurgeDoNotPassOverWhatTheyCannotSee() throws Exception {
    table("people", 10);
    configure(NODE);
    assertThat(operator.ok("check")).contains("note: the brokers' own settings were not checked");
    up();
    await("people", "live");
    kafka.set(topic("people"), "unclean.leader.election.enable", "true");
    assertThat(operator.run("check").out()).contains("unclean.leader.election.enable=false");

    operator.ok("down");
    configure(NODE, "[tables.\"public.people\"]", "exclude_columns = ['phone']");
    up();
    Programs.await("there is something to purge", () -> operator.run("purge").code() == 0);
    var unread = Map.of(new TopicPartition(topic("people"), 0), new OffsetAndMetadata(0));
    get(kafka.admin.alterConsumerGroupOffsets("billing", unread).all());
    assertThat(operator.fails(1, "purge", "--yes")).contains("DESCRIBE on the cluster");
    kafka.allow(
        new ResourcePattern(ResourceType.CLUSTER, "kafka-cluster", PatternType.LITERAL),
        AclOperation.DESCRIBE);
    assertThat(operator.fails(1, "purge", "--yes"))
        .contains("hides the offsets of the group billing");
    kafka.allow(
        new ResourcePattern(ResourceType.GROUP, "*", PatternType.LITERAL), AclOperation.DESCRIBE);
    assertThat(operator.fails(1, "purge", "--yes")).contains("billing is at offset 0");
    get(kafka.admin.deleteConsumerGroups(List.of("billing")).all());

    Map<String, Object> settings = kafka.client(GuardedKafka.ADMIN);
    settings.putAll(Map.of("group.id", "fraud", "enable.auto.commit", false));
    try (var uncommitted =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      uncommitted.subscribe(List.of(topic("people")));
      while (uncommitted.assignment().isEmpty()) {
        uncommitted.poll(Duration.ofMillis(50));
      }
      assertThat(operator.fails(1, "purge", "--yes")).contains("fraud is at offset 0");
    }
    assertThat(operator.tail("people").toString()).contains("phone");
    operator.ok("purge", "--yes");
    assertThat(operator.tail("people").toString()).doesNotContain("phone");
  }
}

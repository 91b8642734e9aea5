package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.table.TableName;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program writes to the topics that nodes and commands read back. */
class StrayRecordsIT {
  @AutoClose private final Secrets secrets = new Secrets(1);
  private final Rig rig = secrets.rig;
  private final TopicAccess topics = new TopicAccess(rig);

  @BeforeEach
  void startAndStop() {
    secrets.createCards("cards");
    rig.startNodes();
    secrets.awaitLive();
    rig.killNodes();
  }

  @ParameterizedTest
  @ValueSource(strings = {".schemas", ".progress"})
  void thePipelineRecoversPastThem(String topic) {
    for (int shard = 0; shard < 2; shard++) {
      for (String value : new String[] {"hello", "{\"topic\":\"theirs\"}", null}) {
        topics.send(new ProducerRecord<>(Rig.NAME + topic, shard, null, value));
      }
    }
    topics.delete(Rig.NAME + "._catalog");
    topics.delete(Rig.NAME + "._checkpoints");
    secrets.exclude(Map.of("cards", List.of("pan")));

    rig.startNodes();

    Recovery.beginNewEpoch(rig, "catalog");
    secrets.allowOnceItWaits("public.cards");
    secrets.awaitLive();
    rig.run("purge", "--yes").succeeded();
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
  }

  /** A node reads these at its first start after an upgrade. */
  @Test
  void theLastShapesAreReadPastThem() {
    // A new node ends the killed one's transaction, which hides later records.
    rig.startNodes();
    for (int shard = 0; shard < 2; shard++) {
      for (String value : new String[] {"hello", "{\"topic\":\"theirs\"}", null}) {
        topics.send(new ProducerRecord<>(Rig.NAME + ".schemas", shard, null, value));
      }
    }
    secrets.createCards("later");
    secrets.awaitLive();

    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      Programs.await(
          "the later table's shape is read",
          () -> pipeline.lastShapes().containsKey(new TableName("public", "later")));
      assertThat(pipeline.lastShapes()).containsKey(new TableName("public", "cards"));
    }
  }

  @Test
  void aDamagedReportOfThePipelinesOwnIsNotPassedOver() {
    var damaged = new ProducerRecord<String, String>(Rig.NAME + ".progress", 0, null, "hello");
    damaged.headers().add("pos", new byte[] {'1'});
    // A new node ends the killed one's transaction, which hides later records. It also trims.
    rig.startNodes();

    Programs.await(
        "status names the damage",
        () -> {
          topics.send(damaged);
          return rig.run("status").err().contains("a progress record is not of version");
        });
  }
}

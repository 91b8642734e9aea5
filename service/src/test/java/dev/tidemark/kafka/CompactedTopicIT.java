package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.output.encoding.Codecs;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

class CompactedTopicIT extends OnOneBroker {
  @Test
  void aMergerThatFindsItMissingMakesItCompacted() throws Exception {
    Capture capture = capture(false, true);
    try (ShardLog log = pipeline.openShard(0, "node")) {
      log.recover();
      log.takeOver(List.of(capture.placement()));
      log.output().change(new Lane(capture, 0), insert(1, 10, image("1")), RecordFlags.LAST);
      commit(pipeline, log, 10);
    }
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, capture.placement().topic());
    var settings = admin.describeConfigs(List.of(topic)).all().get().get(topic);
    assertThat(settings.get("cleanup.policy").value()).isEqualTo("compact");
  }

  @Test
  void keysThatChangeJustAsCompactionBeginsAreDeletedFirst() {
    assertThat(Codecs.changesKeys(capture(false, false), capture(true, true))).isTrue();
    assertThat(Codecs.changesKeys(capture(false, false), capture(false, true))).isFalse();
    assertThat(Codecs.changesKeys(capture(false, false), capture(true, false))).isTrue();
  }

  private Capture capture(boolean schemas, boolean compact) {
    Capture plain = Samples.capture(Samples.placement(name, "orders", 0), Format.DEBEZIUM);
    var settings = Fixtures.settings(Format.DEBEZIUM, false, schemas, false, false, compact, false);
    return new Capture(plain.shape(), plain.placement(), settings, List.of());
  }
}

package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.kafka.Observe.committed;
import static dev.tidemark.kafka.Observe.header;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.Programs;
import org.junit.jupiter.api.Test;

/** What a consumer needs to order records across partitions reaches Kafka. */
class OrderingHeadersIT extends OnOneBroker {
  @Test
  void recordsCarryTheirEpochAndEarlyOnesTheirPlace() {
    Lane lane = lane("orders", Format.JSON).inEpoch(2);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane.describingEarly(1, null), 1, 40);
      log.output().change(lane, insert(1, 40, image("7")), RecordFlags.LAST);
      log.output().early(lane, insert(1, 40, image("8")).following(1));
      commit(pipeline, log, 40, Samples.live(lane.capture(), 1));
    }
    for (String topic : new String[] {".public.orders", ".early", ".schemas"}) {
      Programs.await(topic, () -> committed(pipeline, name + topic, 0).size() == 1);
    }
    var early = committed(pipeline, name + ".early", 0).getFirst();
    assertThat(header(early, "epoch")).isEqualTo("2");
    assertThat(header(early, "after_seq")).isEqualTo("1");
    assertThat(header(committed(pipeline, name + ".public.orders", 0).getFirst(), "epoch"))
        .isEqualTo("2");
    assertThat(new String(committed(pipeline, name + ".schemas", 0).getFirst().value(), UTF_8))
        .contains("\"early_seq\":1");
  }
}

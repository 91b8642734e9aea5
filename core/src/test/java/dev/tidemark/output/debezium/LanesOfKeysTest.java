package dev.tidemark.output.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Kafka keeps order within a partition, so a sink that goes by key needs each key in just one. */
class LanesOfKeysTest {
  @Test
  @KnownIssue("a table that an earlier release began is not refused if its key can have two lanes")
  void aKafkaKeyHasOneLane() {
    Capture capture =
        Samples.capture(
            Samples.placement("p", "t", 0),
            new Settings(Format.DEBEZIUM, false, false, false, false),
            List.of(Samples.column("k", "numeric")),
            List.of(0));
    Map<String, Integer> lanes = new HashMap<>();
    for (String value : List.of("1", "1.0", "1.00", "1.000", "1.0000")) {
      Slice row = Samples.image(value);
      int lane = RowHasher.lane(new RowHasher(capture.shape().key()).hash(row), 4);
      String key = new DebeziumCodec(capture).keys().apply(row).text();
      assertThat(lanes.computeIfAbsent(key, _ -> lane)).as(value).isEqualTo(lane);
    }
  }
}

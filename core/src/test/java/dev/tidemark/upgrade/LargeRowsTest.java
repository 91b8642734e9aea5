package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.output.TopicReader;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class LargeRowsTest {
  private static final Config CONFIG =
      Config.parse("name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'postgresql://u@h/d'");

  private record Topics(boolean hasHadBlobs) implements OutputKeys {
    @Override
    public void read(String topic, int partition, Consumer<TopicReader.Stored> records) {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneMayHaveLargeRowsIfItsPipelineHasHadBlobs(boolean blobs) {
    OldShard shard = new OldShard(0, Trees.object(), Trees.object());
    ObjectNode lane = shard.merger().putArray("lanes").addObject();

    new LargeRows()
        .apply(new OldData(CONFIG, Trees.object(), List.of(shard), List.of(), new Topics(blobs)));

    assertThat(lane.at("/output/emitter/largeRows").asBoolean(false)).isEqualTo(blobs);
  }
}

package dev.tidemark.kafka.upgrade;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Enlarges the indexes that releases up to 0.4.0 gave their topics. A full index closes its segment
 * early, and each segment costs a broker two memory maps. Any other size is an operator's choice.
 */
final class SegmentIndexes {
  private static final String SETTING = TopicConfig.SEGMENT_INDEX_BYTES_CONFIG;
  private static final String TOO_SMALL = String.valueOf(128 << 10);
  private static final String ENOUGH = String.valueOf(3 << 20);
  private static final int TOPICS_PER_REQUEST = 500;

  private SegmentIndexes() {}

  /** A topic that is gone or denied is passed over, as it can be written to all the same. */
  static void enlarge(Admin admin, Collection<String> topics) {
    var change = new AlterConfigOp(new ConfigEntry(SETTING, ENOUGH), AlterConfigOp.OpType.SET);
    topics.stream()
        .map(topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic))
        .gather(Gatherers.windowFixed(TOPICS_PER_REQUEST))
        .forEach(some -> {
          Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
          admin
              .describeConfigs(some)
              .values()
              .forEach((topic, settings) -> {
                if (holds(settings.thenApply(all -> TOO_SMALL.equals(all.get(SETTING).value())))) {
                  changes.put(topic, List.of(change));
                }
              });
          holds(admin.incrementalAlterConfigs(changes).all().thenApply(_ -> true));
        });
  }

  /** Waits for the answer, and takes a failure for a no. */
  static boolean holds(KafkaFuture<Boolean> answer) {
    return answer.toCompletionStage().exceptionally(_ -> false).toCompletableFuture().join();
  }
}

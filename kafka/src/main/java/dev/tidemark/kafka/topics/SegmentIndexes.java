package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enlarges the indexes that releases up to 0.4.0 gave their topics. A full index closes its segment
 * early, and each segment costs a broker two memory maps. Any other size is an operator's choice.
 */
final class SegmentIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentIndexes.class);
  private static final String SETTING = TopicConfig.SEGMENT_INDEX_BYTES_CONFIG;
  private static final String TOO_SMALL = String.valueOf(128 << 10);

  private SegmentIndexes() {}

  /** A refusal is only logged, as the topic can be written to all the same. */
  static void enlarge(Clients clients, Topics topics, List<NewTopic> tables) {
    // All tables' topics are made with the same size, and so is the topic early.
    String bytes =
        tables.isEmpty() ? TOO_SMALL : tables.getFirst().configs().getOrDefault(SETTING, TOO_SMALL);
    if (bytes.equals(TOO_SMALL)) {
      return;
    }
    List<String> names = new ArrayList<>(TopicMaker.names(tables));
    names.add(topics.names().of(Topic.EARLY));
    var change = new AlterConfigOp(new ConfigEntry(SETTING, bytes), AlterConfigOp.OpType.SET);
    Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
    topics
        .maker()
        .configs(names)
        .forEach((name, found) -> {
          ConfigEntry now = found.get(SETTING);
          if (now != null && TOO_SMALL.equals(now.value())) {
            changes.put(TopicMaker.resource(name), List.of(change));
          }
        });
    TopicMaker.inRequests(changes, some -> clients.admin().incrementalAlterConfigs(some).values())
        .forEach((topic, result) ->
            Futures.refusal("set up " + topic.name(), result)
                .ifPresent(
                    refusal -> LOG.warn("{}", TopicMaker.words("set up", topic.name(), refusal))));
  }
}

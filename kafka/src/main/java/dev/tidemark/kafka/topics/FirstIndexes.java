package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.protocol.connection.Clients;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives topics that are made in bulk small indexes for their first segment.
 *
 * <p>An index is a mapped, sparse file. Its first entry makes Linux fill as much of it with zeros
 * as the disk reads ahead, which can be all. A follower does that on the one thread that fetches
 * from that leader, so thousands of new topics hold up every write. But a small index closes its
 * segment early, so the setting is soon raised. Only later segments heed that.
 */
final class FirstIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(FirstIndexes.class);
  private static final String SETTING = TopicConfig.SEGMENT_INDEX_BYTES_CONFIG;

  /** Lasts for 16 MB at least. No operator would choose this number, so it marks such a topic. */
  private static final String SMALL = "48024";

  private static final int MANY_TOPICS = 50;
  private static final int TOPICS_PER_STEP = 200;

  private final Clients clients;
  private final Topics topics;
  private final Set<String> seen = new HashSet<>();

  FirstIndexes(Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
  }

  /** Those that are worth it, with small indexes. A size that a user chose stays. */
  synchronized List<NewTopic> shrink(List<NewTopic> wanted) {
    if (wanted.size() < MANY_TOPICS) {
      return List.of();
    }
    wanted.forEach(topic -> seen.remove(topic.name()));
    return wanted.stream()
        .filter(topic -> TopicSettings.INDEX_BYTES.equals(topic.configs().get(SETTING)))
        .map(FirstIndexes::shrink)
        .toList();
  }

  private static NewTopic shrink(NewTopic topic) {
    Map<String, String> settings = new HashMap<>(topic.configs());
    settings.put(SETTING, SMALL);
    return new NewTopic(topic.name(), topic.numPartitions(), topic.replicationFactor())
        .configs(settings);
  }

  /** Looks at the next few of these, whichever node made them. */
  void enlargeSome(Set<String> owned) {
    Map<String, Config> found = topics.maker().configs(unseen(owned));
    var raise =
        new AlterConfigOp(
            new ConfigEntry(SETTING, TopicSettings.INDEX_BYTES), AlterConfigOp.OpType.SET);
    Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
    found.forEach((name, settings) -> {
      if (TopicSettings.value(settings, SETTING).equals(SMALL)) {
        changes.put(TopicMaker.resource(name), List.of(raise));
      }
    });
    TopicMaker.inRequests(changes, some -> clients.admin().incrementalAlterConfigs(some).values())
        .forEach((topic, why) ->
            LOG.warn("{}", TopicMaker.words("raise " + SETTING + " of", topic.name(), why)));
    synchronized (this) {
      seen.addAll(found.keySet());
    }
  }

  /** At random, so that topics which are gone or denied cannot keep the others waiting. */
  private synchronized List<String> unseen(Set<String> owned) {
    seen.retainAll(owned);
    List<String> left = new ArrayList<>(owned);
    left.removeAll(seen);
    Collections.shuffle(left);
    return left.subList(0, Math.min(left.size(), TOPICS_PER_STEP));
  }
}

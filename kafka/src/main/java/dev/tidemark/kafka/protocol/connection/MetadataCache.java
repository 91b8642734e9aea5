package dev.tidemark.kafka.protocol.connection;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * What one {@link BrokerClient} knows of the brokers, and of the topics that it has been asked
 * about.
 */
final class MetadataCache extends Metadata {
  private static final int MANY_TOPICS = 32;

  /**
   * A topic with more is wide. Each shard has a client, so to keep all would take the square of
   * their number.
   */
  private static final int MANY_PARTITIONS = 16;

  /** A client that asks about more of one topic serves many shards, and keeps them all. */
  private static final int FEW_PARTITIONS = 4;

  /** The last version of an answer whose leader epochs Kafka's client does not rely on. */
  private static final short WITHOUT_EPOCHS = 8;

  /** By topic, the partitions that it has been asked about. */
  private final Map<String, Set<Integer>> wanted = new HashMap<>();

  /** How many partitions each wide topic had in the last answer. */
  private final Map<String, Integer> widths = new HashMap<>();

  private final Set<String> unknown = new HashSet<>();
  private Set<String> forgotten = Set.of();

  MetadataCache(long maxAgeMillis, LogContext context) {
    super(5, 250, maxAgeMillis, context, new ClusterResourceListeners());
  }

  /** Returns whether any of them has to be looked up, as it is new. */
  boolean want(Collection<TopicPartition> partitions) {
    boolean isNew = false;
    for (TopicPartition one : partitions) {
      isNew |= !wanted.containsKey(one.topic());
      Set<Integer> asked = wanted.computeIfAbsent(one.topic(), _ -> new HashSet<>());
      isNew |=
          asked.size() <= FEW_PARTITIONS
              && asked.add(one.partition())
              && widths.containsKey(one.topic());
    }
    return isNew;
  }

  /** Each new topic costs a request and an update as long as the list of those that are wanted. */
  void forgetIfMany() {
    if (wanted.size() > MANY_TOPICS) {
      forgotten = Set.copyOf(wanted.keySet());
      wanted.clear();
      unknown.clear();
    }
  }

  @Override
  protected boolean retainTopic(String topic, boolean isInternal, long nowMillis) {
    return wanted.containsKey(topic) || !forgotten.contains(topic);
  }

  @Override
  protected MetadataRequest.Builder newMetadataRequestBuilder() {
    return new MetadataRequest.Builder(List.copyOf(wanted.keySet()), false);
  }

  @Override
  public synchronized void update(
      int requestVersion, MetadataResponse answer, boolean partial, long nowMillis) {
    // A lone broker lists nobody while it is fenced. That would leave nobody to ask.
    if (answer.brokers().isEmpty()) {
      return;
    }
    if (!partial) {
      widths.clear();
    }
    super.update(requestVersion, narrowed(answer), partial, nowMillis);
    if (!partial) {
      unknown.clear();
    }
    answer.topicMetadata().forEach(topic -> unknown.remove(topic.topic()));
    unknown.addAll(answer.topicsByError(Errors.UNKNOWN_TOPIC_OR_PARTITION));
  }

  /** The answer without those partitions of wide topics that nobody has asked about. */
  private MetadataResponse narrowed(MetadataResponse answer) {
    for (var topic : answer.data().topics()) {
      int width = topic.partitions().size();
      widths.compute(topic.name(), (_, _) -> width > MANY_PARTITIONS ? width : null);
    }
    if (widths.isEmpty()) {
      return answer;
    }
    var narrow = answer.data().duplicate();
    for (var topic : narrow.topics()) {
      Set<Integer> asked = wanted.getOrDefault(topic.name(), Set.of());
      if (widths.containsKey(topic.name()) && asked.size() <= FEW_PARTITIONS) {
        // With none left, the topic itself would be unknown.
        topic
            .partitions()
            .removeIf(one -> one.partitionIndex() > 0 && !asked.contains(one.partitionIndex()));
      }
    }
    return new MetadataResponse(
        narrow,
        answer.hasReliableLeaderEpochs() ? ApiKeys.METADATA.latestVersion() : WITHOUT_EPOCHS);
  }

  /**
   * Why the partition has no leader here. Only a broker's word makes a topic count as missing, as
   * Kafka's client forgets all topics when it has lost all brokers. That word may be an old one.
   */
  Errors absence(TopicPartition partition) {
    Cluster cluster = fetch();
    if (cluster.unauthorizedTopics().contains(partition.topic())) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    if (cluster.isBootstrapConfigured()
        || !(unknown.contains(partition.topic()) || cluster.topics().contains(partition.topic()))) {
      return Errors.NETWORK_EXCEPTION;
    }
    return cluster.partition(partition) == null
            && partition.partition() >= widths.getOrDefault(partition.topic(), 0)
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.LEADER_NOT_AVAILABLE;
  }
}

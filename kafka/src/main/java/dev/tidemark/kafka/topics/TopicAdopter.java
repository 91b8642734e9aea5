package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Clients;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;

/**
 * Makes existing topics as Tidemark would have created them: those that a broker made for an early
 * consumer, and those made while brokers were missing. It must not be given another program's
 * topic.
 */
final class TopicAdopter {
  /** A consumer that waits for a topic can have the broker make it again first. */
  private static final int REMAKES = 10;

  private final Clients clients;
  private final Topics topics;

  TopicAdopter(Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
  }

  /** Returns why, for each topic that must not be written to. */
  Map<String, String> adopt(List<NewTopic> wanted, Map<String, TopicDescription> described) {
    Map<String, String> refusals = new TreeMap<>();
    Map<String, TopicDescription> found = new HashMap<>(described);
    widen(wanted, found);
    List<NewTopic> usable = new ArrayList<>();
    for (NewTopic topic : wanted) {
      TopicDescription now = requireNonNull(found.get(topic.name()));
      if (Replicas.of(now) == 1 && topic.replicationFactor() > 1) {
        refusals.put(
            topic.name(),
            "the topic %s has one replica, and Tidemark cannot add more; start every broker and grant ALTER on the cluster, or give the topic %d with kafka-reassign-partitions.sh"
                .formatted(topic.name(), topic.replicationFactor()));
      } else {
        usable.add(topic);
      }
    }
    addPartitions(usable, found, refusals);
    configure(usable, refusals);
    return refusals;
  }

  /** Gives those of these topics that exist so many partitions. Throws if Kafka refuses. */
  void extend(Map<String, Integer> partitions) {
    Map<String, TopicDescription> found = topics.maker().visible(partitions.keySet());
    Map<String, String> refusals = new TreeMap<>();
    addPartitions(
        found.keySet().stream()
            .map(name -> new NewTopic(name, partitions.getOrDefault(name, 0), (short) 1))
            .toList(),
        found,
        refusals);
    if (!refusals.isEmpty()) {
      throw new PipelineException(refusals.values().iterator().next());
    }
  }

  /**
   * Adding replicas takes a right on the whole cluster. An empty topic can be replaced without it.
   */
  private void widen(List<NewTopic> wanted, Map<String, TopicDescription> found) {
    List<NewTopic> thin = thin(wanted, found, TopicSettings.REPLICAS);
    if (thin.isEmpty()) {
      return;
    }
    Collection<Node> brokers = topics.brokers();
    int replicas = Math.min(thin.getFirst().replicationFactor(), brokers.size());
    thin = thin(thin, found, replicas);
    Set<String> refused = new Replicas(clients.admin()).grow(among(found, thin), brokers, replicas);
    List<String> growing =
        thin.stream().map(NewTopic::name).filter(name -> !refused.contains(name)).toList();
    found.putAll(topics.maker().awaitAll(growing, topic -> Replicas.of(topic) >= replicas));
    for (int round = 0; round < REMAKES && replicas > 1; round++) {
      thin = unused(thin(thin, found, 2), found);
      if (thin.isEmpty()) {
        return;
      }
      found.putAll(topics.maker().replace(thin, among(found, thin)));
    }
  }

  /** No node begins to write to a topic before it has given it its settings. */
  private List<NewTopic> unused(List<NewTopic> some, Map<String, TopicDescription> found) {
    var configs = topics.maker().configs(TopicMaker.names(some));
    configs.values().removeIf(TopicSettings::areSet);
    configs.keySet().removeAll(new ForeignTopicCheck(clients).written(among(found, some)));
    return some.stream().filter(topic -> configs.containsKey(topic.name())).toList();
  }

  private static List<NewTopic> thin(
      List<NewTopic> wanted, Map<String, TopicDescription> found, int replicas) {
    return wanted.stream()
        .filter(topic ->
            Replicas.of(requireNonNull(found.get(topic.name())))
                < Math.min(replicas, topic.replicationFactor()))
        .toList();
  }

  static List<TopicDescription> among(Map<String, TopicDescription> found, List<NewTopic> some) {
    return some.stream().map(topic -> requireNonNull(found.get(topic.name()))).toList();
  }

  private void addPartitions(
      List<NewTopic> wanted, Map<String, TopicDescription> found, Map<String, String> refusals) {
    Map<String, NewPartitions> growth = new HashMap<>();
    for (NewTopic topic : wanted) {
      if (requireNonNull(found.get(topic.name())).partitions().size() < topic.numPartitions()) {
        growth.put(topic.name(), NewPartitions.increaseTo(topic.numPartitions()));
      }
    }
    var refused =
        TopicMaker.inRequests(growth, some -> clients.admin().createPartitions(some).values());
    refused.values().removeIf(InvalidPartitionsException.class::isInstance);
    refused.forEach(
        (name, why) -> refusals.put(name, TopicMaker.words("add partitions to", name, why)));
  }

  private void configure(List<NewTopic> wanted, Map<String, String> refusals) {
    Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
    changes(wanted, name -> refusals.put(name, TopicMaker.denial(name)))
        .forEach((name, some) -> changes.put(TopicMaker.resource(name), some));
    TopicMaker.inRequests(changes, some -> clients.admin().incrementalAlterConfigs(some).values())
        .forEach((topic, why) ->
            refusals.put(topic.name(), TopicMaker.words("set up", topic.name(), why)));
  }

  /** What must be altered, for each topic whose settings are not right. */
  Map<String, List<AlterConfigOp>> changes(List<NewTopic> wanted, Consumer<String> denied) {
    var configs = topics.maker().configs(TopicMaker.names(wanted), denied);
    Map<String, List<AlterConfigOp>> changes = new HashMap<>();
    for (NewTopic topic : wanted) {
      // A broker that has yet to hear of the topic knows no settings, but then it is a node's work.
      if (configs.containsKey(topic.name())) {
        changes.put(
            topic.name(), TopicSettings.changes(topic.configs(), configs.get(topic.name())));
      }
    }
    changes.values().removeIf(List::isEmpty);
    return changes;
  }
}

package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.PipelineException;
import dev.tidemark.kafka.connection.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Creates topics in bulk. Any number of nodes may do so at once. */
public final class TopicMaker {
  /** A controller takes 10,000 records at a time, and each setting and partition is one. */
  private static final int TOPICS_PER_REQUEST = 250;

  private static final int CREATE_MILLIS = 60_000;
  private static final long SPREAD_NANOS = Duration.ofSeconds(30).toNanos();

  private final Admin admin;

  TopicMaker(Admin admin) {
    this.admin = admin;
  }

  /** Returns once Kafka describes them all. */
  void ensure(List<NewTopic> topics) {
    for (int from = 0; from < topics.size(); from += TOPICS_PER_REQUEST) {
      List<NewTopic> some =
          topics.subList(from, Math.min(topics.size(), from + TOPICS_PER_REQUEST));
      List<NewTopic> existing = create(some);
      Map<String, TopicDescription> found = awaitAll(some.stream().map(NewTopic::name).toList());
      adopt(existing, found);
    }
  }

  /** Returns those that were there already. */
  List<NewTopic> create(List<NewTopic> topics) {
    Map<String, KafkaFuture<Void>> results =
        admin.createTopics(topics, new CreateTopicsOptions().timeoutMs(CREATE_MILLIS)).values();
    List<NewTopic> existing = new ArrayList<>();
    for (NewTopic topic : topics) {
      KafkaFuture<Void> result = requireNonNull(results.get(topic.name()));
      if (Futures.failsWith(TopicExistsException.class, "create " + topic.name(), result)) {
        existing.add(topic);
      }
    }
    return existing;
  }

  /** Leaves out the topics that the broker does not know. */
  public Map<String, TopicDescription> describe(Collection<String> names) {
    Map<String, TopicDescription> found = new HashMap<>();
    admin
        .describeTopics(names)
        .topicNameValues()
        .forEach((name, result) -> {
          String what = "look up " + name;
          if (!Futures.failsWith(UnknownTopicOrPartitionException.class, what, result)) {
            found.put(name, Futures.await(what, result));
          }
        });
    return found;
  }

  Map<String, TopicDescription> awaitAll(List<String> names) {
    return await(names, names.size());
  }

  void awaitNone(List<String> names) {
    await(names, 0);
  }

  /** Brokers hear of a change a moment after the controller has made it. */
  private Map<String, TopicDescription> await(List<String> names, int count) {
    long startNanos = System.nanoTime();
    while (true) {
      Map<String, TopicDescription> found = describe(names);
      if (found.size() == count) {
        return found;
      }
      if (System.nanoTime() - startNanos > SPREAD_NANOS) {
        throw new PipelineException("Kafka does not show the change to " + names.getFirst());
      }
      try {
        Thread.sleep(20);
      } catch (InterruptedException e) {
        throw PipelineException.of("wait for topics", e);
      }
    }
  }

  /** Gives a topic that the broker made by itself its settings. An operator's changes are kept. */
  private void adopt(List<NewTopic> existing, Map<String, TopicDescription> found) {
    var configs =
        admin.describeConfigs(existing.stream().map(TopicMaker::resource).toList()).values();
    for (NewTopic topic : existing) {
      String what = "set up " + topic.name();
      if (requireNonNull(found.get(topic.name())).partitions().size() < topic.numPartitions()) {
        var growth = Map.of(topic.name(), NewPartitions.increaseTo(topic.numPartitions()));
        Futures.failsWith(
            InvalidPartitionsException.class, what, admin.createPartitions(growth).all());
      }
      var config = requireNonNull(configs.get(resource(topic)));
      // A broker that has yet to hear of the topic knows no settings, but then it is a node's work.
      if (!Futures.failsWith(UnknownTopicOrPartitionException.class, what, config)
          && !TopicSettings.areSet(Futures.await(what, config))) {
        Collection<AlterConfigOp> changes =
            topic.configs().entrySet().stream()
                .map(setting -> new ConfigEntry(setting.getKey(), setting.getValue()))
                .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
                .toList();
        Futures.await(what, admin.incrementalAlterConfigs(Map.of(resource(topic), changes)).all());
      }
    }
  }

  private static ConfigResource resource(NewTopic topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
  }
}

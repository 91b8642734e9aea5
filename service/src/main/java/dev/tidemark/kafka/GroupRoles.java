package dev.tidemark.kafka;

import dev.tidemark.cluster.Assignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * A trial: Kafka's group protocol places the shards and the relay. Each is a partition of an empty
 * topic, and the node that is assigned the partition has the role.
 */
public final class GroupRoles implements ConsumerRebalanceListener, AutoCloseable {
  private static final String ELSEWHERE = "elsewhere";

  private final Set<Integer> owned = ConcurrentHashMap.newKeySet();
  private final int shards;
  private final Runnable onChange;
  private final Thread thread;
  private volatile boolean closed;

  /** {@code protocol} is {@code classic} or {@code consumer}. */
  public GroupRoles(Pipeline pipeline, String protocol, Runnable onChange) {
    this.onChange = onChange;
    shards = pipeline.shards();
    String topic = pipeline.createInternal("roles", shards + 1, Map.of());
    Map<String, Object> settings = pipeline.clientProperties();
    settings.put("group.id", topic);
    settings.put("group.protocol", protocol);
    settings.put("enable.auto.commit", false);
    if (protocol.equals("classic")) {
      // The shortest session that a stock broker allows. Under the newer protocol the broker
      // decides.
      settings.put("session.timeout.ms", 6000);
      settings.put("heartbeat.interval.ms", 200);
      settings.put("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
    }
    thread = Thread.ofPlatform().name("group").daemon().start(() -> follow(settings, topic));
  }

  private void follow(Map<String, Object> settings, String topic) {
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(List.of(topic), this);
      while (!closed) {
        consumer.poll(Duration.ofMillis(20));
      }
    }
  }

  /** Replaces the coordinator's choice of mergers and relay with the group's. */
  public Assignment overrule(Assignment decreed, String self) {
    List<String> mergers = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      mergers.add(owned.contains(shard) ? self : ELSEWHERE);
    }
    String relay = owned.contains(shards) ? self : ELSEWHERE;
    return new Assignment(
        decreed.coordinator(), relay, mergers, decreed.readers(), decreed.readBytesPerSecond());
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    partitions.forEach(partition -> owned.add(partition.partition()));
    onChange.run();
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    partitions.forEach(partition -> owned.remove(partition.partition()));
    onChange.run();
  }

  /** Leaves the group. */
  @Override
  public void close() {
    closed = true;
    try {
      thread.join(2000);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

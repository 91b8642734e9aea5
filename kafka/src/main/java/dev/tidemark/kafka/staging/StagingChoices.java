package dev.tidemark.kafka.staging;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.topics.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows the partitions in which each shard's chunks can be staged: its own in {@code _staging}, and
 * some in {@code _chunks} that lie on other brokers. It makes that topic once a copy is large. No
 * reader waits for it, as it asks Kafka on a thread of its own. Safe to share between threads.
 */
final class StagingChoices {
  private static final Logger LOG = LoggerFactory.getLogger(StagingChoices.class);

  /** In {@code _chunks}. With its own, a shard can then avoid any one of four brokers. */
  static final int PARTITIONS_PER_SHARD = 3;

  /** Between two looks at Kafka, and before the first. So a small pipeline never gets the topic. */
  private static final long LOOK_AFTER_BYTES = 8 << 20;

  private static final long LOOK_AFTER_NANOS = Duration.ofSeconds(5).toNanos();

  /** A partition with fewer in-sync replicas takes no write, or would keep only one copy of it. */
  private static final int LEAST_IN_SYNC = 2;

  private final Topics topics;
  private volatile Map<Integer, List<StagingPartition>> byShard = Map.of();
  private long bytesSinceLook;
  private long lookedNanos = System.nanoTime() - LOOK_AFTER_NANOS;
  private boolean isLooking;

  StagingChoices(Topics topics) {
    this.topics = topics;
  }

  /** In a random order. Empty if none is known, and the shard's own partition is to be used. */
  List<StagingPartition> of(int shard) {
    List<StagingPartition> choices = new ArrayList<>(byShard.getOrDefault(shard, List.of()));
    Collections.shuffle(choices);
    return choices;
  }

  /** Counts bytes that are about to be staged, and begins a look at Kafka if one is due. */
  synchronized void count(long bytes) {
    bytesSinceLook += bytes;
    if (!isLooking
        && bytesSinceLook >= LOOK_AFTER_BYTES
        && System.nanoTime() - lookedNanos >= LOOK_AFTER_NANOS) {
      isLooking = true;
      Thread.ofPlatform().name("staging-choices").daemon().start(this::look);
    }
  }

  /** Until the next look, as a write has failed. */
  void forget() {
    byShard = Map.of();
  }

  /** Makes or mends {@code _chunks}. */
  void createTopic() {
    topics.createBesideStaging(topics.names().chunks(), PARTITIONS_PER_SHARD, KafkaRuns.SETTINGS);
  }

  private void look() {
    try {
      boolean hasChoice = topics.hasBrokersToChooseFrom();
      if (hasChoice && byShard.isEmpty()) {
        createTopic();
      }
      byShard = hasChoice ? describe() : Map.of();
    } catch (PipelineException e) {
      LOG.debug("Each shard's chunks are staged in its own partition for now", e);
      forget();
    } finally {
      looked();
    }
  }

  private synchronized void looked() {
    bytesSinceLook = 0;
    lookedNanos = System.nanoTime();
    isLooking = false;
  }

  private Map<Integer, List<StagingPartition>> describe() {
    String chunks = topics.names().chunks();
    Map<String, TopicDescription> found =
        topics.maker().visible(List.of(topics.names().of(Topic.STAGING), chunks));
    if (!found.containsKey(chunks)) {
      return Map.of();
    }
    return found.values().stream()
        .flatMap(topic ->
            topic.partitions().stream()
                .filter(info -> info.leader() != null && info.isr().size() >= LEAST_IN_SYNC)
                .map(info -> partition(topic.name(), info)))
        .collect(
            groupingBy(one ->
                one.id().partition()
                    / (one.id().topic().equals(chunks) ? PARTITIONS_PER_SHARD : 1)));
  }

  private static StagingPartition partition(String topic, TopicPartitionInfo info) {
    return new StagingPartition(
        new TopicPartition(topic, info.partition()),
        info.leader().id(),
        info.replicas().stream().map(Node::id).toList());
  }
}

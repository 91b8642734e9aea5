package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.ClusterView;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Listens to a cluster without joining it, for one thread. Only what is said while it listens
 * counts, so it needs no timestamps to tell the living from the dead. The exception is a quota on
 * writes, under which a living node can be silent for many seconds.
 */
public final class ClusterWatch implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Longer than the slowest beat. */
  private static final long LISTEN_MILLIS = 1500;

  /** How long a node counts as running after its last beat, while a quota holds it back. */
  private static final long THROTTLED_MILLIS = 60_000;

  private static final int THROTTLED_BACKLOG_RECORDS = 5_000;

  private final Pipeline pipeline;
  private final ControlReader reader;
  private final List<TopicPartition> partitions;
  private final Map<String, Heard<Beat>> beats = new TreeMap<>();
  private @Nullable Heard<ClusterState> clusterState;
  private long listeningSinceMillis;
  private long lastViewMillis;
  private boolean listening;

  private record Heard<T>(T message, long millis) {}

  private ClusterWatch(Pipeline pipeline) {
    this.pipeline = pipeline;
    reader = new ControlReader(pipeline);
    TopicNames names = new TopicNames(pipeline.name());
    partitions =
        List.of(
            new TopicPartition(names.internal(ControlTopics.LEAD), 0),
            new TopicPartition(names.internal(ControlTopics.BEATS), 0));
  }

  public static ClusterWatch open(Pipeline pipeline) {
    return new ClusterWatch(pipeline);
  }

  /** Waits until it has heard every node, or would have. Quick if it was called a moment ago. */
  public ClusterView view() {
    try {
      boolean afresh = !listening || nowMillis() - lastViewMillis > LISTEN_MILLIS;
      if (afresh) {
        listenAfresh();
      }
      if (listening) {
        if (listen()
            || (!hasHeardAll()
                && ((afresh && wasThrottled()) || pipeline.isOverQuota(partitions)))) {
          return recall();
        }
      }
    } catch (KafkaException e) {
      listening = false;
      throw new PipelineException("cannot read the control topics: " + e.getMessage(), e);
    }
    lastViewMillis = nowMillis();
    beats.values().removeIf(heard -> lastViewMillis - heard.millis() > 2 * LISTEN_MILLIS);
    boolean current =
        clusterState != null && lastViewMillis - clusterState.millis() <= LISTEN_MILLIS;
    return ClusterView.of(
        beats.values().stream().map(Heard::message).toList(),
        Optional.ofNullable(current ? clusterState : null).map(Heard::message));
  }

  private void listenAfresh() {
    beats.clear();
    clusterState = null;
    listening = partitions.stream().allMatch(part -> reader.exists(part.topic(), TIMEOUT));
    if (listening) {
      partitions.forEach(partition -> reader.followFromBehind(partition, 0, 0, TIMEOUT));
      listeningSinceMillis = nowMillis();
    }
  }

  /** Returns whether a node has said that a quota holds it back. */
  private boolean listen() {
    boolean[] throttled = {false};
    // The first poll may bring only what was fetched before the last call returned.
    for (int polls = 0; polls < 3 || !complete(); polls++) {
      reader.poll(
          20,
          record -> {
            throttled[0] |= isThrottled(record);
            hear(ClusterMessage.decode(Slice.of(record.value())));
          });
    }
    return throttled[0];
  }

  private boolean complete() {
    return hasHeardAll() || nowMillis() - listeningSinceMillis >= LISTEN_MILLIS;
  }

  private boolean hasHeardAll() {
    return clusterState != null
        && nowMillis() - clusterState.millis() <= LISTEN_MILLIS
        && beats.size() >= clusterState.message().nodes();
  }

  /**
   * Whether the last word before the listening began says so. Kafka forgets an excess sooner than
   * it lets the node that caused it speak again. What is said during this look goes unheard.
   */
  private boolean wasThrottled() {
    boolean[] said = {false};
    readRecent(1, record -> said[0] |= isThrottled(record));
    return said[0];
  }

  private static boolean isThrottled(ConsumerRecord<byte[], byte[]> record) {
    return record.headers().lastHeader(ControlTopics.THROTTLED) != null;
  }

  private ClusterView recall() {
    readRecent(
        THROTTLED_BACKLOG_RECORDS, record -> hear(ClusterMessage.decode(Slice.of(record.value()))));
    listening = false;
    ClusterView view =
        ClusterView.of(
            beats.values().stream().map(Heard::message).toList(),
            Optional.ofNullable(clusterState).map(Heard::message));
    String warning =
        "a quota in Kafka holds back this user's writes, so output lags and nodes are heard late; raise it";
    return new ClusterView(
        view.nodes(),
        view.assignment(),
        view.headroomBytes(),
        view.failover(),
        view.error().or(() -> Optional.of(warning)));
  }

  /** Gives those of each partition's last records that are recent enough. */
  private void readRecent(int records, Consumer<ConsumerRecord<byte[], byte[]>> sink) {
    long oldestMillis = System.currentTimeMillis() - THROTTLED_MILLIS;
    long deadlineMillis = nowMillis() + TIMEOUT.toMillis();
    for (TopicPartition partition : partitions) {
      long end = reader.followFromBehind(partition, records, 0, TIMEOUT);
      while (reader.position(partition, TIMEOUT) < end && nowMillis() < deadlineMillis) {
        reader.poll(
            20,
            record -> {
              if (record.timestamp() >= oldestMillis) {
                sink.accept(record);
              }
            });
      }
    }
  }

  private void hear(ClusterMessage message) {
    if (message instanceof Beat beat) {
      beats.put(beat.node(), new Heard<>(beat, nowMillis()));
      if (beat.phase() == ClusterMessage.Phase.GONE) {
        beats.remove(beat.node());
      }
    } else if (message instanceof ClusterState heard
        && (clusterState == null || heard.term() >= clusterState.message().term())) {
      clusterState = new Heard<>(heard, nowMillis());
    }
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public void close() {
    reader.close();
  }
}

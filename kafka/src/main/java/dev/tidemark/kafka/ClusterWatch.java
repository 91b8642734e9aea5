package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.ClusterView;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.TopicNames;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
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

  /** Where each topic ended when the listening began, until its first record has been read. */
  private final Map<String, Long> startOffsets = new TreeMap<>();

  /** Whether a quota was named in the last word before the listening began, and in any since. */
  private boolean wasThrottled;

  private boolean throttled;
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
    long listenedMillis;
    try {
      boolean afresh = !listening || nowMillis() - lastViewMillis > LISTEN_MILLIS;
      if (afresh) {
        listenAfresh();
      }
      if (listening) {
        listen();
      }
      // What follows can be slow, and a node must not seem silent for that.
      listenedMillis = nowMillis();
      if (listening && (throttled || (!hasHeardAll() && quotaExplainsSilence(afresh)))) {
        return recall();
      }
    } catch (KafkaException e) {
      listening = false;
      throw new PipelineException("cannot read the control topics: " + e.getMessage(), e);
    }
    lastViewMillis = nowMillis();
    beats.values().removeIf(heard -> listenedMillis - heard.millis() > 2 * LISTEN_MILLIS);
    return heard(clusterState != null && listenedMillis - clusterState.millis() <= LISTEN_MILLIS);
  }

  private ClusterView heard(boolean withState) {
    return ClusterView.of(
        beats.values().stream().map(Heard::message).toList(),
        Optional.ofNullable(withState ? clusterState : null).map(Heard::message));
  }

  private void listenAfresh() {
    beats.clear();
    clusterState = null;
    wasThrottled = false;
    throttled = false;
    listening = partitions.stream().allMatch(part -> reader.exists(part.topic(), TIMEOUT));
    if (listening) {
      for (TopicPartition partition : partitions) {
        startOffsets.put(partition.topic(), reader.followFromBehind(partition, 1, 0, TIMEOUT));
      }
      listeningSinceMillis = nowMillis();
    }
  }

  private void listen() {
    // The first poll may bring only what was fetched before the last call returned.
    for (int polls = 0; polls < 3 || !complete(); polls++) {
      reader.poll(20, this::note);
    }
  }

  private void note(ConsumerRecord<byte[], byte[]> record) {
    boolean says = record.headers().lastHeader(ControlTopics.THROTTLED) != null;
    Long startOffset = startOffsets.remove(record.topic());
    if (startOffset != null && record.offset() < startOffset) {
      wasThrottled |= says && isRecent(record);
    } else {
      throttled |= says;
      hear(record);
    }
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
   * Kafka forgets an excess sooner than it lets the node that caused it speak again. So it is asked
   * first, and then the node's own word is looked for, which has had that long to arrive.
   */
  private boolean quotaExplainsSilence(boolean afresh) {
    if (pipeline.isOverQuota(partitions)) {
      return true;
    }
    if (afresh) {
      // A first fetch can take longer than the listening, and what is unread is no silence.
      readUpTo(reader.ends(TIMEOUT), this::note);
    }
    return throttled || (afresh && wasThrottled);
  }

  private static boolean isRecent(ConsumerRecord<byte[], byte[]> record) {
    return record.timestamp() >= System.currentTimeMillis() - THROTTLED_MILLIS;
  }

  private ClusterView recall() {
    Map<TopicPartition, Long> ends = new HashMap<>();
    for (TopicPartition partition : partitions) {
      ends.put(
          partition, reader.followFromBehind(partition, THROTTLED_BACKLOG_RECORDS, 0, TIMEOUT));
    }
    readUpTo(
        ends,
        record -> {
          if (isRecent(record)) {
            hear(record);
          }
        });
    listening = false;
    ClusterView view = heard(true);
    String warning =
        "a quota in Kafka holds back this user's writes, so output lags and nodes are heard late; raise it";
    return new ClusterView(
        view.nodes(),
        view.assignment(),
        view.headroom(),
        view.failover(),
        view.error().or(() -> Optional.of(warning)));
  }

  private void readUpTo(
      Map<TopicPartition, Long> ends, Consumer<ConsumerRecord<byte[], byte[]>> sink) {
    long deadlineMillis = nowMillis() + TIMEOUT.toMillis();
    ends.forEach((partition, end) -> {
      while (reader.position(partition, TIMEOUT) < end) {
        if (nowMillis() >= deadlineMillis) {
          throw new TimeoutException("no answer in " + TIMEOUT.toSeconds() + " s");
        }
        reader.poll(20, sink);
      }
    });
  }

  private void hear(ConsumerRecord<byte[], byte[]> record) {
    if (record.value() == null) {
      return;
    }
    ClusterMessage message = ClusterMessage.decode(Slice.of(record.value()));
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

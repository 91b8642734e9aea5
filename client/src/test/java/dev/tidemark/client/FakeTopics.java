package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Partitions in memory. Each poll gives a few records of some of them, so any can fall behind. */
final class FakeTopics {
  /** The header that every record of the pipeline has. */
  static final Map<String, ?> OWN = Map.of("pos", 0);

  private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> logs = new HashMap<>();
  private final Map<TopicPartition, Long> starts = new HashMap<>();
  private final Random random;
  int shards;
  String id = "first";
  String progressId = "first";

  /** Topics that were deleted for good. */
  final Set<TopicPartition> gone = new HashSet<>();

  /** The ends that a deposed broker gives. */
  final Map<TopicPartition, Long> staleEnds = new HashMap<>();

  /** Partitions whose last records are aborted. */
  final Set<TopicPartition> endAborted = new HashSet<>();

  /** Partitions from which no fetch returns. */
  final Set<TopicPartition> stalled = new HashSet<>();

  FakeTopics(int shards, Random random) {
    this.shards = shards;
    this.random = random;
  }

  void append(TopicPartition partition, String value, Map<String, ?> headers) {
    append(partition, value.getBytes(UTF_8), headers);
  }

  void append(TopicPartition partition, byte[] value, Map<String, ?> headers) {
    var record =
        new ConsumerRecord<byte[], byte[]>(
            partition.topic(), partition.partition(), end(partition), null, value);
    headers.forEach((name, text) -> record.headers().add(name, text.toString().getBytes(UTF_8)));
    log(partition).add(record);
  }

  void append(TopicPartition partition, String key, String value) {
    log(partition)
        .add(
            new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                end(partition),
                key.getBytes(UTF_8),
                value.getBytes(UTF_8)));
  }

  long end(TopicPartition partition) {
    return log(partition).size();
  }

  void trim(TopicPartition partition, long below) {
    starts.merge(partition, below, Math::max);
  }

  /** Aborts the partition's last records, and returns what writes them again. */
  Runnable tear(TopicPartition partition, int records) {
    var tail = log(partition).subList((int) end(partition) - records, (int) end(partition));
    var aborted = List.copyOf(tail);
    tail.clear();
    endAborted.add(partition);
    return () -> {
      log(partition).addAll(aborted);
      endAborted.remove(partition);
    };
  }

  /** As if the topic were deleted and made again. */
  void recreate(TopicPartition partition) {
    logs.remove(partition);
    starts.remove(partition);
  }

  /** As if Kafka were restored to when the partition ended here. */
  void cutBack(TopicPartition partition, int end) {
    log(partition).subList(end, (int) end(partition)).clear();
  }

  Topics connect() {
    return new Connection();
  }

  private List<ConsumerRecord<byte[], byte[]>> log(TopicPartition partition) {
    return logs.computeIfAbsent(partition, _ -> new ArrayList<>());
  }

  private final class Connection implements Topics {
    private final Map<TopicPartition, Long> offsets = new HashMap<>();

    @Override
    public Identity identity() {
      return new Identity(id, shards, progressId);
    }

    @Override
    public void read(Map<TopicPartition, Long> more) {
      offsets.putAll(more);
    }

    @Override
    public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
      Map<TopicPartition, Long> ends = confirmedEnds(partitions);
      ends.replaceAll(staleEnds::getOrDefault);
      return ends;
    }

    @Override
    public Map<TopicPartition, Long> confirmedEnds(Collection<TopicPartition> partitions) {
      return partitions.stream()
          .filter(one -> !gone.contains(one))
          .collect(Collectors.toMap(one -> one, FakeTopics.this::end));
    }

    @Override
    public boolean endCommitted(Map<TopicPartition, Long> ends) {
      return ends.keySet().stream().noneMatch(endAborted::contains);
    }

    @Override
    public void poll(Duration timeout, Set<TopicPartition> paused, Receiver receiver) {
      offsets.replaceAll((partition, offset) -> {
        if (paused.contains(partition)
            || gone.contains(partition)
            || stalled.contains(partition)
            || random.nextInt(3) == 0) {
          return offset;
        }
        long start = starts.getOrDefault(partition, 0L);
        if (offset < start || offset > end(partition)) {
          receiver.trimmed(partition, start);
          return start;
        }
        long next = Math.min(end(partition), offset + 1 + random.nextInt(12));
        receiver.records(
            partition, List.copyOf(log(partition).subList(offset.intValue(), (int) next)), next);
        return next;
      });
    }

    @Override
    public void close() {}
  }
}

package dev.tidemark.kafka.protocol.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.PackedBytes;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.protocol.batch.StoredRecords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Reads exactly the asked part of a partition, whether committed or not. A consumer would read
 * ahead and copy, which is waste when each record is megabytes and the next one wanted is
 * elsewhere.
 */
public final class Fetches {
  /**
   * The last version that only a leader answers. A follower that is behind would say that it has no
   * such offset, which passes for lost data.
   */
  public static final short FETCH_VERSION = 10;

  /** A compressed answer is opened only this far, and the rest is fetched again. */
  private static final int OPENED_BYTES = 1 << 20;

  private static final int BULK_BYTES = OPENED_BYTES / 8;
  private static final int SETTLE_MILLIS = 50;

  private final BrokerClient brokerClient;
  private final Runnable recreateTopics;

  /** A transaction's marker has an empty value. */
  public record Fetched(long offset, Slice key, Slice value, boolean hasPos) {
    public Journaled journaled() {
      return new Journaled(offset, key.length() == 0 ? null : key, value);
    }
  }

  public Fetches(BrokerClient brokerClient, Runnable recreateTopics) {
    this.brokerClient = brokerClient;
    this.recreateTopics = recreateTopics;
  }

  /** Above every write that was acknowledged before the call, even just after a new election. */
  public long end(TopicPartition partition) {
    return offset(partition, OffsetLookup.END);
  }

  public long start(TopicPartition partition) {
    return offset(partition, OffsetLookup.START);
  }

  public long stable(TopicPartition partition) {
    return offset(partition, OffsetLookup.STABLE);
  }

  /**
   * Gives each record with a value that was there before the call, and is not trimmed meanwhile.
   */
  public void all(TopicPartition partition, boolean passesOverDamage, Consumer<Fetched> sink) {
    long end = end(partition);
    for (long offset = 0; offset < end; ) {
      List<Fetched> records =
          passesOverDamage
              ? intact(partition, offset, BULK_BYTES)
              : from(partition, offset, BULK_BYTES);
      records.stream().filter(record -> record.value().length() > 0).forEach(sink);
      offset =
          records.isEmpty()
              ? Math.max(offset + 1, start(partition))
              : records.getLast().offset() + 1;
    }
  }

  /** A fetch of one byte brings one batch, so a damaged one takes no neighbour with it. */
  private List<Fetched> intact(TopicPartition partition, long offset, int maxBytes) {
    try {
      return from(partition, offset, maxBytes);
    } catch (DamagedDataException damaged) {
      return maxBytes > 1 ? intact(partition, offset, 1) : List.of();
    }
  }

  /** As {@link #end}, with one request to each leader. */
  public Map<TopicPartition, Long> ends(Set<TopicPartition> partitions) {
    return offsets(partitions, OffsetLookup.END, brokerClient.retries("read the ends of topics"));
  }

  Map<TopicPartition, Long> starts(Set<TopicPartition> partitions) {
    return offsets(
        partitions, OffsetLookup.START, brokerClient.retries("read the starts of topics"));
  }

  private long offset(TopicPartition partition, OffsetLookup lookup) {
    return requireNonNull(offsets(Set.of(partition), lookup, retries(partition)).get(partition));
  }

  private Map<TopicPartition, Long> offsets(
      Set<TopicPartition> partitions, OffsetLookup lookup, Retries retries) {
    Map<TopicPartition, Long> found = new HashMap<>();
    Set<TopicPartition> left = new HashSet<>(partitions);
    while (!left.isEmpty()) {
      OffsetLookup.Answer answer = lookup.ask(brokerClient, left);
      found.putAll(answer.offsets());
      left.removeAll(found.keySet());
      if (!left.isEmpty()) {
        retries.failed(answer.error());
      }
    }
    return found;
  }

  /**
   * The records from {@code offset} on: at least one, and about {@code maxBytes} at most. Empty if
   * the partition has no such offset.
   *
   * @throws DamagedDataException if what is stored there fails Kafka's checksum
   */
  public List<Fetched> from(TopicPartition partition, long offset, int maxBytes) {
    Retries retries = retries(partition);
    while (true) {
      var answer = fetch(partition, offset, maxBytes, IsolationLevel.READ_UNCOMMITTED, retries);
      if (answer.isEmpty()) {
        return List.of();
      }
      List<Fetched> records = parse(FetchResponse.recordsOrFail(answer.get()), offset);
      // A new leader hides records that it holds until its followers have checked in.
      if (!records.isEmpty() || offset >= end(partition)) {
        return records;
      }
      retries.failed(Errors.OFFSET_NOT_AVAILABLE);
    }
  }

  /**
   * Throws if Kafka does not let this user read one of them. It passes over those that are missing.
   */
  public void requireReadable(Set<TopicPartition> partitions) {
    Map<TopicPartition, Errors> denied = new HashMap<>();
    for (TopicPartition partition :
        brokerClient.existing(
            partitions, one -> denied.put(one, Errors.TOPIC_AUTHORIZATION_FAILED))) {
      var _ = batches(partition, end(partition), 1);
    }
    Appends.refuseIfDenied(denied);
  }

  /** The value of the record at this offset, or else of the next. Empty as {@link #from} is. */
  public Optional<Slice> at(TopicPartition partition, long offset) {
    return from(partition, offset, 1).stream().findFirst().map(Fetched::value);
  }

  /** The batches from {@code offset} on, still compressed. None if there is no such offset. */
  Iterable<? extends RecordBatch> batches(TopicPartition partition, long offset, int maxBytes) {
    return fetch(partition, offset, maxBytes, IsolationLevel.READ_UNCOMMITTED, retries(partition))
        .map(FetchResponse::recordsOrFail)
        .orElse(MemoryRecords.EMPTY)
        .batches();
  }

  /**
   * The batches from {@code offset} on whose transactions have ended, still compressed, and which
   * of those were aborted. It waits a moment if there are none. Empty if there is no such offset.
   */
  public Optional<FetchResponseData.PartitionData> settled(
      TopicPartition partition, long offset, int maxBytes) {
    return fetch(partition, offset, maxBytes, IsolationLevel.READ_COMMITTED, retries(partition));
  }

  private Optional<FetchResponseData.PartitionData> fetch(
      TopicPartition partition,
      long offset,
      int maxBytes,
      IsolationLevel isolation,
      Retries retries) {
    while (true) {
      var result = fetchOnce(brokerClient, partition, wanted(offset, maxBytes), isolation);
      Errors error = Errors.forCode(result.errorCode());
      if (error == Errors.NONE || error == Errors.OFFSET_OUT_OF_RANGE) {
        return error == Errors.NONE ? Optional.of(result) : Optional.empty();
      }
      retries.failed(error);
    }
  }

  /** Whatever keeps the leader from answering shows as the result's error. */
  static FetchResponseData.PartitionData fetchOnce(
      BrokerClient brokerClient,
      TopicPartition partition,
      FetchRequest.PartitionData wanted,
      IsolationLevel isolation) {
    int waitMillis = isolation == IsolationLevel.READ_COMMITTED ? SETTLE_MILLIS : 0;
    var request =
        FetchRequest.Builder.forConsumer(FETCH_VERSION, waitMillis, 1, Map.of(partition, wanted))
            .isolationLevel(isolation);
    Node leader = brokerClient.leaders(List.of(partition)).get(partition);
    if (!(brokerClient.call(leader, request) instanceof FetchResponse response)) {
      return failure(leader == null ? brokerClient.absence(partition) : Errors.NETWORK_EXCEPTION);
    }
    // Over a quota, a broker leaves the partition out.
    Errors error =
        response.error() == Errors.NONE ? Errors.THROTTLING_QUOTA_EXCEEDED : response.error();
    return response.data().responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .findFirst()
        .orElseGet(() -> failure(error));
  }

  private static FetchResponseData.PartitionData failure(Errors error) {
    return new FetchResponseData.PartitionData().setErrorCode(error.code());
  }

  public static FetchRequest.PartitionData wanted(long offset, int maxBytes) {
    return new FetchRequest.PartitionData(Uuid.ZERO_UUID, offset, -1, maxBytes, Optional.empty());
  }

  public Optional<Fetched> last(TopicPartition partition) {
    while (true) {
      long end = end(partition);
      Optional<Fetched> found = before(partition, end);
      // Others may have appended meanwhile, and trimmed what was the last.
      if (found.isPresent() || end(partition) == end) {
        return found;
      }
    }
  }

  /**
   * False only if the partition is known to have had one leader since the batch at this offset, or
   * its first if that is later.
   */
  public boolean mayHaveNewLeader(TopicPartition partition, long offset) {
    var first = batches(partition, Math.max(offset, start(partition)), 1).iterator();
    if (!first.hasNext()) {
      return true;
    }
    int writtenUnder = first.next().partitionLeaderEpoch();
    brokerClient.confirmLeaders(List.of(partition));
    return !brokerClient.leaderEpoch(partition).equals(Optional.of(writtenUnder));
  }

  public Optional<Fetched> before(TopicPartition partition, long offset) {
    return offset == 0 ? Optional.empty() : from(partition, offset - 1, 1).stream().findFirst();
  }

  private Retries retries(TopicPartition partition) {
    return brokerClient.retries("read " + partition).ifTopicIsMissing(recreateTopics);
  }

  static List<Fetched> parse(Records stored, long offset) {
    List<Fetched> records = new ArrayList<>();
    long[] openedBytes = {0};
    for (RecordBatch batch : stored.batches()) {
      Predicate<StoredRecords.Stored> keep =
          record -> {
            if (record.offset() >= offset) {
              PackedBytes packed = record.value();
              Slice value =
                  packed == null || batch.isControlBatch() ? Slice.utf8("") : packed.whole();
              openedBytes[0] += value.length();
              records.add(
                  new Fetched(
                      record.offset(),
                      requireNonNullElse(record.key(), Slice.utf8("")),
                      value,
                      ForeignRecords.hasPos(record.headers())));
            }
            return openedBytes[0] < OPENED_BYTES;
          };
      if (!StoredRecords.visit(batch, keep)) {
        break;
      }
    }
    return records;
  }
}

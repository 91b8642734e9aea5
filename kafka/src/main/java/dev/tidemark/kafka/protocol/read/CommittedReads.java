package dev.tidemark.kafka.protocol.read;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.PackedBytes;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.StoredRecords;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.topics.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Reads the committed records of a partition once through, with one of them open at a time. Kafka's
 * consumer opens a number of records at once, whatever their size. Safe to share between threads.
 */
public final class CommittedReads {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final long STOPPED = Long.MAX_VALUE;

  private final BrokerClientPool brokerClients;
  private final Topics topics;
  private final boolean skipsDeleted;
  private final boolean spares;

  public CommittedReads(BrokerClientPool brokerClients, Topics topics) {
    this(brokerClients, topics, false, false);
  }

  private CommittedReads(
      BrokerClientPool brokerClients, Topics topics, boolean skipsDeleted, boolean spares) {
    this.spares = spares;
    this.brokerClients = brokerClients;
    this.topics = topics;
    this.skipsDeleted = skipsDeleted;
  }

  /** Goes on at the oldest record if those ahead are deleted. The visitor must mind the hole. */
  public CommittedReads skippingDeleted() {
    return new CommittedReads(brokerClients, topics, true, spares);
  }

  /** For visitors that may stop anywhere. It takes more round trips, and fetches little in vain. */
  public CommittedReads sparing() {
    return new CommittedReads(brokerClients, topics, skipsDeleted, true);
  }

  /**
   * Visits records from this offset, or the oldest that is kept, until the visitor returns false or
   * all that was written before the call is settled. A commit reaches its partitions one by one, so
   * the last stable offset would be too early an end: progress may already tell of records above
   * it.
   */
  public void committed(
      TopicPartition partition,
      long fromOffset,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    read(partition, topics.extent(partition), fromOffset, Long.MAX_VALUE, visitor);
  }

  /** As {@link #committed}, from the oldest record to the end. */
  public void all(TopicPartition partition, Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
    committed(
        partition,
        0,
        record -> {
          visitor.accept(record);
          return true;
        });
  }

  public Optional<ConsumerRecord<byte[], byte[]>> first(
      TopicPartition partition, long fromOffset, Predicate<ConsumerRecord<byte[], byte[]>> wanted) {
    List<ConsumerRecord<byte[], byte[]>> found = new ArrayList<>();
    committed(
        partition,
        fromOffset,
        record -> {
          if (wanted.test(record)) {
            found.add(record);
          }
          return found.isEmpty();
        });
    return found.stream().findFirst();
  }

  /**
   * As {@link #committed} from the oldest record, but ends at an open transaction. What a takeover
   * depends on must read so: a dead merger's transaction lasts until then, or until its time limit.
   */
  public void stable(TopicPartition partition, Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    long end = topics.fromLeader(partition, fetches -> fetches.stable(partition));
    read(partition, topics.extent(partition), 0, end, visitor);
  }

  /**
   * As {@link #committed}, between offsets where no transaction is open. It visits nothing if the
   * partition lacks any of them.
   */
  public void exactly(
      TopicPartition partition,
      long from,
      long end,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    Topics.Extent extent = topics.extent(partition);
    if (extent.start() <= from && end <= extent.end()) {
      read(
          partition,
          new Topics.Extent(from, end),
          from,
          end,
          record -> record.offset() < end && visitor.test(record));
    }
  }

  private void read(
      TopicPartition partition,
      Topics.Extent extent,
      long fromOffset,
      long end,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    long next = fromOffset > extent.end() ? extent.start() : Math.max(fromOffset, extent.start());
    long movedNanos = System.nanoTime();
    boolean stalled = false;
    FetchSize size = new FetchSize(spares);
    while (next < Math.min(end, extent.end())) {
      FetchResponseData.PartitionData answer =
          fetch(partition, next, size.next(), stalled).orElse(null);
      if (answer == null) {
        next = startBeyond(partition, next);
        continue;
      }
      size.took(FetchResponse.recordsOrFail(answer));
      long reached = visit(partition, answer, next, visitor);
      LargeRowLock.release();
      stalled = reached == next;
      next = reached;
      if (!stalled) {
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > PATIENCE.toNanos()) {
        throw new PipelineException(
            "cannot read " + partition + ": Kafka does not answer, or a transaction stays open");
      }
    }
  }

  /** A deposed leader answers with nothing new, so after such an answer others are asked. */
  private Optional<FetchResponseData.PartitionData> fetch(
      TopicPartition partition, long offset, int maxBytes, boolean stalled) {
    Function<Fetches, Optional<FetchResponseData.PartitionData>> read =
        fetches -> fetches.settled(partition, offset, maxBytes);
    Optional<FetchResponseData.PartitionData> answer =
        stalled ? Optional.empty() : brokerClients.fetch(read, () -> {});
    return answer.or(() -> topics.fromLeader(partition, read));
  }

  private long startBeyond(TopicPartition partition, long deleted) {
    long start = skipsDeleted ? topics.extent(partition).start() : deleted;
    if (start <= deleted) {
      throw new PipelineException(
          "cannot read %s: offset %d has been deleted".formatted(partition, deleted));
    }
    return start;
  }

  /** Returns the offset to go on from. */
  private static long visit(
      TopicPartition partition,
      FetchResponseData.PartitionData answer,
      long from,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    boolean isLarge = LargeRowLock.isLarge(FetchResponse.recordsSize(answer));
    Predicate<StoredRecords.Stored> each =
        record -> {
          boolean goesOn = record.offset() < from || visitor.test(copy(partition, record));
          if (!isLarge) {
            LargeRowLock.release();
          }
          return goesOn;
        };
    var aborted =
        new ArrayList<>(Optional.ofNullable(answer.abortedTransactions()).orElse(List.of()));
    long next = from;
    for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
      // An aborted transaction lasts from its first offset to its producer's next marker.
      Predicate<FetchResponseData.AbortedTransaction> includesBatch =
          one -> one.producerId() == batch.producerId() && one.firstOffset() <= batch.lastOffset();
      if (batch.isControlBatch()) {
        aborted.removeIf(includesBatch);
      } else if (!(batch.isTransactional() && aborted.stream().anyMatch(includesBatch))
          && !open(partition, batch, each)) {
        return STOPPED;
      }
      next = batch.nextOffset();
    }
    return next;
  }

  private static boolean open(
      TopicPartition partition, RecordBatch batch, Predicate<StoredRecords.Stored> each) {
    if (!batch.isValid()) {
      throw new PipelineException("cannot read " + partition + ": a batch fails its checksum");
    }
    return StoredRecords.visit(batch, each);
  }

  private static ConsumerRecord<byte[], byte[]> copy(
      TopicPartition partition, StoredRecords.Stored record) {
    Slice key = record.key();
    PackedBytes value = record.value();
    return new ConsumerRecord<>(
        partition.topic(),
        partition.partition(),
        record.offset(),
        ConsumerRecord.NO_TIMESTAMP,
        TimestampType.NO_TIMESTAMP_TYPE,
        key == null ? -1 : key.length(),
        value == null ? -1 : value.length(),
        key == null ? null : key.toArray(),
        value == null ? null : value.toArray(),
        new RecordHeaders(record.headers()),
        Optional.empty());
  }
}

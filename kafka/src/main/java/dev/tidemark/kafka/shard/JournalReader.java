package dev.tidemark.kafka.shard;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.FetchMemoryPool;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.shard.JournalLostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Reads one shard's journal, and notices when the topic is no longer the one that it was. */
final class JournalReader implements AutoCloseable {

  private static final Duration LARGE_BATCH_WAIT = Duration.ofSeconds(5);
  private static final long CHECK_NANOS = Duration.ofSeconds(2).toNanos();

  private final TopicPartition partition;
  private final Topics topics;
  private final int fetchBytes;
  private final LongPredicate leaderHas;

  /** The topic that offsets refer to. */
  private Uuid journal;

  private Uuid present;
  private final KafkaConsumer<byte[], byte[]> consumer;

  /** What the next poll begins with. Negative for the journal's beginning. */
  private long nextOffset = -1;

  private BatchStarts starts = new BatchStarts();

  private long checkedNanos = System.nanoTime();
  private @Nullable CompletableFuture<Boolean> check;

  JournalReader(Clients clients, Topics topics, TopicPartition partition, LongPredicate leaderHas) {
    this.leaderHas = leaderHas;
    this.partition = partition;
    this.topics = topics;
    fetchBytes = clients.buffers().journalFetchBytes(topics.shardCounts().merged());
    present = topics.id(partition.topic());
    journal = present;
    consumer = clients.consumer("journal", fetchBytes, Duration.ofMillis(500));
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
  }

  Uuid journal() {
    return journal;
  }

  /** Says which topic the saved offsets refer to. */
  void resume(Uuid saved) {
    journal = saved;
  }

  /** Whether all below this offset has been polled. */
  boolean hasReached(long offset) {
    return nextOffset >= offset;
  }

  /** Where the journal may be trimmed, at or below this offset. */
  long trimPoint(long offset) {
    return starts.floor(offset);
  }

  void seek(long offset) {

    starts = new BatchStarts();
    if (offset < 0) {
      present = topics.id(partition.topic());
      journal = present;
      check = null;
      consumer.seekToBeginning(List.of(partition));
    } else {
      consumer.seek(partition, offset);
    }
    nextOffset = offset;
  }

  List<Journaled> poll(int waitMillis) {
    checkIdentity();
    try {
      return unpack(Duration.ofMillis(waitMillis));
    } catch (OffsetOutOfRangeException e) {
      // A deposed leader, or a follower that is behind, also says that an offset is out of range.
      // So that answer alone is no proof of a lost journal.
      long offset = requireNonNull(e.offsetOutOfRangePartitions().get(partition));
      if (leaderHas.test(offset)) {
        throw new PipelineException("a broker that is behind answered for " + partition, e);
      }
      if (offset > topics.extent(partition).end() && topics.id(partition.topic()).equals(journal)) {
        throw new JournalLostException(Halt.WENT_BACK);
      }
      throw new JournalLostException(
          "Kafka does not have offset %d of %s".formatted(offset, partition));
    } catch (KafkaException e) {
      throw PipelineException.of("read " + partition, e);
    }
  }

  /** A fetch is compressed, so it is opened one batch at a time, until there is enough to merge. */
  private List<Journaled> unpack(Duration wait) {
    List<Journaled> batches = new ArrayList<>();
    boolean waited = false;
    for (long bytes = 0; bytes < fetchBytes; ) {
      var records = consumer.poll(batches.isEmpty() ? wait : Duration.ZERO);
      if (records.isEmpty() && LargeRowLock.isHeld() && !waited) {
        // A large batch may have begun to arrive, and must be merged while the lock is held.
        waited = true;
        records = consumer.poll(LARGE_BATCH_WAIT);
      }
      if (records.isEmpty()) {
        break;
      }
      for (var record : records) {
        Slice key = record.key() == null ? null : Slice.of(record.key());
        batches.add(new Journaled(record.offset(), key, Slice.of(record.value())));
        bytes += record.value().length;
        starts.saw(record);
        nextOffset = record.offset() + 1;
      }
    }
    if (!batches.isEmpty()) {
      FetchMemoryPool.letGoIfLarge(consumer, partition);
    }
    return batches;
  }

  /** A consumer just waits for a deleted topic, and may read on in a new one of the same name. */
  private void checkIdentity() {
    if (check == null && System.nanoTime() - checkedNanos > CHECK_NANOS) {
      check = topics.mayDiffer(partition.topic(), present);
    } else if (check != null && check.isDone()) {
      if (check.join()) {
        present = topics.id(partition.topic());
      }
      check = null;
      checkedNanos = System.nanoTime();
    }
    if (!journal.equals(present)) {
      throw new JournalLostException("the topic " + partition.topic() + " was deleted");
    }
  }

  @Override
  public void close() {
    Clients.close(consumer);
  }
}

package dev.tidemark.kafka.shard;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.BatchParts;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.ClientSettings;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.send.JournalWrites;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.Sender;
import dev.tidemark.kafka.topics.Topics;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Appends to the journal outside any transaction: mergers drop repeats by themselves. */
public final class KafkaJournalWriter implements JournalWriter {

  /** One that is on its way, one that is being encoded, and one that gathers. */
  private static final int BACKLOG_BATCHES = 3;

  private final Topics topics;

  private final BrokerClientPool brokerClients;
  private final ClientSettings settings;
  private final Executor encoders;
  private final int shards;
  private final Sender sender;
  private final long backlogBytes;

  /** The numbers of the appends that are on their way. */
  private final NavigableSet<Long> unstored = new ConcurrentSkipListSet<>();

  private final StoredAppends own;
  private final AtomicReference<@Nullable StoredAppends> latest;
  private long appends;

  /** {@code latest} is of the last writer of this process that has stored anything. */
  public KafkaJournalWriter(
      Clients clients, Topics topics, AtomicReference<@Nullable StoredAppends> latest) {
    this.latest = latest;
    this.topics = topics;
    brokerClients = clients.brokerClients();
    settings = clients.settings();
    encoders = clients.encoders();
    shards = topics.shardCounts().journaled();
    own = new StoredAppends(shards);
    long batchBytes = clients.buffers().batchBytes();
    backlogBytes = BACKLOG_BATCHES * batchBytes;
    sender =
        new Sender(
            "sender-journal",
            new JournalWrites(clients.brokerClient("relay"), topics::createFixed, batchBytes),
            clients.buffers());
  }

  @Override
  public int shards() {
    return shards;
  }

  @Override
  public Stream<Slice> newestFirst(int shard) {
    return new NewestBatches(brokerClients, topics).of(shard);
  }

  @Override
  public boolean mayHaveGoneBack(long confirmedPos) {
    JournalEnds ends = new JournalEnds(brokerClients, topics);
    StoredAppends earlier = latest.get();
    return !ends.hasKeptALeader(confirmedPos) && (earlier == null || !ends.areAsLeftBy(earlier));
  }

  @Override
  public void append(int shard, byte[] batch) {
    TopicPartition partition = topics.names().partition(Topic.JOURNAL, shard);
    Append append = new Append(partition, Math.ceilDiv(batch.length, BatchParts.PART_BYTES));
    if (batch.length > BatchParts.PART_BYTES) {
      BatchParts.cut(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE), batch, append::send);
    } else {
      append.send(null, Slice.of(batch));
    }
  }

  @Override
  public long durable() {
    sender.check();
    return requireNonNullElse(unstored.ceiling(0L), appends);
  }

  @Override
  public void awaitDurable() {
    sender.awaitEmpty();
  }

  @Override
  public boolean hasBacklog() {
    sender.check();
    return sender.holds(backlogBytes);
  }

  @Override
  public void close() {
    sender.close();
  }

  /** One batch on its way. */
  private final class Append {
    private final long number = appends++;
    private final TopicPartition partition;
    private final int records;
    private int stored;
    private long lastOffset;

    Append(TopicPartition partition, int records) {
      this.partition = partition;
      this.records = records;
      unstored.add(number);
    }

    void send(@Nullable Slice key, Slice value) {
      PendingBatch pendingBatch = new PendingBatch(partition, settings.compression(), encoders);
      pendingBatch.add(value.length() + 64L, true, builder -> builder.add(key, value));
      if (records > 1) {
        pendingBatch.keepAlone();
      }
      pendingBatch.whenStored(this::stored);
      sender.awaitRoom();
      own.sent(partition.partition());
      sender.write(List.of(pendingBatch));
    }

    /** To throw ends the sender, before any later batch of the shard can leave a hole. */
    private void stored(long offset) {
      own.stored(partition.partition(), offset);
      latest.set(own);
      if (stored > 0 && offset != lastOffset + 1) {
        throw new PipelineException(
            "another write to %s came between the parts of a large batch".formatted(partition));
      }
      lastOffset = offset;
      if (++stored >= records) {
        unstored.remove(number);
      }
    }
  }
}

package dev.tidemark.kafka.shard;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.ClientSettings;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.SizeLimits;
import dev.tidemark.kafka.protocol.send.JournalWrites;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.Sender;
import dev.tidemark.kafka.topics.Topics;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Appends to the journal outside any transaction: mergers drop repeats by themselves. */
public final class KafkaJournalWriter implements JournalWriter {
  /** A merger learns from the size of a fetch that it must acquire the {@link LargeRowLock}. */
  private static final int PLAIN_ABOVE_BYTES = 1 << 20;

  /** One that is on its way, one that is being encoded, and one that gathers. */
  private static final int BACKLOG_BATCHES = 3;

  /** Under a lower limit, a batch of ordinary changes has no room, so the relay must wait. */
  private static final int SMALLEST_LIMIT_BYTES = 768 << 10;

  private static final int BATCH_HEADER_BYTES = 1 << 10;

  private final Topics topics;
  private final AtomicBoolean refusedSize;
  private final BrokerClientPool brokerClients;
  private final ClientSettings settings;
  private final Executor encoders;
  private final int shards;
  private final Sender sender;
  private final long backlogBytes;

  /** The numbers of the appends that are on their way. */
  private final NavigableSet<Long> unstored = new ConcurrentSkipListSet<>();

  private long appends;

  /** {@code refusedSize} tells this process's later writers that a batch was too large. */
  public KafkaJournalWriter(Clients clients, Topics topics, AtomicBoolean refusedSize) {
    this.refusedSize = refusedSize;
    this.topics = topics;
    brokerClients = clients.brokerClients();
    settings = clients.settings();
    encoders = clients.encoders();
    shards = topics.shardCounts().journaled();
    long batchBytes = clients.buffers().batchBytes();
    backlogBytes = BACKLOG_BATCHES * batchBytes;
    sender =
        new Sender(
            "sender-journal",
            new JournalWrites(
                clients.brokerClient("relay"),
                topics::createFixed,
                () -> refusedSize.set(true),
                batchBytes),
            clients.buffers());
  }

  @Override
  public int shards() {
    return shards;
  }

  /**
   * A change over the limit costs its table a gap, and one that compresses may pass a limit that it
   * is over. So a lowered limit counts only once the journal has refused a batch.
   */
  @Override
  public long maxBatchBytes() {
    if (!refusedSize.get()) {
      return topics.messageBytes();
    }
    String journal = topics.names().of(Topic.JOURNAL);
    int bytes = brokerClients.use(client -> SizeLimits.batchBytes(client, journal));
    return bytes < SMALLEST_LIMIT_BYTES
        ? topics.messageBytes()
        : Math.min(bytes - BATCH_HEADER_BYTES, topics.messageBytes());
  }

  @Override
  public Stream<Slice> newestFirst(int shard) {
    TopicPartition partition = topics.names().partition(Topic.JOURNAL, shard);
    return Stream.iterate(
            brokerClients.fetch(fetches -> fetches.last(partition), topics::createFixed),
            Optional::isPresent,
            later ->
                brokerClients.fetch(
                    fetches -> fetches.before(partition, later.orElseThrow().offset()),
                    topics::createFixed))
        .map(batch -> batch.orElseThrow().value());
  }

  @Override
  public void append(int shard, byte[] batch) {
    TopicPartition partition = topics.names().partition(Topic.JOURNAL, shard);
    PendingBatch pendingBatch =
        batch.length > PLAIN_ABOVE_BYTES
            ? PendingBatch.uncompressed(partition, encoders)
            : new PendingBatch(partition, settings.compression(), encoders);
    pendingBatch.add(batch.length + 16L, true, builder -> builder.add(null, Slice.of(batch)));
    long number = appends++;
    unstored.add(number);
    pendingBatch.whenStored(_ -> unstored.remove(number));
    sender.awaitRoom();
    sender.write(List.of(pendingBatch));
    if (LargeRowLock.isLarge(batch.length)) {
      sender.awaitRoom();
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
}

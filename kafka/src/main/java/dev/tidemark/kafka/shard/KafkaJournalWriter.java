package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.ClientSettings;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.Sender;
import dev.tidemark.kafka.protocol.send.Writes;
import dev.tidemark.kafka.topics.Topics;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;

/** Appends to the journal outside any transaction: mergers drop repeats by themselves. */
public final class KafkaJournalWriter implements JournalWriter {
  /** A merger learns from the size of a fetch that it must acquire the {@link LargeRowLock}. */
  private static final int PLAIN_ABOVE_BYTES = 1 << 20;

  private final Topics topics;
  private final BrokerClientPool brokerClients;
  private final ClientSettings settings;
  private final Executor encoders;
  private final int shards;
  private final Sender sender;
  private final AtomicLong durable = new AtomicLong();

  public KafkaJournalWriter(Clients clients, Topics topics) {
    this.topics = topics;
    brokerClients = clients.brokerClients();
    settings = clients.settings();
    encoders = clients.encoders();
    shards = topics.shards();
    sender =
        new Sender(
            "sender-journal",
            new Writes(clients.brokerClient("relay"), topics::createFixed),
            clients.buffers());
  }

  @Override
  public int shards() {
    return shards;
  }

  @Override
  public long maxBatchBytes() {
    return topics.messageBytes();
  }

  @Override
  public Optional<Slice> last(int shard) {
    TopicPartition partition = topics.names().partition(Topic.JOURNAL, shard);
    return brokerClients.use(
        brokerClient -> new Fetches(brokerClient, topics::createFixed).last(partition));
  }

  @Override
  public void append(int shard, byte[] batch) {
    TopicPartition partition = topics.names().partition(Topic.JOURNAL, shard);
    PendingBatch pendingBatch =
        batch.length > PLAIN_ABOVE_BYTES
            ? PendingBatch.uncompressed(partition, encoders)
            : new PendingBatch(partition, settings.compression(), encoders);
    pendingBatch.add(batch.length + 16L, true, builder -> builder.add(null, Slice.of(batch)));
    sender.awaitRoom();
    sender.commit(List.of(pendingBatch), durable::incrementAndGet);
    if (LargeRowLock.isLarge(batch.length)) {
      sender.awaitRoom();
    }
  }

  @Override
  public long durable() {
    sender.check();
    return durable.get();
  }

  @Override
  public void close() {
    sender.close();
  }
}

package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.protocol.send.Elections;
import dev.tidemark.kafka.protocol.send.OpenTransaction;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.HoleException;
import dev.tidemark.merge.delivery.Outlet;
import dev.tidemark.merge.delivery.PartitionReader;
import dev.tidemark.merge.delivery.Written;
import dev.tidemark.model.progress.ShardProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** Where a shard's records go one by one: to their topics, or to {@code _parked}. */
record KafkaOutlet(
    int shard,
    Clients clients,
    Topics topics,
    CommittedReads reads,
    OpenTransaction transaction,
    Supplier<Optional<ShardProgress>> reports)
    implements Outlet<LooseRecord> {
  /** All of one write are encoded at once, which would be another copy of a large record. */
  private static final int BATCHES_AT_ONCE = 4;

  @Override
  public Map<Destination, Appended> append(Map<Destination, List<Item<LooseRecord>>> records) {
    Map<TopicPartition, Deque<PendingBatch>> queues = new HashMap<>();
    records.forEach((to, items) -> {
      TopicPartition partition = Destinations.partition(to);
      queues.put(partition, batches(partition, items.stream().map(Item::record).toList()));
    });
    Map<Destination, Appended> results = new HashMap<>();
    transaction
        .offer(queues, _ -> {})
        .forEach((partition, outcome) -> {
          RefusedWriteException refusal = outcome.refusal();
          results.put(
              Destinations.of(partition),
              new Appended(
                  outcome.written(),
                  refusal == null
                      ? null
                      : new Refusal(String.valueOf(refusal.getMessage()), refusal.isOfAll())));
        });
    return results;
  }

  @Override
  public Written park(List<Item<LooseRecord>> records) {
    return store(
        partition(Topic.PARKED),
        records.stream().flatMap(item -> ParkedRecords.cut(item).stream()).toList());
  }

  /** Throws unless the partition takes them all. */
  Written store(TopicPartition to, List<LooseRecord> records) {
    Deque<PendingBatch> left = batches(to, records);
    List<Written> stored = new ArrayList<>();
    while (!left.isEmpty()) {
      Deque<PendingBatch> some = new ArrayDeque<>();
      while (some.size() < BATCHES_AT_ONCE && !left.isEmpty()) {
        some.add(left.remove());
      }
      stored.addAll(transaction.store(new HashMap<>(Map.of(to, some)), _ -> {}).values());
    }
    return stored.stream().reduce(Written::and).orElseThrow();
  }

  @Override
  public List<Item<LooseRecord>> read(long from, long end) {
    TopicPartition parked = partition(Topic.PARKED);
    ParkedRecords read = new ParkedRecords(clients.buffers().looseBytes());
    reads
        .sparing()
        .exactly(parked, from, end, piece -> read.add(piece.offset(), piece.key(), piece.value()));
    if (read.items().isEmpty() && !read.isPutOff()) {
      throw new HoleException(parked());
    }
    return read.items();
  }

  @Override
  public <T> Future<T> aside(Function<PartitionReader, T> look) {
    FutureTask<T> task =
        new FutureTask<>(() ->
            clients
                .brokerClients()
                .use(client -> {
                  var elections = new Elections(client, partition(Topic.CHECKPOINTS));
                  return look.apply(new KafkaPartitionReader(elections, topics));
                }));
    Thread.ofPlatform().name("idle-watch-" + shard).daemon().start(task);
    return task;
  }

  @Override
  public void trim(long offset) {
    topics.trim(Map.of(partition(Topic.PARKED), offset));
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    return reports.get();
  }

  @Override
  public Destination parked() {
    return Destinations.of(partition(Topic.PARKED));
  }

  @Override
  public Destination early() {
    return Destinations.of(partition(Topic.EARLY));
  }

  @Override
  public long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  private Deque<PendingBatch> batches(TopicPartition partition, List<LooseRecord> records) {
    Deque<PendingBatch> batches = new ArrayDeque<>();
    long bytes = 0;
    for (LooseRecord record : records) {
      if (batches.isEmpty() || bytes + record.bytes() > clients.buffers().batchBytes()) {
        batches.add(
            new PendingBatch(partition, clients.settings().compression(), clients.encoders()));
        bytes = 0;
      }
      batches.getLast().add(record.heldBytes(), true, record::addTo);
      bytes += record.bytes();
    }
    return batches;
  }

  TopicPartition partition(Topic topic) {
    return topics.names().partition(topic, shard);
  }
}

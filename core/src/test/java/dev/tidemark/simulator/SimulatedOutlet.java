package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.HoleException;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Outlet;
import dev.tidemark.merge.delivery.PartitionReader;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.delivery.Written;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** One owner's open transaction. Its records reach their partitions together with its marker. */
final class SimulatedOutlet implements Outlet<Oracle.Sent> {
  private final Broker broker;
  private final Host host;
  private final int shard;
  private final SimulatedProducer producer;
  private final Map<Destination, List<Oracle.Sent>> transaction = new TreeMap<>();

  SimulatedOutlet(Broker broker, Host host, int shard, SimulatedProducer producer) {
    this.broker = broker;
    this.host = host;
    this.shard = shard;
    this.producer = producer;
  }

  Item<Oracle.Sent> item(Oracle.Sent sent, long offset) {
    Destination to =
        sent.event() != null
            ? Broker.events(sent.placement())
            : broker.destination(sent.id().table(), sent.early(), shard);
    Track track = new Track(to, sent.id().table().toString());
    return new Item<>(track, sent, broker.refusals.recordBytes, offset, offset + 1);
  }

  @Override
  public Map<Destination, Appended> append(Map<Destination, List<Item<Oracle.Sent>>> records) {
    Map<Destination, Appended> results = new TreeMap<>();
    records.forEach((to, items) -> {
      List<Oracle.Sent> taken =
          items.stream()
              .takeWhile(item -> broker.refusals.of(item).isEmpty())
              .map(Item::record)
              .toList();
      Refusal refusal =
          taken.size() < items.size()
              ? broker.refusals.of(items.get(taken.size())).orElseThrow()
              : null;
      boolean joins = !taken.isEmpty() || !refusal.ofAll();
      Written written = joins ? store(to, taken) : null;
      // What a deposed owner writes reaches nobody, so it need not be alike.
      taken.stream().filter(_ -> producer.isOwner()).forEach(broker.judge::sent);
      results.put(to, new Appended(written, refusal));
    });
    return results;
  }

  @Override
  public Written park(List<Item<Oracle.Sent>> records) {
    broker.world.count("parked");
    return store(parked(), records.stream().map(Item::record).toList());
  }

  Written store(Destination to, List<Oracle.Sent> records) {
    OutputPartition partition = broker.partition(to);
    if (!transaction.containsKey(to)) {
      intend(to);
    }
    List<Oracle.Sent> all = transaction.computeIfAbsent(to, _ -> new ArrayList<>());
    long offset = partition.log.end() + all.size();
    all.addAll(records);
    if (producer.isOwner()) {
      partition.uncommitted.addAll(records);
      partition.producer = producer.epoch;
    }
    return new Written(0, offset, offset + records.size())
        .in(partition.topicId, partition.elections);
  }

  private void intend(Destination to) {
    Broker.Topics topics = broker.shards.get(shard);
    if (topics.offsets != null && producer.isOwner()) {
      Offsets saved = Offsets.decode(Slice.of(topics.offsets));
      Offsets.Next end = saved.next().get(to);
      if (end != null && broker.partition(to).log.start() < end.offset()) {
        topics.offsets = saved.withIntents(Set.of(to)).encode();
      }
    }
  }

  /** Where the open transaction's records will be. */
  SortedMap<Destination, Manifest.Part> parts() {
    SortedMap<Destination, Manifest.Part> parts = new TreeMap<>();
    transaction.forEach((to, records) -> {
      OutputPartition partition = broker.partition(to);
      long from = partition.log.end();
      int count = records.size();
      if (count > 0) {
        parts.put(
            to, new Manifest.Part(from, from + count - 1, count, partition.sequence + count - 1));
      }
    });
    return parts;
  }

  /** Whether the partition still has what the open transaction gave it, and would take it again. */
  boolean isSound(Destination to, Offsets offsets) {
    return !transaction.containsKey(to)
        || (broker.refusals.takesAll(to)
            && offsets.next().get(to).topicId() == broker.partition(to).topicId);
  }

  /** Call within the request that ends the transaction. */
  void requireWhole(Offsets offsets) {
    producer.checkOwner();
    transaction.forEach((to, records) -> {
      Offsets.Next end = offsets.next().get(to);
      OutputPartition partition = broker.partition(to);
      if (!records.isEmpty()
          && end.topicId() == partition.topicId
          && partition.log.end() + records.size() + 1 < end.offset()) {
        throw new Broker.Unreachable("the partition has gone back under the transaction");
      }
    });
  }

  List<Tears.Part> end(Offsets offsets, Set<Destination> aborted) {
    List<Tears.Part> ended = new ArrayList<>();
    transaction.forEach((to, records) -> {
      OutputPartition partition = broker.partition(to);
      long from = partition.log.end();
      if (aborted.contains(to)) {
        partition.abort();
      } else {
        partition.commit(records);
        if (!aborted.isEmpty()) {
          partition.markAborted();
        }
      }
      if (!records.isEmpty() && offsets.next().get(to).topicId() != partition.topicId) {
        // They were written before the topic was made again, and have gone with the old one.
        partition.log.trim(partition.log.end());
      }
      if (!records.isEmpty()) {
        ended.add(new Tears.Part(to, records, from, partition.log.end(), aborted.contains(to)));
      }
    });
    transaction.clear();
    return ended;
  }

  @Override
  public List<Item<Oracle.Sent>> read(long from, long end) {
    broker.travel(host);
    broker.world.count("parked records read");
    Partition<OutputPartition.Stored> log = broker.partition(parked()).log;
    List<Item<Oracle.Sent>> items = new ArrayList<>();
    int wanted = log.start() <= from && end <= log.end() ? 1 + broker.world.random.nextInt(200) : 0;
    for (long offset = from; offset < end && items.size() < wanted; offset++) {
      OutputPartition.Stored stored = log.get(offset).orElseThrow();
      if (stored.record() != null && !stored.aborted()) {
        items.add(item(stored.record(), offset));
      }
    }
    if (items.isEmpty()) {
      throw new HoleException(parked());
    }
    return broker.world.chance(0.1) ? List.of() : items;
  }

  @Override
  public <T> Future<T> aside(Function<PartitionReader, T> look) {
    CompletableFuture<T> result = new CompletableFuture<>();
    broker.world.spawn(
        host,
        () -> {
          try {
            result.complete(look.apply(producer));
          } catch (Broker.Unreachable e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  @Override
  public void trim(long offset) {
    broker.partition(parked()).log.trim(offset);
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    return broker.call(host, () -> new SimulatedPipeline(broker, host).shard(shard));
  }

  @Override
  public Destination parked() {
    return new Destination(Broker.PARKED, shard);
  }

  @Override
  public Destination early() {
    return broker.destination(null, true, shard);
  }

  @Override
  public Destination destination(LaneProgress lane) {
    return broker.destination(lane.placement().table(), false, shard);
  }

  @Override
  public Optional<Destination> events(LaneProgress lane) {
    return lane.eventsPlacement().map(Broker::events);
  }

  @Override
  public long nowMillis() {
    return broker.world.now();
  }
}

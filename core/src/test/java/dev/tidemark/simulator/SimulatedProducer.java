package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.CommitScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.FirstWrites;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Takeover;
import dev.tidemark.merge.delivery.Written;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** One epoch of a shard's transactional id, and its requests to the partitions of output. */
final class SimulatedProducer implements Takeover.Partitions {

  final int epoch;
  List<Placement> started = List.of();

  private final Broker broker;
  private final World world;
  private final Host host;
  private final int shard;
  private final Broker.Topics topics;

  SimulatedProducer(Broker broker, Host host, int shard) {
    this.broker = broker;
    this.host = host;
    this.shard = shard;
    world = broker.world;
    topics = broker.shards.get(shard);
    epoch =
        broker.call(
            host,
            () -> {
              topics.output.values().forEach(OutputPartition::abort);
              return ++topics.owner;
            });
  }

  boolean isOwner() {
    return topics.owner == epoch;
  }

  void checkOwner() {
    if (!isOwner()) {
      world.count("fenced");
      throw new Broker.Unreachable("fenced");
    }
  }

  @Override
  public Set<Destination> destinations() {
    Set<Destination> all = new TreeSet<>();
    started.forEach(table -> all.add(broker.destination(table.table(), false, shard)));
    all.add(broker.destination(null, true, shard));
    broker.eventsDestinations().stream().filter(to -> to.partition() == shard).forEach(all::add);
    return all;
  }

  @Override
  public long parkedStart() {
    return broker.call(host, broker.partition(new Destination(Broker.PARKED, shard)).log::start);
  }

  @Override
  public Set<String> tablesIn(Destination destination) {
    return started.stream()
        .filter(table -> broker.destination(table.table(), false, shard).equals(destination))
        .map(table -> table.table().toString())
        .collect(Collectors.toSet());
  }

  @Override
  public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
    Map<Destination, Offsets.Next> ends = new TreeMap<>();
    broker.travel(host);
    destinations.forEach(one ->
        ends.put(
            one,
            new Offsets.Next(broker.partition(one).topicId, broker.partition(one).log.end())
                .after(broker.partition(one).elections)));
    ends.keySet().removeIf(broker.refusals::denies);
    return ends;
  }

  @Override
  public Map<Destination, Long> starts(Set<Destination> destinations) {
    return destinations.stream()
        .filter(one -> !broker.refusals.denies(one))
        .collect(Collectors.toMap(one -> one, one -> broker.partition(one).log.start()));
  }

  @Override
  public void save(Offsets offsets) {
    broker.call(
        host,
        () -> {
          checkOwner();
          topics.offsets = offsets.encode();
          topics.tears.attempts.clear();
          topics.tears.savedBy = epoch;
          return offsets;
        });
  }

  @Override
  public void read(Map<Destination, CommitScan> scans) {
    broker.travel(host);
    scans.forEach((destination, scan) -> {
      Partition<OutputPartition.Stored> log = broker.partition(destination).log;
      long from = Math.clamp(scan.from(), log.start(), log.end());
      scan.begin(from);
      for (long offset = from; offset < log.end() && !scan.isDone(offset); offset++) {
        OutputPartition.Stored stored = log.get(offset).orElseThrow();
        if (stored.record() == null) {
          scan.marker(offset, 0, !stored.aborted());
        } else {
          scan.record(offset, 0);
        }
      }
    });
    broker.travel(host);
  }

  @Override
  public Map<Destination, Written> firstWrites(Map<Destination, Offsets.Next> unsaved) {
    return FirstWrites.ahead(
        scans -> scans.forEach((one, scan) -> broker.partition(one).show(scan)),
        new Manifest.Producer(0, topics.tears.savedBy),
        Set.of(),
        unsaved);
  }

  @Override
  public long journalEnd() {
    return broker.call(host, topics.journal::end);
  }
}

package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Lease;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Scan;
import dev.tidemark.merge.delivery.Takeover;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** One epoch of a shard's transactional id, and its requests to the partitions of output. */
final class SimulatedProducer implements Takeover.Partitions {
  private static final int TRIES = 4;

  List<Placement> started = List.of();

  private final Broker broker;
  private final World world;
  private final Host host;
  private final Host wire = new Host("wire");
  private final int shard;
  private final Broker.Topics topics;
  private final OutputPartition.Producer own;
  private final Map<Destination, Integer> batches = new HashMap<>();
  private int epochsLeft;

  /** Tells only the coordinator, as Kafka does. */
  SimulatedProducer(Broker broker, Host host, int shard) {
    this.broker = broker;
    this.host = host;
    this.shard = shard;
    world = broker.world;
    topics = broker.shards.get(shard);
    own =
        broker.call(
            host,
            () -> {
              if (world.now() - topics.committedAt > Broker.MEMORY_MILLIS && topics.owner > 0) {
                world.count("producer id expired");
                topics.nextOwnerGetsNewId = true;
              }
              var last = new OutputPartition.Producer(topics.producerId, topics.owner);
              topics.output.values().forEach(partition -> partition.abort(last));
              topics.committedAt = world.now();
              topics.producerId += topics.nextOwnerGetsNewId ? 1 : 0;
              topics.inLastEpochs &= !topics.nextOwnerGetsNewId;
              topics.nextOwnerGetsNewId = false;
              epochsLeft = topics.inLastEpochs ? 0 : Short.MAX_VALUE;
              return new OutputPartition.Producer(topics.producerId, ++topics.owner);
            });
  }

  boolean isOwner() {
    return topics.owner == own.epoch();
  }

  void checkOwner() {
    if (!isOwner()) {
      world.count("fenced");
      throw new Broker.Unreachable("fenced");
    }
  }

  /**
   * A request is under way whatever becomes of its sender. It may arrive long after it was sent
   * again, and its answer may be lost.
   */
  Offsets.Next write(Destination destination, List<Oracle.Sent> records, Lease lease) {
    OutputPartition partition = broker.partition(destination);
    int number = batches.merge(destination, 1, Integer::sum) - 1;
    Lease.Replica first = null;
    for (int attempt = 0; attempt < TRIES; attempt++) {
      ambush(0);
      Lease.Replica to = partition.replica();
      first = first == null ? to : first;
      lease.requireResendable(destination, first, to, partition.log::start);
      partition.underWay++;
      lease.require(Map.of(destination, to), () -> broker.call(host, this::isOwner));
      ambush(1);
      lease.requireUnexpired();
      long connectedAt = world.now();
      ambush(2);
      Offsets.Next[] answer = {null};
      long latency = world.latency();
      boolean reachable =
          broker.reachable(host) && world.now() + latency < connectedAt + Broker.LEASE_MILLIS;
      if (reachable) {
        world.spawn(
            wire,
            () -> {
              world.sleep(latency);
              partition.underWay--;
              broker.oracle.kept.storedWithoutReport(records);
              partition
                  .appendPlain(to, own, number, records)
                  .ifPresent(end -> answer[0] = new Offsets.Next(partition.topicId, end));
            });
      }
      world.sleep(reachable ? Math.min(latency, 300) + 1 : 300);
      if (world.stormy && broker.oracle.excuses.anyLoss() && world.chance(0.01)) {
        // A deletion at a random time would hardly ever meet a lost acknowledgement.
        partition.emptyAndMove();
        broker.oracle.excuses.lose(shard, Excuses.Lost.OUTPUT);
      } else if (answer[0] != null && !(world.stormy && world.chance(10 * world.failureRate))) {
        return answer[0];
      }
    }
    throw new Broker.Unreachable("a batch was not acknowledged");
  }

  void tookOver() {
    topics.nextOwnerGetsNewId |= isOwner() && epochsLeft == 0;
  }

  private void ambush(int step) {
    Runnable ambush = host.ambush;
    if (ambush != null && host.ambushStep == step && world.stormy) {
      host.ambush = null;
      ambush.run();
      world.sleep(0);
    }
  }

  void commit(Destination destination, List<Oracle.Sent> records) {
    broker.partition(destination).commit(own, records);
  }

  @Override
  public long producerId() {
    return own.id();
  }

  @Override
  public int producerEpoch() {
    return own.epoch();
  }

  @Override
  public int epochsLeft() {
    return epochsLeft;
  }

  @Override
  public Set<Destination> destinations() {
    Set<Destination> all = new TreeSet<>();
    started.forEach(table -> all.add(broker.destination(table.table(), false, shard)));
    all.add(early());
    return all;
  }

  @Override
  public Destination early() {
    return broker.destination(null, true, shard);
  }

  @Override
  public Map<Destination, Integer> topicIds(Set<Destination> destinations) {
    Map<Destination, Integer> ids = new TreeMap<>();
    broker.travel(host);
    destinations.forEach(one -> ids.put(one, broker.partition(one).topicId));
    return ids;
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
            one, new Offsets.Next(broker.partition(one).topicId, broker.partition(one).log.end())));
    return ends;
  }

  @Override
  public Set<Destination> commitOver(Set<Destination> destinations, Offsets offsets) {
    return broker.call(
        host,
        () -> {
          checkOwner();
          topics.committedAt = world.now();
          topics.offsets = offsets == null ? topics.offsets : offsets.encode();
          for (Destination destination : destinations) {
            if (world.stormy && world.chance(broker.markerLossRate)) {
              world.count("marker lost");
            } else {
              commit(destination, List.of());
            }
          }
          return Set.copyOf(destinations);
        });
  }

  @Override
  public void read(Map<Destination, ? extends Scan> scans) {
    broker.travel(host);
    scans.forEach((destination, scan) -> {
      Partition<OutputPartition.Stored> log = broker.partition(destination).log;
      long from = Math.clamp(scan.from(), log.start(), log.end());
      scan.begin(from);
      for (long offset = from; offset < log.end() && !scan.isDone(offset, log.end()); offset++) {
        OutputPartition.Stored stored = log.get(offset).orElseThrow();
        Oracle.Sent sent = stored.record();
        if (sent == null) {
          scan.marker(offset, stored.producer().id(), stored.producer().epoch(), !stored.aborted());
        } else if (scan.wants(stored.producer().id(), stored.transactional())) {
          scan.record(
              offset,
              stored.producer().id(),
              sent.id().table().toString(),
              sent.row().seq(),
              sent.row().pos(),
              0);
        } else {
          scan.skip(offset, offset);
        }
      }
    });
    broker.travel(host);
  }

  @Override
  public long journalEnd() {
    return broker.call(host, topics.journal::end);
  }

  @Override
  public void pause(long millis) {
    world.count("lease waited out");
    world.sleep(millis);
  }
}

package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.merge.delivery.Attempt.Markers;
import dev.tidemark.merge.delivery.BatchScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Finisher;
import dev.tidemark.merge.delivery.HoleException;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Written;
import dev.tidemark.merge.shard.PartialStates;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Ends one owner's transactions, which a fault can tear, and finishes an earlier owner's. */
final class SimulatedCommitter implements Finisher.Log {
  private static final Destination CHECKPOINTS = new Destination("checkpoints", 0);
  private static final Destination PROGRESS = new Destination("progress", 0);

  private final Broker broker;
  private final Host host;
  private final Broker.Topics topics;
  private final Tears tears;
  private final SimulatedProducer producer;
  private final SimulatedOutlet outlet;
  private Tears.Report copiedReport;

  SimulatedCommitter(
      Broker broker, Host host, int shard, SimulatedProducer producer, SimulatedOutlet outlet) {
    this.broker = broker;
    this.host = host;
    this.producer = producer;
    this.outlet = outlet;
    topics = broker.shards.get(shard);
    tears = topics.tears;
  }

  void finish() {
    Finisher.run(this, broker.call(host, () -> List.copyOf(tears.attempts)));
  }

  /** Call within a request to the broker. The state and the report may be null. */
  Void end(Offsets offsets, Slice place, Slice state, Tears.Report report, boolean finishes) {
    outlet.requireWhole(offsets);
    SortedMap<Destination, Manifest.Part> parts = outlet.parts();
    if (report != null) {
      int offset = tears.reports.size();
      parts.put(PROGRESS, new Manifest.Part(offset, offset, 1, offset));
    }
    Set<Destination> aborted = drawAborted(parts.keySet(), offsets, finishes);
    boolean counts = aborted.size() <= parts.size();
    for (Tears.Part part : tears.lost) {
      if (counts && part.isAborted() && !(finishes && parts.containsKey(part.in()))) {
        broker.partition(part.in()).lose(part.records());
      }
    }
    List<Tears.Part> ended = outlet.end(offsets, aborted);

    var manifest = new Manifest(new Manifest.Producer(0, producer.epoch), finishes, parts);
    boolean isSaved = !aborted.contains(CHECKPOINTS);
    new Attempt(
            Manifest.decode(Slice.of(manifest.encode())),
            offsets,
            place,
            state,
            aborted.isEmpty() ? Markers.COMMIT : isSaved ? Markers.BOTH : Markers.ABORT)
        .addTo(tears.attempts);
    if (isSaved) {
      topics.place = place.toArray();
      topics.offsets = offsets.withIntents(aborted.isEmpty() ? Set.of() : parts.keySet()).encode();
      tears.savedBy = producer.epoch;
      if (state != null && PartialStates.isPartial(state)) {
        broker.world.count("partial state saved");
        topics.state =
            topics.state == null
                ? null
                : PartialStates.join(Slice.of(topics.wholeState), state)
                    .map(Slice::toArray)
                    .orElse(null);
      } else if (state != null) {
        topics.state = state.toArray();
        topics.wholeState = topics.state;
      }
    }
    if (report != null) {
      tears.reports.add(
          new Tears.Reported(
              report, producer.epoch, !aborted.contains(PROGRESS), !aborted.isEmpty()));
      if (!aborted.contains(PROGRESS)) {
        report.show().run();
      }
    }

    if (counts) {
      tears.parts.clear();
      tears.parts.addAll(aborted.isEmpty() ? List.of() : ended);
      // The aborted partitions are those of the broker that has restarted.
      ended.stream()
          .filter(Tears.Part::isAborted)
          .forEach(one -> broker.partition(one.in()).elections++);
      tears.committed(report, finishes, aborted.isEmpty());
      aborted.forEach(one -> broker.world.count("torn " + (finishes ? "again" : kindOf(one))));
    }
    if (!aborted.isEmpty()) {
      throw new Broker.Unreachable("the coordinator was killed");
    }
    return null;
  }

  private static String kindOf(Destination one) {
    return one.topic().contains(".") ? "tables" : one.topic();
  }

  private Set<Destination> drawAborted(Set<Destination> parts, Offsets offsets, boolean finishes) {
    Set<Destination> aborted = new TreeSet<>();
    if (tears.due > 0
        && broker.world.stormy
        && parts.stream().allMatch(one -> outlet.isSound(one, offsets))
        // Most commits have only a report.
        && (finishes || parts.size() > 1 || broker.world.chance(0.1))) {
      tears.due--;
      aborted.addAll(parts);
      aborted.add(CHECKPOINTS);
      aborted.removeIf(_ -> broker.world.chance(0.5));
    }
    return aborted;
  }

  @Override
  public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
    Set<Destination> output = new TreeSet<>(destinations);
    output.remove(PROGRESS);
    Map<Destination, Offsets.Next> ends = producer.ends(output);
    if (destinations.contains(PROGRESS)) {
      ends.put(PROGRESS, new Offsets.Next(1, tears.reports.size()));
    }
    return ends;
  }

  @Override
  public void find(Map<Destination, ? extends BatchScan> scans) {
    broker.travel(host);
    scans.forEach((one, scan) -> {
      if (one.equals(PROGRESS)) {
        for (int offset = (int) scan.from(); !scan.isDone(offset); offset++) {
          Tears.Reported stored = tears.reports.get(offset);
          scan.batch(new Manifest.Producer(0, stored.producer()), 1, offset);
          scan.marker(offset, 0, stored.isCommitted());
          if (stored.isCommitted() && stored.isTorn()) {
            scan.marker(offset, 0, false);
          }
        }
        return;
      }
      broker.partition(one).show(scan);
    });
  }

  @Override
  public void requireReadable(Set<Destination> destinations) {
    if (destinations.stream().anyMatch(broker.refusals::denies)) {
      broker.world.count("torn and denied");
      throw new Broker.Unreachable("a part of a torn commit is denied");
    }
  }

  @Override
  public Destination parked() {
    return outlet.parked();
  }

  @Override
  public Written copy(Destination in, Manifest.Producer of, Manifest.Part part, long end) {
    broker.travel(host);
    producer.checkOwner();
    if (in.equals(PROGRESS)) {
      copiedReport = tears.reports.get((int) part.from()).report();
      return new Written(1, end, end + 1);
    }
    if (!broker.refusals.takesAll(in)) {
      throw new Broker.Unreachable("the topic refuses the copies");
    }
    return outlet.store(
        in,
        LongStream.range(part.from(), part.from() + part.records())
            .mapToObj(broker.partition(in).log::get)
            .map(stored -> stored.orElseThrow(() -> new HoleException(in)).record())
            .toList());
  }

  @Override
  public void commit(Offsets offsets, Attempt torn) {
    broker.call(host, () -> end(offsets, torn.place(), torn.state(), copiedReport, true));
  }
}

package dev.tidemark.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds up the progress topic, whose partitions may begin, or go on after a trim, with partial
 * reports.
 */
final class Progress {
  private final Selection selection;
  private final Roots roots;
  private final List<Shard> shards = new ArrayList<>();
  private int unnamedEpoch = 1;

  /** A topic that a broker made on demand can have more partitions than there are shards. */
  private int shardCount;

  /** That of the report which gave the count. Within it, the count only rises. */
  private int countedEpoch = -1;

  private record End(LaneId lane, long epoch) {}

  /** {@code earlier} sums up the lane's other last reports of that epoch, if it has any. */
  private record Ending(Json report, Optional<LaneReport> earlier) {
    LaneReport at(long pos, boolean settled) {
      Json lane = report.objects("lanes").get(0);
      LaneReport last = LaneReport.of(LaneId.of(lane), lane, pos, settled, null);
      return earlier.map(last::with).orElse(last);
    }

    Ending then(Ending next) {
      return new Ending(next.report, Optional.of(at(report.number("pos"), false)));
    }
  }

  private static final class Shard {
    Map<LaneId, LaneReport> laneReports = new HashMap<>();

    /** The last reports of lanes that the pipeline has forgotten, from the schemas topic. */
    final Map<End, Ending> lastReports = new HashMap<>();

    boolean whole;
    int epoch = -1;
    long epochSeenPos;
    long pos;
    long commitMicros;
    long epochSeenMicros;
    long gapPos;
    RollCall rollCall = new RollCall(0, 0, List.of());
    SchemaTally.Claim schemas = SchemaTally.Claim.NONE;
  }

  Progress(int partitions, Selection selection, Roots roots) {
    this.roots = roots;
    this.selection = selection;
    shardCount = partitions;
    addShards();
  }

  int shardCount() {
    return shardCount;
  }

  private void addShards() {
    while (shards.size() < shardCount) {
      shards.add(new Shard());
    }
  }

  void add(int index, byte[] value) {
    Json report = Json.versioned(value, "a progress report");
    Shard shard = shards.get(index);
    boolean full = report.flag("full");
    int epoch = (int) report.number("epoch");
    if (report.has("unnamed_epoch")) {
      unnamedEpoch = Math.max(unnamedEpoch, (int) report.number("unnamed_epoch"));
    }
    if (report.has("shard_count") && epoch >= countedEpoch) {
      shardCount =
          Math.max((int) report.number("shard_count"), epoch == countedEpoch ? shardCount : 0);
      countedEpoch = epoch;
      addShards();
    }
    boolean opensEpoch = epoch != shard.epoch;
    shard.whole = full || (shard.whole && !opensEpoch);
    if (!shard.whole) {
      return;
    }
    shard.pos = report.number("pos");
    shard.commitMicros = report.number("ts");
    shard.gapPos = report.has("gap") ? report.object("gap").number("to") : 0;
    shard.rollCall = RollCall.of(report);
    shard.schemas = SchemaTally.Claim.of(report);
    Map<LaneId, LaneReport> earlier = opensEpoch ? Map.of() : shard.laneReports;
    if (opensEpoch) {
      shard.epoch = epoch;
      shard.epochSeenPos = shard.pos;
      shard.epochSeenMicros = shard.commitMicros;
    }
    if (full) {
      // A retired lane leaves the reports, perhaps before its last one has been fetched.
      shard.laneReports = new HashMap<>(earlier);
      shard.laneReports.values().removeIf(laneReport -> !laneReport.isRetired());
    }
    for (Json lane : report.objects("lanes")) {
      LaneId id = LaneId.of(lane);
      roots.reported(lane);
      if (selection.includes(id.table())) {
        requireEventsInEarly(lane);
        shard.laneReports.put(id, LaneReport.of(id, lane, shard.pos, opensEpoch, earlier.get(id)));
      }
    }
  }

  /** The changes that await a copy are not in early if the table has an events topic. */
  private void requireEventsInEarly(Json lane) {
    if (selection.wantsEvents() && lane.has("events")) {
      throw new SubscriptionException(
          "%s has its events in the topic %s; read that with any Kafka consumer, and leave the table out of this subscription"
              .formatted(lane.text("table"), lane.object("events").text("topic")));
    }
  }

  /** Takes the record with which a dropped table's lane ends. */
  void ended(Json report) {
    roots.reported(report.objects("lanes").get(0));
    LaneId id = LaneId.of(report.objects("lanes").get(0));
    if (selection.includes(id.table())) {
      shards
          .get((int) report.number("shard"))
          .lastReports
          .merge(
              new End(id, report.number("epoch")),
              new Ending(report, Optional.empty()),
              Ending::then);
    }
  }

  /** A lane whose reports were all missed still has records to deliver. */
  private static void reportEnded(Shard shard) {
    // Of two reports with equal seqs, the one that is merged first gives the state.
    List<Ending> newestFirst = new ArrayList<>(shard.lastReports.values());
    newestFirst.sort(Comparator.comparingLong(ending -> -ending.report.number("epoch")));
    for (Ending ending : newestFirst) {
      Json report = ending.report;
      SourcePosition end = new SourcePosition((int) report.number("epoch"), report.number("pos"));
      if (end.compareTo(new SourcePosition(shard.epoch, shard.pos)) <= 0) {
        boolean settled = end.compareTo(new SourcePosition(shard.epoch, shard.epochSeenPos)) <= 0;
        long pos = settled ? shard.epochSeenPos : end.pos();
        LaneReport last = ending.at(pos, settled);
        // A gap of a former history may end above all of this one's, and so would hide them.
        long own = settled ? Math.min(last.gapPos(), pos) : last.gapPos();
        // The table may have come back in a later gap, when it had no lane to say so.
        boolean missed = end.compareTo(new SourcePosition(shard.epoch, shard.gapPos)) < 0;
        last = last.withGap(missed ? Math.max(own, shard.gapPos) : own);
        shard.laneReports.merge(last.id(), last, LaneReport::with);
      }
    }
  }

  /** Reports were missed. What was known stays true of its own position. */
  void trimmed(int index) {
    shards.get(index).whole = false;
  }

  /** Partial reports may have been added to others that they do not follow, so none counts. */
  void distrust() {
    for (Shard shard : shards) {
      shard.whole = false;
      shard.epoch = -1;
    }
  }

  SchemaTally.Claim schemas(int index) {
    return shards.get(index).schemas;
  }

  int epoch(int index) {
    return shards.get(index).epoch;
  }

  boolean isWhole(int index) {
    return shards.get(index).whole;
  }

  /** The latest of each selected lane. */
  List<LaneReport> laneReports() {
    shards.forEach(Progress::reportEnded);
    return shards.stream().flatMap(shard -> shard.laneReports.values().stream()).toList();
  }

  /** The furthest place that any of the selected tables has reached. */
  SourcePosition front() {
    return neededShards(laneReports()).stream()
        .map(shards::get)
        .map(shard -> new SourcePosition(shard.epoch, shard.pos))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** The lanes whose parked records must come before any later event or cut. */
  List<LaneReport> awaitedLanes() {
    return shards.stream()
        .flatMap(shard -> shard.laneReports.values().stream())
        .filter(LaneReport::parked)
        .toList();
  }

  /** The furthest place that all the selected tables have reached, if there is one. */
  Optional<Target> target(Placements placements) {
    if (selection.wantsEvents() && !awaitedLanes().isEmpty()) {
      return Optional.empty();
    }
    List<LaneReport> laneReports = placements.read(laneReports());
    Set<Integer> needed = neededShards(laneReports);
    List<Shard> counted = needed.stream().map(shards::get).toList();
    Shard last = Collections.min(counted, Comparator.comparingLong(shard -> shard.pos));
    // Below a shard's first report, its settled records could not be told from later ones.
    if (counted.stream()
        .anyMatch(shard ->
            shard.epoch < 0 || shard.epoch != last.epoch || shard.epochSeenPos > last.pos)) {
      return Optional.empty();
    }
    OptionalLong gapPos =
        counted.stream().mapToLong(shard -> shard.gapPos).filter(pos -> pos > 0).max();
    long pos = last.pos;
    long micros = last.commitMicros;
    Set<String> unsure = Set.of();
    List<RollCall> calls = counted.stream().map(shard -> shard.rollCall).toList();
    RollCall call = RollCall.of(calls);
    if (needsRollCall(laneReports)) {
      Shard latest =
          Collections.max(counted, Comparator.comparingLong(shard -> shard.epochSeenPos));
      boolean isOld = call.pos() < latest.epochSeenPos;
      pos = isOld ? latest.epochSeenPos : call.pos();
      micros = isOld ? latest.epochSeenMicros : call.commitMicros();
      unsure = isOld ? names(laneReports.stream()) : unsure(calls, laneReports);
    }
    return Optional.of(
        new Target(
            new SourcePosition(last.epoch, pos),
            unnamedEpoch,
            micros,
            needed,
            laneReports,
            unsure,
            call,
            gapPos));
  }

  /**
   * Whether a cut could pass for exact though a table is new, or has taken a dropped one's name.
   */
  private boolean needsRollCall(List<LaneReport> laneReports) {
    return !selection.wantsEvents()
        && (selection.tables().isEmpty() || laneReports.stream().anyMatch(LaneReport::isRetired));
  }

  private Set<String> unsure(List<RollCall> calls, List<LaneReport> laneReports) {
    Set<String> unsure = new HashSet<>();
    calls.forEach(call -> call.absent().stream().filter(selection::includes).forEach(unsure::add));
    if (unsure.isEmpty() && calls.stream().anyMatch(RollCall::mayLackNames)) {
      return names(laneReports.stream().filter(LaneReport::isRetired));
    }
    return unsure;
  }

  private static Set<String> names(Stream<LaneReport> laneReports) {
    return laneReports.map(laneReport -> laneReport.id().table()).collect(Collectors.toSet());
  }

  /** A table that is not placed yet, or has left its lanes, may turn up in any shard. */
  private Set<Integer> neededShards(List<LaneReport> laneReports) {
    int placed = names(laneReports.stream()).size();
    return selection.tables().isEmpty()
            || placed < selection.tables().size()
            || laneReports.stream().anyMatch(LaneReport::isRetired)
        ? IntStream.range(0, shardCount).boxed().collect(Collectors.toSet())
        : laneReports.stream()
            .flatMap(laneReport -> laneReport.shards().stream())
            .collect(Collectors.toSet());
  }
}

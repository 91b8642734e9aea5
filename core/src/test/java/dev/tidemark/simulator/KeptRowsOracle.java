package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Change;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.simulator.Drops.Drop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks {@code on_drop = "keep"}: a drop takes no row back, and nothing but a drop leaves any. A
 * report is judged by the histories that its lane can have seen, and the end by the one that
 * stands.
 */
final class KeptRowsOracle {
  private final World world;
  private final Database database;
  private final Excuses excuses;

  /** The relations that each lane has reported, by the generation that brought them. */
  private final Map<Oracle.LaneId, NavigableMap<Long, Long>> relations = new HashMap<>();

  /** The relations whose rows an operator has had deleted. */
  private final Set<Long> deletedOnRequest = new HashSet<>();

  private final Set<Long> keptOnRequest = new HashSet<>();

  /** The relation with which each lane was last live. */
  private final Map<Oracle.LaneId, Long> liveRelations = new HashMap<>();

  KeptRowsOracle(World world, Database database, Excuses excuses) {
    this.world = world;
    this.database = database;
    this.excuses = excuses;
  }

  /** The answer is for all lanes, and one that has only a debt reports no relation. */
  void deleteOnRequest(List<LaneProgress> lanes) {
    lanes.forEach(lane -> deletedOnRequest.add(relationAt(lane, Long.MAX_VALUE)));
  }

  void keepOnRequest(LaneProgress lane) {
    keptOnRequest.add(lane.relation());
  }

  static boolean asksWhetherRowsStay(LaneProgress lane) {
    return lane.error() != null && lane.error().endsWith("--keep-rows");
  }

  /** Only a lane that has had no start since the loss may. */
  static boolean asksAfterALoss(LaneProgress lane) {
    return asksWhetherRowsStay(lane) && lane.inherited() && lane.error().contains("lost history");
  }

  /**
   * Only a namesake's truncate may follow a drop, or one that finds no row to keep, or the rest of
   * a repair whose scan was stored before it. {@link #checkRetired} judges where that one ends.
   */
  void committed(Oracle.Sent sent, Oracle.Mirror reported, Oracle.Mirror present) {
    OutputRow row = sent.row();
    if (row.origin() != Change.Origin.REPAIR) {
      return;
    }
    keptSince(reported.started, reported, row.pos())
        .filter(drop -> !wasScannedBefore(reported.started, drop.pos()))
        .ifPresent(drop ->
            Oracle.require(
                row.op() == Op.TRUNCATE
                    && (database.takenAt.getOrDefault(sent.id().table(), 0L) > drop.pos()
                        || present.counts.isEmpty()
                        || wasEmptied(sent, present.pos, drop)),
                "kept rows are taken back: %s",
                sent));
  }

  private boolean wasScannedBefore(LaneProgress lane, long droppedPos) {
    return lane.state() == TableState.REPAIRING
        && database.scannedAt.entrySet().stream()
            .filter(scan -> scan.getKey().getFirst().equals(lane.placement().table()))
            // A lane that has deleted its old rows for a scan reports the position of that.
            .filter(scan ->
                scan.getKey().getLast().equals(lane.generation())
                    || (lane.replacing() && scan.getValue() == lane.generation()))
            .anyMatch(scan -> scan.getValue() < droppedPos);
  }

  /** Whether the source deleted all of the lane's rows between there and the drop. */
  private boolean wasEmptied(Oracle.Sent sent, long fromPos, Drop drop) {
    return database.truths(drop.history(), sent.id().table()).entrySet().stream()
        .filter(entry -> fromPos < entry.getKey() && entry.getKey() < drop.pos())
        .map(Map.Entry::getValue)
        .anyMatch(truth ->
            database.laneFunctions.of(sent.id().table(), truth.key()).stream()
                .anyMatch(hasher ->
                    truth.counts().keySet().stream()
                        .noneMatch(row -> hasher.lane(row, sent.lanes()) == sent.id().lane())));
  }

  void reported(LaneProgress earlier, LaneProgress lane, Oracle.Mirror mirror) {
    if (lane.relation() != 0 && relationAt(lane, Long.MAX_VALUE) != lane.relation()) {
      // Positions can fall in a new epoch.
      relationsOf(lane).tailMap(lane.generation()).clear();
      relationsOf(lane).put(lane.generation(), lane.relation());
    }
    if (lane.state() == TableState.LIVE) {
      liveRelations.put(idOf(lane), lane.relation());
    }
    if (lane.state() == TableState.REPAIRING && lane.frozen() == null) {
      world.count(
          database.drops.last(lane.relation()).isPresent() ? "copy after a drop" : "replacement");
    }
    if (keptSince(earlier, mirror, lane.generation()).isPresent()) {
      world.count("kept rows");
      Oracle.require(
          (lane.state() != TableState.REPAIRING && lane.state() != TableState.LIVE)
              || lane.firstSeq() > earlier.seq(),
          "a namesake is repaired against kept rows: %s",
          lane);
    }
  }

  /**
   * The lane has retired with these rows, or has ceased to count them, by {@code pos}. Each must
   * have been in the table since it was last truncated or renamed.
   */
  void left(LaneProgress lane, Oracle.Mirror mirror, long pos, int fromHistory, int toHistory) {
    requireOne(fromHistory, toHistory, lane, history -> faultOfLeft(lane, mirror, pos, history));
  }

  /** One of these histories must explain the rows with which a kept lane has retired. */
  void checkRetired(Oracle.Mirror mirror, int fromHistory, int toHistory) {
    LaneProgress lane = mirror.progress;
    if (lane != null && lane.state() == TableState.RETIRED && lane.keepsOnDrop()) {
      requireOne(
          fromHistory,
          toHistory,
          lane,
          history ->
              faultOfLeft(lane, mirror, lane.generation(), history)
                  .or(() -> faultOfWhole(lane, mirror, history)));
    }
  }

  private static void requireOne(
      int fromHistory, int toHistory, LaneProgress lane, IntFunction<Optional<String>> fault) {
    if (IntStream.range(fromHistory, toHistory).mapToObj(fault).allMatch(Optional::isPresent)) {
      fault
          .apply(toHistory)
          .ifPresent(text -> {
            throw new AssertionError(text + ": " + lane);
          });
    }
  }

  private Optional<String> faultOfLeft(
      LaneProgress lane, Oracle.Mirror mirror, long pos, int history) {
    if (mirror.counts.isEmpty()) {
      return Optional.empty();
    }
    if (!lane.keepsOnDrop()
        || !(relationsOf(lane).values().stream()
                .anyMatch(one -> database.drops.in(history, one).isPresent())
            || keptOnRequest.contains(lane.relation())
            || wipes(lane, history).anyMatch(wipe -> mayBeMissed(wipe, lane, mirror)))) {
      return Optional.of("rows are left that no drop explains");
    }
    for (Database.Wipe wipe : wipes(lane, history).toList()) {
      if (wipe.pos() <= pos
          && relationAt(lane, wipe.pos()) == wipe.relation()
          // A namesake that has started since has never had these rows.
          && (wipe.relation() == lane.relation() || wipe.pos() <= lane.generation())
          && !mayBeMissed(wipe, lane, mirror)) {
        world.count("rows kept since a wipe");
        Set<Slice> stale = new HashSet<>(mirror.counts.keySet());
        database.truths(history, wipe.table()).tailMap(wipe.pos()).values().stream()
            .map(truth -> truth.counts().keySet())
            .forEach(stale::removeAll);
        if (!stale.isEmpty()) {
          return Optional.of("rows have outlasted " + wipe);
        }
      }
    }
    return Optional.empty();
  }

  /** It must equal its table just before the drop, unless it has an error that a fault explains. */
  private Optional<String> faultOfWhole(LaneProgress lane, Oracle.Mirror mirror, int history) {
    Placement table = lane.placement();
    Drop drop = database.drops.in(history, lane.relation()).orElse(null);
    if (drop == null
        || !drop.table().equals(table.table())
        || (deletedOnRequest.contains(lane.relation()) && lane.digest().rows() == 0)
        || (lane.error() != null
            && !(liveRelations.getOrDefault(idOf(lane), 0L) == lane.relation()
                && excuses.wasLiveUntil(drop, table)))) {
      return Optional.empty();
    }
    world.count(history == 0 ? "kept rows whole" : "kept rows whole after a restore");
    Database.Truth truth = database.truth(history, table.table(), drop.pos() - 1);
    for (RowHasher hasher : database.laneFunctions.of(table.table(), truth.key())) {
      Map<Slice, Long> own = new TreeMap<>(truth.counts());
      own.keySet().removeIf(row -> hasher.lane(row, table.lanes()) != lane.lane());
      if (own.equals(mirror.counts)) {
        return Optional.empty();
      }
    }
    return Optional.of("the kept rows are not those of " + drop);
  }

  private Stream<Database.Wipe> wipes(LaneProgress lane, int history) {
    return database.wipes.stream()
        .filter(wipe -> wipe.table().equals(lane.placement().table()))
        .filter(wipe -> database.makerOf(history, wipe.pos()) == Database.historyOf(wipe.micros()));
  }

  private boolean mayBeMissed(Database.Wipe wipe, LaneProgress lane, Oracle.Mirror mirror) {
    return database.unlogged.contains(wipe.pos())
        || (mirror.liveHistory < database.history() && isAnnounced(wipe, lane))
        || excuses.givenUp.covers(wipe.table(), wipe.pos())
        || precedesItsFirstStart(wipe, lane)
        || excuses.hasLostSince(lane.placement().shards().get(lane.lane()), wipe.micros());
  }

  private static boolean isAnnounced(Database.Wipe wipe, LaneProgress lane) {
    return lane.error() != null
        && lane.gap() != null
        && lane.gap()
            .stretches()
            .anyMatch(gap -> gap.from() < wipe.pos() && wipe.pos() <= gap.to());
  }

  /** A blank lane knows no relation until then. It must report both the gap and the doubt. */
  private boolean precedesItsFirstStart(Database.Wipe wipe, LaneProgress lane) {
    return excuses.hasBeenBlank(lane.placement().shards().get(lane.lane()))
        && lane.error() != null
        && lane.relation() == wipe.relation()
        && lane.debut() != null
        && wipe.pos() < lane.debut().pos()
        && lane.gap() != null
        && lane.gap().stretches().anyMatch(gap -> gap.from() == 0 && wipe.pos() <= gap.to());
  }

  private long relationAt(LaneProgress lane, long pos) {
    Map.Entry<Long, Long> entry = relationsOf(lane).lowerEntry(pos);
    return entry == null ? 0 : entry.getValue();
  }

  private NavigableMap<Long, Long> relationsOf(LaneProgress lane) {
    return relations.computeIfAbsent(idOf(lane), _ -> new TreeMap<>());
  }

  private static Oracle.LaneId idOf(LaneProgress lane) {
    return new Oracle.LaneId(lane.placement().table(), lane.lane());
  }

  /**
   * The drop by which the lane's rows must stay at {@code pos}. The deletes for a truncate or a
   * rename may follow it, unless the lane was live between.
   */
  private Optional<Drop> keptSince(LaneProgress lane, Oracle.Mirror mirror, long pos) {
    if (lane == null
        || !lane.keepsOnDrop()
        || lane.digest().rows() == 0
        || deletedOnRequest.contains(lane.relation())
        || database.wipes.stream()
            .filter(wipe -> wipe.table().equals(lane.placement().table()))
            .anyMatch(wipe ->
                wipe.pos() > mirror.livePos
                    || Database.historyOf(wipe.micros()) > mirror.liveHistory)) {
      return Optional.empty();
    }
    return database
        .drops
        .lasting(lane.relation())
        .filter(drop -> drop.history() <= mirror.deliveredHistory && drop.pos() <= pos);
  }
}

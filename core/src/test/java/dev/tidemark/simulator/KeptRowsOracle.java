package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks {@code on_drop = "keep"}: a drop takes no row back, and nothing but a drop leaves any. A
 * restore brings dropped tables back, so the first check ends with it.
 */
final class KeptRowsOracle {
  private final World world;
  private final Database database;
  private final Excuses excuses;

  /** The relations that each lane has reported, by the generation that brought them. */
  private final Map<Oracle.LaneId, NavigableMap<Long, Long>> relations = new HashMap<>();

  /** The relations whose rows an operator has had deleted. */
  private final Set<Long> deletedOnRequest = new HashSet<>();

  KeptRowsOracle(World world, Database database, Excuses excuses) {
    this.world = world;
    this.database = database;
    this.excuses = excuses;
  }

  /** The answer is for all lanes, and one that has only a debt reports no relation. */
  void deleteOnRequest(List<LaneProgress> lanes) {
    lanes.forEach(lane -> deletedOnRequest.add(relationAt(lane, Long.MAX_VALUE)));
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
   * a repair whose scan was stored before it. {@link #wholeAt} judges where that one ends.
   */
  void committed(Oracle.Sent sent, Oracle.Mirror reported, Oracle.Mirror present) {
    OutputRow row = sent.row();
    LaneProgress last = reported.progress;
    if (row.origin() == Change.Origin.REPAIR
        && isKeptAt(last, reported.livePos, row.pos())
        && !wasScannedBeforeItsDrop(last)) {
      long takenPos = database.takenAt.getOrDefault(sent.id().table(), 0L);
      long droppedPos = database.droppedAt.get(last.relation());
      Oracle.require(
          row.op() == Op.TRUNCATE
              && (takenPos > droppedPos
                  || present.counts.isEmpty()
                  || wasEmptied(sent, present.pos, droppedPos)),
          "kept rows are taken back: %s",
          sent);
    }
  }

  private boolean wasScannedBeforeItsDrop(LaneProgress lane) {
    long droppedPos = database.droppedAt.get(lane.relation());
    return lane.state() == TableState.REPAIRING
        && database.scannedAt.entrySet().stream()
            .filter(scan -> scan.getKey().getFirst().equals(lane.placement().table()))
            // A lane that has deleted its old rows for a scan reports the position of that.
            .filter(scan ->
                scan.getKey().getLast().equals(lane.generation())
                    || (lane.replacing() && scan.getValue() == lane.generation()))
            .anyMatch(scan -> scan.getValue() < droppedPos);
  }

  /** Whether the source deleted all of the lane's rows between these positions. */
  private boolean wasEmptied(Oracle.Sent sent, long fromPos, long toPos) {
    return database.histories.getFirst().get(sent.id().table()).entrySet().stream()
        .filter(entry -> fromPos < entry.getKey() && entry.getKey() < toPos)
        .map(Map.Entry::getValue)
        .anyMatch(truth ->
            database.laneFunctions.of(sent.id().table(), truth.key()).stream()
                .anyMatch(hasher ->
                    truth.counts().keySet().stream()
                        .noneMatch(row -> hasher.lane(row, sent.lanes()) == sent.id().lane())));
  }

  void reported(LaneProgress earlier, LaneProgress lane, long livePos) {
    if (lane.relation() != 0 && relationAt(lane, Long.MAX_VALUE) != lane.relation()) {
      relationsOf(lane).put(lane.generation(), lane.relation());
    }
    if (lane.state() == TableState.REPAIRING && lane.frozen() == null) {
      world.count(
          database.droppedAt.containsKey(lane.relation()) ? "copy after a drop" : "replacement");
    }
    if (isKeptAt(earlier, livePos, lane.generation())) {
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
  void left(LaneProgress lane, Collection<Slice> rows, long pos) {
    Oracle.require(
        lane.keepsOnDrop()
            && (database.histories.size() > 1
                || relationsOf(lane).values().stream().anyMatch(database.droppedAt::containsKey)
                || database.wipes.stream().anyMatch(wipe -> mayBeMissed(wipe, lane))),
        "rows are left that no drop explains: %s",
        lane);
    TableName table = lane.placement().table();
    for (Database.Wipe wipe : database.wipes) {
      if (wipe.table().equals(table)
          && wipe.pos() <= pos
          && relationAt(lane, wipe.pos()) == wipe.relation()
          // A namesake that has started since has never had these rows.
          && (wipe.relation() == lane.relation() || wipe.pos() <= lane.generation())
          && !mayBeMissed(wipe, lane)) {
        world.count("rows kept since a wipe");
        Set<Slice> stale = new HashSet<>(rows);
        database.histories.getFirst().get(table).tailMap(wipe.pos()).values().stream()
            .map(truth -> truth.counts().keySet())
            .forEach(stale::removeAll);
        Oracle.require(stale.isEmpty(), "rows have outlasted %s: %s", wipe, lane);
      }
    }
  }

  /** A kept lane that retires with no error must equal its table just before the drop. */
  OptionalLong wholeAt(LaneProgress lane) {
    if (lane.state() != TableState.RETIRED
        || !lane.keepsOnDrop()
        || lane.error() != null
        || (deletedOnRequest.contains(lane.relation()) && lane.digest().rows() == 0)
        || !lane.placement().table().equals(database.droppedAs.get(lane.relation()))
        || database.histories.size() > 1
        || excuses.hasEverLost(lane.placement().shards().get(lane.lane()))) {
      return OptionalLong.empty();
    }
    world.count("kept rows whole");
    return OptionalLong.of(database.droppedAt.get(lane.relation()) - 1);
  }

  private boolean mayBeMissed(Database.Wipe wipe, LaneProgress lane) {
    return wipe.table().equals(lane.placement().table())
        && (database.histories.size() > 1
            || database.unlogged.contains(wipe.pos())
            || excuses.givenUp.covers(wipe.table(), wipe.pos())
            || precedesItsFirstStart(wipe, lane)
            || excuses.hasLostSince(lane.placement().shards().get(lane.lane()), wipe.micros()));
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
    return relations.computeIfAbsent(
        new Oracle.LaneId(lane.placement().table(), lane.lane()), _ -> new TreeMap<>());
  }

  /**
   * The deletes for a truncate or a rename may follow the drop, unless the lane was live between.
   */
  private boolean isKeptAt(LaneProgress lane, long livePos, long pos) {
    return lane != null
        && lane.keepsOnDrop()
        && lane.digest().rows() != 0
        && !deletedOnRequest.contains(lane.relation())
        && database.histories.size() == 1
        && database.droppedAt.getOrDefault(lane.relation(), Long.MAX_VALUE) <= pos
        && database.wipes.stream()
            .noneMatch(
                wipe -> wipe.table().equals(lane.placement().table()) && wipe.pos() > livePos);
  }
}

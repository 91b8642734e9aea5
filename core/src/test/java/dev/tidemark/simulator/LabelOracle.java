package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change.Origin;
import dev.tidemark.output.Op;
import dev.tidemark.simulator.Departures.Departure;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Checks what the records that empty a lane say of its rows. They are {@code dropped} only if those
 * were just the table's rows as it went, and they must be if nothing had disturbed the lane.
 */
final class LabelOracle {
  private record PlacedLane(Placement.Id placement, int index) {}

  /** A report at {@code pos} has had the lane live with this relation. */
  private record Live(long relation, long pos) {}

  private final World world;
  private final Database database;
  private final Predicate<TableName> isDisturbed;
  private final Map<PlacedLane, LaneProgress> latest = new HashMap<>();
  private final Map<PlacedLane, Live> live = new HashMap<>();

  /**
   * @param isDisturbed whether a loss or a fresh copy has ever met the table
   */
  LabelOracle(World world, Database database, Predicate<TableName> isDisturbed) {
    this.world = world;
    this.database = database;
    this.isDisturbed = isDisturbed;
  }

  void reported(ShardProgress report) {
    report.lanes().forEach(lane -> latest.put(keyOf(lane.placement(), lane.lane()), lane));
    latest.forEach((key, lane) -> {
      if (lane.state() == TableState.LIVE
          && lane.placement().shards().get(lane.lane()) == report.shard()) {
        live.put(key, new Live(lane.relation(), report.pos()));
      }
    });
  }

  /**
   * @param previous the lane's record before this one; null if there is none
   * @param isContent whether the lane's records up to there stand for just these rows
   */
  void committed(Oracle.Sent sent, Oracle.Sent previous, Predicate<Map<Slice, Long>> isContent) {
    Origin origin = sent.row().origin();
    require(
        origin != Origin.REPAIR || sent.row().op() != Op.TRUNCATE,
        "a truncate does not say why: %s",
        sent);
    require(!isEmptying(origin) || sent.row().after() == null, "it adds a row: %s", sent);
    if (origin == Origin.DROPPED && !continuesDropped(previous)) {
      require(
          database
              .departures
              .from(sent.id().table())
              .filter(one -> database.restoredMicros >= 0 || liesBetween(previous, one, sent))
              .anyMatch(one -> hadContent(one, sent, isContent)),
          "it says dropped, but those were not the table's rows: %s",
          sent);
    }
    require(
        origin != Origin.INCOMPLETE
            || isDisturbed.test(sent.id().table())
            || database.hasLostATable(sent.id().table()),
        "it says incomplete, but no table has gone: %s",
        sent);
  }

  /** For a record of a lane that holds rows, and does not ignore drops. */
  void requireDroppedIfLive(Oracle.Sent sent, Oracle.Sent previous) {
    if (liveEnd(sent).filter(end -> !isAfter(previous, end) && isAfter(sent, end)).isPresent()) {
      world.count("dropped while live");
      require(
          sent.row().origin() == Origin.DROPPED,
          "it does not say dropped, though its table went while it was live: %s",
          sent);
    }
  }

  /**
   * For a record under {@code on_drop = "ignore"}.
   *
   * @param taken the record that brought the row which this one takes away; null if none did
   */
  void requireIgnored(Oracle.Sent sent, Oracle.Sent taken) {
    Origin origin = sent.row().origin();
    require(
        origin != Origin.DROPPED && origin != Origin.INCOMPLETE, "a drop is not ignored: %s", sent);
    require(
        origin == null
            || sent.row().after() != null
            || taken == null
            || liveEnd(taken).filter(end -> isAfter(sent, end)).isEmpty(),
        "it takes a row that an ignored drop was to leave: %s",
        sent);
  }

  /** The drop or detach that has found this record's lane live and undisturbed. */
  private Optional<Departure> liveEnd(Oracle.Sent sent) {
    Live was = live.get(keyOf(sent.placement(), sent.id().lane()));
    if (was == null || isDisturbed.test(sent.id().table())) {
      return Optional.empty();
    }
    return database
        .departures
        .of(was.relation())
        .filter(one -> one.quietPos() <= was.pos() && was.pos() < one.pos())
        .filter(one -> !database.departures.isUndone(one))
        .findFirst();
  }

  static boolean isEmptying(Origin origin) {
    return origin == Origin.DROPPED || origin == Origin.INCOMPLETE || origin == Origin.RECOPY;
  }

  private static boolean isAfter(Oracle.Sent sent, Departure departure) {
    long pos = sent.row().pos();
    return pos > departure.pos() || (pos == departure.pos() && isEmptying(sent.row().origin()));
  }

  private static boolean continuesDropped(Oracle.Sent previous) {
    return previous != null
        && previous.row().origin() == Origin.DROPPED
        && previous.row().op() == Op.DELETE;
  }

  private static boolean liesBetween(Oracle.Sent previous, Departure one, Oracle.Sent sent) {
    return (previous == null || previous.row().pos() <= one.pos()) && one.pos() <= sent.row().pos();
  }

  private boolean hadContent(
      Departure departure, Oracle.Sent sent, Predicate<Map<Slice, Long>> isContent) {
    return database.laneFunctions.of(departure.table(), departure.rows().key()).stream()
        .anyMatch(hasher -> {
          Map<Slice, Long> own = new TreeMap<>(departure.rows().counts());
          own.keySet().removeIf(row -> hasher.lane(row, sent.lanes()) != sent.id().lane());
          return isContent.test(own);
        });
  }

  private static PlacedLane keyOf(Placement placement, int index) {
    return new PlacedLane(placement.id(), index);
  }
}

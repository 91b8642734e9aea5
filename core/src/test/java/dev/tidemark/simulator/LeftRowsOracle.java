package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Says which rows {@code on_drop = "keep"} leaves in the topics of {@link PartitionTrees}: those
 * that a table had at its drop or detach, unless it has been live in that topic again.
 */
final class LeftRowsOracle {
  /** A row that a sink has, by the record that brought it. */
  record Held(long relation, Oracle.Sent sent) {
    Slice row() {
      return sent.row().after();
    }

    private Place place() {
      return Place.of(relation, sent.placement(), sent.id().lane());
    }
  }

  /** Only in a family do the rows of several names end in one table. */
  private record Place(long relation, String topic, int partition, TableName name) {
    static Place of(long relation, Placement table, int lane) {
      return new Place(
          relation, table.topic(), table.partition(lane), table.family() ? null : table.table());
    }
  }

  private record Departure(long pos, boolean dropped, Set<Slice> rows) {}

  private static final class Life {
    final List<Departure> departures = new ArrayList<>();

    /** The position of the latest DDL after which its rows may be taken back. */
    long upsetAt;

    final Set<TableName> names = new HashSet<>();
    final Map<Slice, Long> removedAt = new HashMap<>();
    final Set<Slice> truncated = new HashSet<>();

    /** Whether its root has been renamed, which no lane hears of at that position. */
    boolean mayMove;

    boolean isCatchAll;
  }

  private final World world;
  private final Map<Long, Life> lives = new HashMap<>();
  private final Map<Place, Long> liveAt = new HashMap<>();

  /** The placements that have said that their rows may be out of date. */
  private final Set<Placement.Id> doubted = new HashSet<>();

  /** Where each last asked. The operator may have the rows stay, whatever has happened. */
  private final Map<Placement.Id, Long> askedAt = new HashMap<>();

  /** The same by name and topic, for the question whether a table is back after a lost history. */
  private final Map<List<Object>, Long> askedOnReturnAt = new HashMap<>();

  private final Map<TableName, Long> namedAt = new HashMap<>();

  /** The rows that were to stay, and have been removed and not put back. */
  private final Map<List<Object>, Held> taken = new HashMap<>();

  /** The same for tables to which no DDL has happened, and which inherit no keys. */
  private final Map<List<Object>, Held> takenFromQuiet = new HashMap<>();

  /** The question about these may come later. */
  private final List<Held> doubled = new ArrayList<>();

  LeftRowsOracle(World world) {
    this.world = world;
  }

  void departed(long relation, long pos, boolean dropped, Set<Slice> rows) {
    life(relation).departures.add(new Departure(pos, dropped, rows));
  }

  void upset(long relation, long pos) {
    life(relation).upsetAt = pos;
  }

  void catchesAll(long relation) {
    life(relation).isCatchAll = true;
  }

  void rootRenamed(long relation) {
    life(relation).mayMove = true;
  }

  void named(long relation, TableName name, long pos) {
    life(relation).names.add(name);
    namedAt.put(name, pos);
  }

  void deleted(long relation, long pos, Slice row) {
    life(relation).removedAt.put(row, pos);
  }

  void truncated(long relation, long pos, Slice row) {
    deleted(relation, pos, row);
    life(relation).truncated.add(row);
  }

  void inserted(long relation, Slice row) {
    life(relation).removedAt.remove(row);
  }

  void reported(long pos, LaneProgress lane) {
    if (lane.state() == TableState.LIVE) {
      liveAt.put(Place.of(lane.relation(), lane.placement(), lane.lane()), pos);
    } else if (FamilyOracle.asksAboutKeptRows(lane)) {
      askedAt.put(lane.placement().id(), pos);
      if (lane.error().contains("if the table is back")) {
        askedOnReturnAt.put(List.of(lane.placement().table(), lane.placement().topic()), pos);
      }
    } else if (lane.error() != null
        && (lane.state() == TableState.RETIRED
            || lane.error().contains("went while it was not live"))) {
      doubted.add(lane.placement().id());
    }
  }

  void added(Held held) {
    taken.remove(List.of(held.place(), held.row()));
    takenFromQuiet.remove(List.of(held.place(), held.row()));
  }

  /** A record with no old row has brought the key of this one. */
  void overwritten(Held held, long relation) {
    if (relation == held.relation()) {
      doubled.add(held);
    }
  }

  /** A record of this relation that no source transaction made has removed the row. */
  void takenBack(Held held, long relation, OutputRow by) {
    Life life = life(held.relation());
    Long live = liveAt.get(held.place());
    long pos = by.pos();
    long upsetAt = life.upsetAt;
    if (upsetAt == 0
        && !life.mayMove
        && !life.isCatchAll
        && life.departures.isEmpty()
        && !life.removedAt.containsKey(held.row())) {
      takenFromQuiet.put(List.of(held.place(), held.row()), held);
    }
    boolean byANamesake =
        by.op() == Op.TRUNCATE && namedAt.get(held.sent().id().table()) >= held.sent().row().pos();
    if (live != null
        && !byANamesake
        && !life.mayMove
        && (relation == held.relation() || relation == 0)
        && upsetAt < held.sent().row().pos()
        && life.departures.stream()
            .anyMatch(one -> upsetAt < one.pos() && one.pos() <= pos && leaves(one, held, live))) {
      taken.put(List.of(held.place(), held.row()), held);
    }
  }

  /** In the end a sink has this row, and no table of its topic does. */
  void left(Held held, boolean isLogWhole) {
    Life life = life(held.relation());
    require(
        !isLogWhole
            || !life.truncated.contains(held.row())
            || life.departures.stream().anyMatch(one -> one.rows().contains(held.row())),
        "a sink keeps a row that was truncated: %s",
        held);
    long live = liveAt.getOrDefault(held.place(), 0L);
    world.count("row left in a family");
    require(
        life.departures.stream().anyMatch(one -> leaves(one, held, live))
            || staysOnRequest(held)
            || (isDoubted(held) && life.removedAt.getOrDefault(held.row(), Long.MAX_VALUE) > live),
        "a sink keeps a row that no drop or detach has left: %s",
        held);
  }

  /** A second lost history can take the stored copy that the first called for. */
  void settled(boolean hasLostTwice) {
    doubled.forEach(held -> require(staysOnRequest(held), "a row counts twice: %s", held));
    for (Held held : taken.values()) {
      require(
          hasLostTwice && isDoubted(held), "a row is gone that its table was to leave: %s", held);
    }
  }

  /** A topic that the config gives up stays as it is, whatever {@code on_drop} says. */
  void checkGivenUp(Predicate<String> isGivenUp) {
    for (Held held : takenFromQuiet.values()) {
      require(!isGivenUp.test(held.place().topic()), "a topic that was given up has lost %s", held);
    }
  }

  private boolean staysOnRequest(Held held) {
    Placement table = held.sent().placement();
    long pos = held.sent().row().pos();
    return askedAt.getOrDefault(table.id(), 0L) >= pos
        || life(held.relation()).names.stream()
            .anyMatch(
                name -> askedOnReturnAt.getOrDefault(List.of(name, table.topic()), 0L) >= pos);
  }

  private boolean isDoubted(Held held) {
    return doubted.contains(held.sent().placement().id());
  }

  /** A lane stays live for a moment after a drop that the log does not show. */
  private static boolean leaves(Departure departure, Held held, long livePos) {
    return (departure.dropped() || departure.pos() > livePos)
        && departure.rows().contains(held.row());
  }

  private Life life(long relation) {
    return lives.computeIfAbsent(relation, _ -> new Life());
  }
}

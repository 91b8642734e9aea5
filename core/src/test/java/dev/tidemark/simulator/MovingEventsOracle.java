package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.EventsGap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads each events topic alone, as its consumers do. One that has a change of a table must have
 * all the earlier ones under that name, or else a gap record, whichever other topic has them.
 */
final class MovingEventsOracle {
  private record Reader(TableName table, String topic) {}

  private record Told(TableName table, long pos, Database.Half half) {}

  /** What it has read: the number of halves at each position, and the gap records. */
  private record Read(NavigableMap<Long, Integer> halves, List<Gap> gaps) {}

  /** Stands for the topic of an event that a sink's filter takes. */
  private static final String FILTERED = "filtered";

  private final Edges edges;
  private final Map<Reader, Read> readers = new LinkedHashMap<>();

  /** By name and position, where a mark has sent its events, or a record has gone. */
  private final Map<TableName, NavigableMap<Long, Set<Destination>>> destinations = new HashMap<>();

  private final Map<Placement.Id, Set<Destination>> byPlacement = new HashMap<>();

  /** By name, the placement that the mark of a move has begun at each position. */
  private final Map<TableName, Map<Long, Placement.Id>> moves = new HashMap<>();

  private final Map<Told, Set<String>> topicsOfHalves = new HashMap<>();

  MovingEventsOracle(Edges edges) {
    this.edges = edges;
  }

  /** For a record of an events topic. */
  void committed(Oracle.Sent sent) {
    Read read =
        readers.computeIfAbsent(
            new Reader(sent.id().table(), sent.placement().topic()),
            _ -> new Read(new TreeMap<>(), new ArrayList<>()));
    note(sent.placement(), sent.row().pos());
    EventsGap gap = sent.event().gap();
    if (gap != null) {
      read.gaps.add(new Gap(gap.from(), gap.to()));
    } else {
      for (Database.Half half : Database.Half.of(sent.row().before(), sent.row().after())) {
        read.halves.merge(sent.row().pos(), 1, Integer::sum);
        topicsOfHalves
            .computeIfAbsent(
                new Told(sent.id().table(), sent.row().pos(), half), _ -> new HashSet<>())
            .add(sent.row().origin() == null ? sent.placement().topic() : FILTERED);
      }
    }
  }

  /** For each capture that a mark brings. */
  void told(Capture table, long pos) {
    if (table.events() != null) {
      note(table.events().capture(table).placement(), pos);
    }
  }

  void moved(Placement to, long pos) {
    moves.computeIfAbsent(to.table(), _ -> new HashMap<>()).put(pos, to.id());
  }

  private void note(Placement events, long pos) {
    Destination to = new Destination(events.topic(), events.partition(0));
    byPlacement.computeIfAbsent(events.id(), _ -> new HashSet<>()).add(to);
    destinations
        .computeIfAbsent(events.table(), _ -> new TreeMap<>())
        .computeIfAbsent(pos, _ -> new HashSet<>())
        .add(to);
  }

  /** Whether it is a gap record that says no more than one which its topic has had. */
  boolean isCovered(Oracle.Sent sent) {
    Read read = readers.get(new Reader(sent.id().table(), sent.placement().topic()));
    return sent.isGap()
        && read != null
        && read.gaps.stream()
            .anyMatch(gap -> gap.from() == 0 && gap.to() >= sent.event().gap().to());
  }

  /**
   * Whether it is a gap from 0 that ends just where the name's events go to another partition. A
   * move goes by a report of the former lane, which may name any partition that this has had.
   */
  boolean beginsAnotherTopic(TableName table, Gap gap) {
    NavigableMap<Long, Set<Destination>> own = destinations.getOrDefault(table, new TreeMap<>());
    Set<Destination> there = own.get(gap.to());
    if (gap.from() != 0 || there == null) {
      return false;
    }
    Map.Entry<Long, Set<Destination>> before = own.lowerEntry(gap.to());
    Placement.Id next = moves.getOrDefault(table, Map.of()).get(gap.to());
    Set<Destination> former =
        next == null
            ? Set.of()
            : byPlacement.getOrDefault(new Placement.Id(table, next.version() - 1), Set.of());
    return there.size() > 1
        || (before != null && !before.getValue().equals(there))
        || !there.containsAll(former);
  }

  /** Checks the commits above {@code fromPos}, but for those that had no lane to tell of them. */
  void check(Database database, long fromPos, BiPredicate<TableName, Long> hadNoLane) {
    readers.forEach((reader, read) ->
        database
            .writes(0, reader.table)
            .tailMap(fromPos, false)
            .forEach((pos, write) -> {
              Long next = read.halves.higherKey(pos);
              require(
                  next == null
                      || hasAnArrival(reader.table, pos, next)
                      || read.halves.getOrDefault(pos, 0) == write.halves().size()
                      || hasAGap(reader, pos)
                      || hadNoLane.test(reader.table, pos),
                  "%s lacks a change at %d, and has only the gaps %s",
                  reader,
                  pos,
                  read.gaps);
            }));
  }

  /**
   * A change to a partition that is an event at all must be in its root's topic. If {@code
   * mayAwaitMoves}, a gap record there can stand for it.
   *
   * @param topicsOf gives each name that a root's topic may have
   */
  void checkRoots(
      long fromPos, Function<TableName, Stream<String>> topicsOf, boolean mayAwaitMoves) {
    edges
        .inRoots
        .tailMap(fromPos, false)
        .forEach((pos, changes) -> {
          for (Edges.InRoot change : changes) {
            Set<String> topics =
                topicsOfHalves.getOrDefault(new Told(change.table(), pos, change.half()), Set.of());
            require(
                topics.isEmpty()
                    || topicsOf
                        .apply(change.root())
                        .anyMatch(one ->
                            topics.contains(one)
                                || (mayAwaitMoves
                                    && hasAGap(new Reader(change.table(), one), pos))),
                "%s at %d is only in %s",
                change,
                pos,
                topics);
          }
        });
  }

  private boolean hasAGap(Reader reader, long pos) {
    return readers.containsKey(reader)
        && readers.get(reader).gaps.stream().anyMatch(gap -> gap.from() < pos && pos <= gap.to());
  }

  private boolean hasAnArrival(TableName table, long fromPos, long toPos) {
    return edges.halvesBeforeAnArrival.keySet().stream()
        .filter(arrival -> arrival.getFirst().equals(table))
        .map(arrival -> (Long) arrival.getLast())
        .anyMatch(pos -> fromPos <= pos && pos <= toPos);
  }
}

package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.model.progress.ShardProgress;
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

/**
 * Reads each events topic alone, as its consumers do. One that has a change of a table must have
 * all the earlier ones under that name, or else a gap record, whichever other topic has them.
 */
final class MovingEventsOracle {
  private record Reader(TableName table, String topic) {}

  /** What it has read: the number of halves at each position, and the gap records. */
  private record Read(NavigableMap<Long, Integer> halves, List<Gap> gaps) {}

  private final Edges edges;
  private final Map<Reader, Read> readers = new LinkedHashMap<>();
  private final Map<TableName, Set<String>> reportedTopics = new HashMap<>();

  MovingEventsOracle(Edges edges) {
    this.edges = edges;
  }

  /** For a record of an events topic. */
  void committed(Oracle.Sent sent) {
    Read read =
        readers.computeIfAbsent(
            new Reader(sent.id().table(), sent.placement().topic()),
            _ -> new Read(new TreeMap<>(), new ArrayList<>()));
    EventsGap gap = sent.event().gap();
    if (gap != null) {
      read.gaps.add(new Gap(gap.from(), gap.to()));
    } else {
      int halves = Database.Half.of(sent.row().before(), sent.row().after()).size();
      read.halves.merge(sent.row().pos(), halves, Integer::sum);
    }
  }

  void reported(ShardProgress report) {
    for (LaneProgress lane : report.lanes()) {
      if (lane.events() != null) {
        reportedTopics
            .computeIfAbsent(lane.placement().table(), _ -> new HashSet<>())
            .add(lane.events().topic());
      }
    }
  }

  /** Whether it is a gap from 0 of a name whose events have gone to more than one topic. */
  boolean beginsAnotherTopic(TableName table, Gap gap) {
    return gap.from() == 0 && reportedTopics.getOrDefault(table, Set.of()).size() > 1;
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
                      || read.gaps.stream().anyMatch(gap -> gap.from() < pos && pos <= gap.to())
                      || hadNoLane.test(reader.table, pos),
                  "%s lacks a change at %d, and has only the gaps %s",
                  reader,
                  pos,
                  read.gaps);
            }));
  }

  private boolean hasAnArrival(TableName table, long fromPos, long toPos) {
    return edges.halvesBeforeAnArrival.keySet().stream()
        .filter(arrival -> arrival.getFirst().equals(table))
        .map(arrival -> (Long) arrival.getLast())
        .anyMatch(pos -> fromPos <= pos && pos <= toPos);
  }
}

package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Excuse;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** P1, at every position at which the source, the output or a progress report has anything. */
final class Exactness {
  private Exactness() {}

  static void check(History history, Verdict verdict) {
    NavigableMap<Long, Sent> log = history.log();
    for (Table table : Table.values()) {
      NavigableMap<Long, Sent> writes = new TreeMap<>(log);
      writes
          .values()
          .removeIf(sent -> sent.steps().stream().noneMatch(step -> step.table() == table));
      List<Event> events = history.events.stream().filter(e -> e.lane().table() == table).toList();
      Map<Object, Integer> lanes = learnLanes(events, verdict);
      for (int number = 0; number < table.lanes; number++) {
        Integer own = number;
        Predicate<Row> belongs =
            row -> table.lanes == 1 || own.equals(lanes.get(identity(table, row)));
        checkLane(history, new Lane(table, number), writes, new Replay(table, belongs), verdict);
      }
      checkEnd(history, table, writes.values(), events, verdict);
    }
  }

  /**
   * The docs say only that a row's lane follows from its key, so it is taken from the output. A row
   * that never came out is in no lane; {@link #checkEnd} and {@link Completeness} account for it.
   */
  private static Map<Object, Integer> learnLanes(List<Event> events, Verdict verdict) {
    Map<Object, Integer> lanes = new HashMap<>();
    for (Event event : events) {
      for (Row row : Arrays.asList(event.before(), event.after())) {
        int number = event.lane().number();
        if (row != null
            && lanes.computeIfAbsent(identity(event.lane().table(), row), _ -> number) != number) {
          verdict.broken(Promise.EXACT, "a row is in two lanes: %s", event);
        }
      }
    }
    return lanes;
  }

  private static Object identity(Table table, Row row) {
    return table.keyed() ? row.get("id") : row;
  }

  private static void checkLane(
      History history, Lane lane, NavigableMap<Long, Sent> writes, Replay replay, Verdict verdict) {
    Map<Long, List<Event>> events =
        history.eventsOf(lane).stream().collect(Collectors.groupingBy(Event::pos));
    Set<Long> live =
        history.claimsOf(lane).stream()
            .filter(Claim::live)
            .map(Claim::pos)
            .collect(Collectors.toSet());
    Set<Long> positions = new TreeSet<>(writes.keySet());
    positions.addAll(events.keySet());
    positions.addAll(live);
    long disturbedPos = history.disturbed.getOrDefault(lane.table(), Long.MAX_VALUE);
    Predicate<Long> steady = steadyPositions(history.claimsOf(lane));
    // Debezium's format empties a table by corrections, which leave rows at zero until the copy.
    boolean retracts =
        history.setup.formatOf(lane.table()).equals("debezium")
            && writes.values().stream()
                .flatMap(sent -> sent.steps().stream())
                .anyMatch(step -> step.table() == lane.table() && step.altersRows());
    boolean wasLive = false;
    for (long pos : positions) {
      if (writes.containsKey(pos)) {
        replay.write(writes.get(pos));
      }
      List<Event> here = events.getOrDefault(pos, List.of());
      if (history.excuses(Excuse.Cause.HIDDEN_DDL, lane.table(), pos)) {
        here.forEach(replay::emit);
        replay.settle();
        continue;
      }
      boolean exact = live.contains(pos) || steady.test(pos) || (wasLive && pos < disturbedPos);
      for (Event event : here) {
        if (!replay.emit(event)) {
          verdict.broken(Promise.EXACT, "a count is negative after %s", event);
        }
        if (event.last() && !event.exact() && steady.test(pos)) {
          verdict.broken(Promise.EXACT, "a live lane does not say exact on %s", event);
        }
        exact |= event.exact();
      }
      if (!retracts) {
        checkCorrections(here, replay, verdict);
      }
      // A repair leaves rows stale until it reaches them, but whatever it emits must be right.
      List<Row> due = new ArrayList<>(replay.emitted);
      if (pos < disturbedPos) {
        due.addAll(replay.written);
      }
      for (Row row : due) {
        if (replay.output.count(row) != 0 && replay.output.count(row) != replay.source.count(row)) {
          verdict.broken(
              Promise.EXACT, "%s at %d has a wrong count of %s", lane, pos, replay.describe(row));
        }
      }
      replay.settle();
      if (exact) {
        wasLive = true;
        verdict.count("exact comparisons", 1);
        if (!replay.differing.isEmpty()) {
          verdict.broken(
              Promise.EXACT,
              "%s should be exact at %d, but %d rows differ, such as %s",
              lane,
              pos,
              replay.differing.size(),
              replay.describe(replay.differing.iterator().next()));
        }
      }
    }
  }

  /** Unlike a first copy, a repair may not leave a row that it has touched at zero. */
  private static void checkCorrections(List<Event> events, Replay replay, Verdict verdict) {
    for (Event event : events) {
      Row row = event.before() != null ? event.before() : event.after();
      if ("repair".equals(event.origin()) && row != null) {
        verdict.count("corrections", 1);
        if (replay.output.count(row) != replay.source.count(row)) {
          verdict.broken(Promise.EXACT, "%s leaves %s", event, replay.describe(row));
        }
      }
    }
  }

  /** The positions between two live reports of one generation. */
  private static Predicate<Long> steadyPositions(List<Claim> claims) {
    NavigableMap<Long, Claim> byPos = new TreeMap<>();
    claims.forEach(claim -> byPos.put(claim.pos(), claim));
    return pos -> {
      Map.Entry<Long, Claim> before = byPos.lowerEntry(pos);
      Map.Entry<Long, Claim> after = byPos.ceilingEntry(pos);
      return before != null
          && after != null
          && before.getValue().live()
          && after.getValue().live()
          && before.getValue().generation() == after.getValue().generation();
    };
  }

  private static void checkEnd(
      History history, Table table, Collection<Sent> writes, List<Event> events, Verdict verdict) {
    Replay whole = new Replay(table, _ -> true);
    writes.forEach(whole::write);
    events.forEach(whole::emit);
    for (Row row : history.finalRows.get(table)) {
      whole.source.add(table.published(row), -1);
      whole.output.add(table.published(row), -1);
    }
    if (!whole.source.isEmpty()) {
      verdict.broken(
          Promise.SOUND_TRIAL, "%s is not what the writers sent: %s", table, whole.source);
    }
    if (!whole.output.isEmpty()) {
      verdict.broken(Promise.EXACT, "%s ends unlike the source: %s", table, whole.output);
    }
    if (table == Table.IDLE && !events.stream().allMatch(e -> e.is("read") || e.is("truncate"))) {
      verdict.broken(Promise.EXACT, "a repair of %s emitted more than the difference", table);
    }
  }
}

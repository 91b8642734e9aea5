package dev.tidemark.acceptance.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Everything recorded in one trial. The lists are in order of arrival. */
public final class History {
  public final Setup setup;

  public final List<Sent> sent = new ArrayList<>();

  /** Errors that writers got while the source was up. */
  public final List<String> writeErrors = new ArrayList<>();

  /** What was done to the topics of other programs. */
  public final List<String> harms = new ArrayList<>();

  /** The source's tables and columns, read once the writers had stopped. */
  public final Map<Table, List<Row>> finalRows = new EnumMap<>(Table.class);

  public final Map<Table, List<String>> finalColumns = new EnumMap<>(Table.class);

  /** What the read_committed consumer got. */
  public final List<Event> events = new ArrayList<>();

  public final List<Event> early = new ArrayList<>();
  public final List<Claim> claims = new ArrayList<>();
  public final List<Shape> shapes = new ArrayList<>();
  public final List<Delivery> committed = new ArrayList<>();

  /** What the read_uncommitted consumer got. */
  public final List<Delivery> uncommitted = new ArrayList<>();

  /** The position from which a table may be under repair. Before it, no row may be stale. */
  public final Map<Table, Long> disturbed = new EnumMap<>(Table.class);

  public final List<Excuse> excuses = new ArrayList<>();

  /** The topics, internal ones too, in which a published note or an excluded one was seen. */
  public final Set<String> topicsWithNotes = ConcurrentHashMap.newKeySet();

  public final Set<String> topicsWithExcludedNotes = ConcurrentHashMap.newKeySet();

  /**
   * The position of each table's latest copied row. Unlike the lists, it may be read at any time.
   */
  public final Map<Table, Long> lastReadPos = new ConcurrentHashMap<>();

  /** The source's position at each fault that was aimed at a table's copy. */
  public final Map<Long, Table> strikes = new HashMap<>();

  /** Empty if the table is in a shared topic, or the nodes run elsewhere. */
  public final List<Purge> purges = new ArrayList<>();

  /** The times in which every process was up and had caught up. */
  public final List<Stretch> calms = new ArrayList<>();

  /** Empty for the store, which has no such views. */
  public final List<Burden> burdens = new ArrayList<>();

  public final List<Outcome> outcomes = new ArrayList<>();

  /** The nodes' logs, and the output of status. */
  public final List<String> diagnostics = new ArrayList<>();

  public History(Setup setup) {
    this.setup = setup;
  }

  public History copy() {
    History copy = new History(setup);
    copy.sent.addAll(sent);
    copy.writeErrors.addAll(writeErrors);
    copy.harms.addAll(harms);
    copy.finalRows.putAll(finalRows);
    copy.finalColumns.putAll(finalColumns);
    copy.events.addAll(events);
    copy.early.addAll(early);
    copy.claims.addAll(claims);
    copy.shapes.addAll(shapes);
    copy.committed.addAll(committed);
    copy.uncommitted.addAll(uncommitted);
    copy.disturbed.putAll(disturbed);
    copy.excuses.addAll(excuses);
    copy.topicsWithNotes.addAll(topicsWithNotes);
    copy.topicsWithExcludedNotes.addAll(topicsWithExcludedNotes);
    copy.strikes.putAll(strikes);
    copy.purges.addAll(purges);
    copy.calms.addAll(calms);
    copy.burdens.addAll(burdens);
    copy.outcomes.addAll(outcomes);
    copy.diagnostics.addAll(diagnostics);
    return copy;
  }

  public void disturb(long pos, Table... tables) {
    Stream.of(tables).forEach(table -> disturbed.merge(table, pos, Math::min));
  }

  public boolean excuses(Excuse.Cause cause, Table table, long pos) {
    return excuses.stream()
        .anyMatch(one ->
            one.cause() == cause && one.tables().contains(table) && one.positions().holds(pos));
  }

  /** The committed transactions, by position. */
  public NavigableMap<Long, Sent> log() {
    NavigableMap<Long, Sent> log = new TreeMap<>();
    sent.stream().filter(s -> s.stamp() != null).forEach(s -> log.put(s.stamp().pos(), s));
    return log;
  }

  public static List<Lane> lanes() {
    List<Lane> lanes = new ArrayList<>();
    for (Table table : Table.values()) {
      for (int number = 0; number < table.lanes; number++) {
        lanes.add(new Lane(table, number));
      }
    }
    return lanes;
  }

  public List<Event> eventsOf(Lane lane) {
    return events.stream().filter(event -> event.lane().equals(lane)).toList();
  }

  public List<Claim> claimsOf(Lane lane) {
    return claims.stream().filter(claim -> claim.lane().equals(lane)).toList();
  }

  public List<Shape> shapesOf(Lane lane) {
    return shapes.stream().filter(shape -> shape.lane().equals(lane)).toList();
  }
}

package dev.tidemark.acceptance.history;

import dev.tidemark.checker.Verdict;
import dev.tidemark.checker.evidence.Causes;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Everything recorded in one trial, apart from the output, which the checker keeps. */
public final class History {
  public final Setup setup;

  public final List<Sent> sent = new ArrayList<>();

  /** Errors that writers got while the source was up. */
  public final List<String> writeErrors = new ArrayList<>();

  /** What was done to the topics of other programs. */
  public final List<String> harms = new ArrayList<>();

  /** The source's tables, read once the writers had stopped. */
  public final Map<Table, List<Row>> finalRows = new EnumMap<>(Table.class);

  /** What was done to the trial, for which the docs relax a promise. */
  public final Causes causes = Causes.declared();

  /** The checker's verdict on the output, and its verdict once those causes are withdrawn. */
  public Verdict output;

  public Verdict outputWithoutCauses;

  /** By the commit's position. */
  public final Map<Long, Arrival> arrivals = new ConcurrentHashMap<>();

  /** The topics, internal ones too, in which a published note or an excluded one was seen. */
  public final Set<String> topicsWithNotes = ConcurrentHashMap.newKeySet();

  public final Set<String> topicsWithExcludedNotes = ConcurrentHashMap.newKeySet();

  /**
   * The position of each table's latest copied row. Unlike the lists, it may be read at any time.
   */
  public final Map<Table, Long> lastReadPos = new ConcurrentHashMap<>();

  /** The source's position at each fault that was aimed at a table's copy. */
  public final Map<Long, Table> strikes = new HashMap<>();

  /** Of each compacted table, what a new consumer kept at the end: each key's last record. */
  public final Map<Table, List<Purge.Found>> lastByKey = new EnumMap<>(Table.class);

  /** Those of them from which Kafka had really removed records. */
  public final Set<Table> thinned = EnumSet.noneOf(Table.class);

  /** How many of the strikes met their copy. */
  public long strikesThatMet;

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
    copy.output = output;
    copy.outputWithoutCauses = outputWithoutCauses;
    copy.arrivals.putAll(arrivals);
    copy.topicsWithNotes.addAll(topicsWithNotes);
    copy.topicsWithExcludedNotes.addAll(topicsWithExcludedNotes);
    copy.strikes.putAll(strikes);
    copy.strikesThatMet = strikesThatMet;
    copy.lastByKey.putAll(lastByKey);
    copy.thinned.addAll(thinned);
    copy.purges.addAll(purges);
    copy.calms.addAll(calms);
    copy.burdens.addAll(burdens);
    copy.outcomes.addAll(outcomes);
    copy.diagnostics.addAll(diagnostics);
    return copy;
  }

  public void disturb(long pos, Table... tables) {
    Stream.of(tables).forEach(table -> causes.disturb(table.toString(), pos));
  }

  public void excuse(Causes.Kind kind, long fromPos, long toPos, Table... tables) {
    Stream.of(tables).forEach(table -> causes.excuse(kind, table.toString(), fromPos, toPos));
  }

  /** The committed transactions, by position. */
  public NavigableMap<Long, Sent> log() {
    NavigableMap<Long, Sent> log = new TreeMap<>();
    sent.stream().filter(s -> s.stamp() != null).forEach(s -> log.put(s.stamp().pos(), s));
    return log;
  }
}

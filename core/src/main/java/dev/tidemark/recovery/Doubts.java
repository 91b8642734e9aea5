package dev.tidemark.recovery;

import dev.tidemark.merge.merger.Verdict;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Session.Relayed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What only an operator can say about a lane under {@code on_drop = "keep"}. Its rows stay after a
 * drop and go after a rename, and a restore that undoes its table looks like either.
 *
 * @param hasItsSource whether the source is known not to have been restored
 * @param names of all the source's tables, by relation
 * @param relayed what no restore has undone
 * @param disputed as {@link #disputedAmong} finds them in the reports of all shards
 * @param orphaned as {@link #orphanedAmong} finds them
 */
record Doubts(
    boolean hasItsSource,
    Map<Long, TableName> names,
    Relayed relayed,
    Set<Placement.Id> disputed,
    Set<Placement.Id> orphaned) {
  /**
   * The placements with a lane whose rows no drop alone would leave. Their other lanes must ask
   * too, as one that takes its table for dropped has no debt by which an answer could delete its
   * rows.
   */
  static Set<Placement.Id> disputedAmong(List<ShardProgress> reports, boolean hasItsSource) {
    Map<Placement.Id, List<LaneProgress>> tables =
        reports.stream()
            .flatMap(report -> report.lanes().stream())
            .filter(lane -> lane.placement().lanes() > 1)
            .collect(Collectors.groupingBy(lane -> lane.placement().id()));
    tables.values().removeIf(lanes -> !isDisputed(lanes, hasItsSource));
    return tables.keySet();
  }

  private static boolean isDisputed(List<LaneProgress> lanes, boolean hasItsSource) {
    // Once all have retired, a lane that was only empty at the drop says nothing against the rest.
    boolean hasEnded =
        hasItsSource
            && lanes.size() == lanes.getFirst().placement().lanes()
            && lanes.stream().allMatch(lane -> lane.state() == TableState.RETIRED);
    return lanes.stream()
        .anyMatch(lane ->
            lane.state() == TableState.RETIRED
                ? (wasEmptied(lane) && !(hasEnded && lane.debut() != null))
                : (!hasItsSource || isUnsettled(lane)));
  }

  /**
   * The placements with kept debezium rows whose relation the source lacks, so that a table of
   * their name may be a namesake. There are none after a restore that has left no table its id.
   *
   * @param reports the last reports of earlier histories, and then the present ones
   */
  static Set<Placement.Id> orphanedAmong(
      List<ShardProgress> reports, boolean hasItsSource, Map<Long, TableName> names) {
    Map<List<Object>, LaneProgress> latest = new HashMap<>();
    reports.stream()
        .flatMap(report -> report.lanes().stream())
        .filter(lane -> !lane.inherited())
        .forEach(lane -> latest.put(List.of(lane.placement().id(), lane.lane()), lane));
    latest.values().removeIf(lane -> lane.state() == TableState.RETIRED || lane.relation() == 0);
    boolean hasItsIds =
        hasItsSource
            || latest.values().stream()
                .anyMatch(lane -> lane.placement().table().equals(names.get(lane.relation())));
    return latest.values().stream()
        // Where earlier tables may be back too, the question is about those.
        .filter(lane -> hasItsSource || lane.freshSeq() == 0)
        .filter(
            lane -> hasItsIds && Leftovers.hasLeftRows(lane) && !names.containsKey(lane.relation()))
        .map(lane -> lane.placement().id())
        .collect(Collectors.toSet());
  }

  boolean isOrphaned(LaneProgress last) {
    return last.state() != TableState.RETIRED && orphaned.contains(last.placement().id());
  }

  private static boolean wasEmptied(LaneProgress lane) {
    return lane.settings() != null && lane.seq() > 0 && lane.firstSeq() > lane.seq();
  }

  /** The last report before a loss has the ids of the history before. */
  private static boolean isUnsettled(LaneProgress lane) {
    return lane.disowned() || Endings.ERROR.equals(lane.error());
  }

  /** Whether this lane has retired with its rows, and the source may be from before that. */
  boolean mayBeUndone(int epoch, LaneProgress last) {
    return !hasItsSource
        && last.state() == TableState.RETIRED
        && last.settings() != null
        && last.leavesRows()
        && !relayed.has(epoch, last.generation());
  }

  /** The question of an earlier loss, unless the lane shows that it was answered. */
  static Optional<Verdict> unanswered(
      TableRecord record, Placement table, @Nullable LaneProgress last) {
    return record
        .questionOf(table)
        .filter(asked ->
            last == null
                || (last.seq() < asked.seqBase()
                    && (last.state() != TableState.RETIRED || last.settings() != null)))
        .map(asked -> asked.ofEarlierTables() ? Verdict.REPLACED : Verdict.VANISHED);
  }

  /** For a name that the source lacks. */
  Verdict ofAbsent(TableRecord record, @Nullable LaneProgress last) {
    if (last != null
        && disputed.contains(last.placement().id())
        && (last.leavesRows() || mayHaveRows(record, last))) {
      return Verdict.VANISHED;
    }
    boolean dropped =
        hasItsSource
            && last != null
            && last.relation() != 0
            && !isUnsettled(last)
            && !names.containsKey(last.relation());
    return dropped || !mayHaveRows(record, last) ? Verdict.OPEN : Verdict.VANISHED;
  }

  boolean askAboutAbsent(TableRecord record, List<LaneProgress> lanes) {
    return lanes.isEmpty()
        ? mayHaveRows(record, null)
        : lanes.stream().anyMatch(lane -> ofAbsent(record, lane) != Verdict.OPEN);
  }

  /** For a name that it has. Only a format with no truncate keeps an earlier table's rows then. */
  Verdict ofPresent(TableRecord record, @Nullable LaneProgress last, Settings settings) {
    if (!hasItsSource && !settings.format().hasTruncate()) {
      if ((last == null || last.settings() == null)
          ? hasOnlyKeptRows(record)
          : last.state() == TableState.RETIRED) {
        return Verdict.VANISHED;
      }
      if (last != null
          && last.freshSeq() != 0
          && !record.name().equals(names.get(last.relation()))) {
        return Verdict.REPLACED;
      }
    }
    if (last != null && isOrphaned(last)) {
      return Verdict.VANISHED;
    }
    return mayHaveRows(record, last) ? Verdict.UNWATCHED : Verdict.OPEN;
  }

  private static boolean hasOnlyKeptRows(TableRecord record) {
    Tombstone dead = record.tombstone();
    return record.admission() == null
        && dead != null
        && dead.leavesRows()
        && record.hasWrittenTo(record.placement().topic());
  }

  private static boolean mayHaveRows(TableRecord record, @Nullable LaneProgress last) {
    return last == null
        ? record.admission() != null
        : last.state() != TableState.RETIRED && (last.settings() != null || last.disowned());
  }
}

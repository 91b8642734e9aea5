package dev.tidemark.recovery;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.config.Config;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.Verdict;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lanes whose rows a lost history leaves unsettled. The coordinator then deals with them
 * as with any others: it starts a table that is there, moves one that belongs elsewhere, and
 * retires one that is gone.
 *
 * @param present the tables that will start again
 * @param wentBack as in the {@link Prospect}
 */
record Debts(
    Config config,
    Map<TableName, TableRecord> records,
    Set<TableName> present,
    Map<TableName, Shape> shapes,
    boolean wentBack,
    Doubts doubts) {
  /** Whether a table that is not present was dropped or renamed, and its rows go with it. */
  static boolean goWithTheirTable(
      Config config, TableName table, List<TableName> parents, List<LaneProgress> lanes) {
    return config.includes(table)
        && !config.keepsOnDrop(table, parents, lanes)
        // A pattern may yield to a parent that only the lanes knew of.
        && (config.namesOnDrop(table) || lanes.stream().noneMatch(LaneProgress::keepsOnDrop));
  }

  /**
   * A move stays on record for a moment after its old lanes have been forgotten, and those owe
   * nothing.
   *
   * @param endings the last reports of all lanes that have ended, the latest last
   */
  List<Debt> of(ShardProgress report, List<ShardProgress> endings) {
    Map<Placement.Slot, TableState> ended = new TreeMap<>();
    endings.forEach(last -> last.lanes().forEach(lane -> ended.put(lane.slot(), lane.state())));
    return of(report).stream().filter(debt -> !hasMovedOut(debt, ended)).toList();
  }

  private boolean hasMovedOut(Debt debt, Map<Placement.Slot, TableState> ended) {
    Placement table = debt.capture().placement();
    TableRecord record = records.get(table.table());
    return debt.last() == null
        && ended.get(table.slot(debt.index())) == TableState.RETIRED
        && record != null
        && table.version() < record.placement().version()
        && record.questionOf(table).isEmpty();
  }

  List<Debt> of(ShardProgress report) {
    Map<Placement.Slot, Optional<Debt>> debts = new TreeMap<>();
    report
        .lanes()
        .forEach(lane ->
            debts.put(lane.slot(), of(lane.placement(), lane.lane(), lane, report.epoch())));
    records.values().stream()
        .filter(record -> !record.isBuried())
        .flatMap(record -> record.placements().stream())
        .forEach(table -> {
          for (int lane : table.lanesIn(report.shard())) {
            debts.computeIfAbsent(table.slot(lane), _ -> of(table, lane, null, report.epoch()));
          }
        });
    return debts.values().stream().flatMap(Optional::stream).toList();
  }

  private Optional<Debt> of(Placement table, int lane, @Nullable LaneProgress last, int epoch) {
    TableName name = table.table();
    TableRecord record = records.getOrDefault(name, TableRecord.of(table, false));
    List<LaneProgress> lanes = Stream.ofNullable(last).toList();
    boolean retired = last != null && last.state() == TableState.RETIRED;
    Settings settings =
        last == null || last.settings() == null
            ? config.settings(name, record.parents(), lanes)
            : last.settings();
    boolean owes;
    Verdict verdict = Verdict.OPEN;
    boolean hasLeft = table.version() < record.placement().version();
    Optional<Verdict> unanswered =
        Doubts.unanswered(record, table, last).filter(_ -> config.includes(name));
    boolean undone =
        last != null
            && doubts.mayBeUndone(epoch, last)
            && Undone.getsNoStart(config, table, hasLeft, present);
    if (undone || unanswered.isPresent()) {
      verdict = undone ? Verdict.VANISHED : unanswered.orElseThrow();
      owes = true;
      settings = settings.withKeepOnDrop(true);
    } else if (hasLeft) {
      owes = !retired && (record.leaving() != null || !settings.keepOnDrop());
      // A coordinator can see a restored source, and begin a move, before a relay halts it.
      if (settings.keepOnDrop() && record.leaving() == TableRecord.Leaving.KEEP) {
        verdict = Verdict.UNWATCHED;
      } else if (settings.keepOnDrop()
          && !present.contains(name)
          && config.keepsOnDrop(name, record.parents(), lanes)) {
        verdict = Verdict.VANISHED;
      }
    } else if (present.contains(name)) {
      if (settings.keepOnDrop()
          || (!retired && config.keepsOnDrop(name, record.parents(), lanes))) {
        verdict = doubts.ofPresent(record, last, settings);
      }
      owes = verdict != Verdict.OPEN || !(retired && settings.keepOnDrop());
    } else if (!config.includes(name)) {
      // It may be included again. Of one that Kafka has forgotten, only sinks have any rows.
      owes =
          !settings.keepOnDrop()
              || (wentBack
                  && last == null
                  && record.tombstone() == null
                  && record.admission() == null);
    } else if (goWithTheirTable(config, name, record.parents(), lanes)) {
      owes = !retired;
      settings = settings.withKeepOnDrop(false);
    } else {
      verdict = doubts.ofAbsent(record, last);
      owes = verdict != Verdict.OPEN;
      settings = settings.withKeepOnDrop(true);
    }
    Shape shape = shapes.getOrDefault(name, new Shape(name, 0, 0, List.of(), List.of(), List.of()));
    Tombstone earlier = requireNonNullElse(record.tombstone(), Tombstone.of(table, List.of()));
    if (!earlier.placement().id().equals(table.id()) || lane >= earlier.seqs().size()) {
      earlier = Tombstone.of(table, List.of());
    }
    // Only a report can show that the topic of a started table is whole.
    boolean doubted =
        wentBack || (last == null ? epoch == 0 && record.admission() != null : last.doubted());
    // Only a report that counts rows says where they begin, and an earlier table may be back.
    boolean isLocated =
        last != null
            && (doubts.isOrphaned(last)
                || (last.digest().rows() > 0
                    && (hasLeft
                        || !present.contains(name)
                        || name.equals(doubts.names().get(last.relation())))));
    Abandoned owed =
        verdict == Verdict.VANISHED && (present.contains(name) || hasLeft || retired) && !isLocated
            ? new Abandoned(hasLeft ? table.baseSeq() + 1 : 1, null, false, 0)
            : owed(
                    last,
                    earlier.keptIn(lane),
                    settings.keepOnDrop() ? earlier.seqs().get(lane) + 1 : 1)
                .notBelow(last == null ? 0 : last.ownSeq());

    return Optional.of(
            new Debt(
                new Capture(shape, table, settings, List.of()),
                lane,
                last,
                owed.orPartial(doubted),
                verdict))
        .filter(_ -> owes);
  }

  /**
   * Records below a lane's first seq add up to nothing, or are a kept namesake's.
   *
   * @param unpaid what the last lost history has left on record
   * @param leastSeq where to begin if nothing else says
   */
  private static Abandoned owed(
      @Nullable LaneProgress last, Optional<Tombstone.Kept> unpaid, long leastSeq) {
    if (last == null || (last.owesOldKeys() && last.digest().rows() <= 0)) {
      return new Abandoned(unpaid.map(Tombstone.Kept::firstSeq).orElse(leastSeq), null, false, 0);
    }
    return new Abandoned(
        last.firstSeq(),
        last.digest().equals(Digest.EMPTY) ? Abandoned.UNREPORTED : last.firstSeq(),
        false,
        last.seq() < last.firstSeq() ? 0 : last.seq());
  }
}

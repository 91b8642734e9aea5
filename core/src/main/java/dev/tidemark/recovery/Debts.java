package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidemark.config.Config;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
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
 * @param lanes the last reported of all shards, also of those that go on
 */
record Debts(
    Config config,
    Map<TableName, TableRecord> records,
    Set<TableName> present,
    Map<TableName, Shape> shapes,
    Prospect.Sinks sinks,
    LeftRowRules leftRows,
    Map<Placement.Id, List<LaneProgress>> lanes) {
  /**
   * @param endings the last reports of all lanes that have ended, the latest last
   * @param unemptied the {@link LostEndings} of all shards
   */
  List<Debt> of(ShardProgress report, List<ShardProgress> endings, List<LaneProgress> unemptied) {
    Map<Placement.Slot, LaneProgress> ended = new TreeMap<>();
    endings.forEach(last -> last.lanes().forEach(lane -> ended.put(lane.slot(), lane)));
    Map<Placement.Slot, Optional<Debt>> debts = new TreeMap<>();
    for (LaneProgress lane : report.lanes()) {
      debts.put(lane.slot(), of(lane.placement(), lane.lane(), lane, report));
    }
    records.values().stream()
        .filter(record -> !record.isBuried())
        .forEach(record -> {
          for (Placement table : record.placements()) {
            for (int lane : table.lanesIn(report.shard())) {
              if (!isSettled(record, ended.get(table.slot(lane)), report.epoch())) {
                debts.computeIfAbsent(table.slot(lane), _ -> of(table, lane, null, report));
              }
            }
          }
        });
    unemptied.stream()
        .filter(lane -> lane.placement().shards().get(lane.lane()) == report.shard())
        .forEach(lane -> debts.put(lane.slot(), Optional.of(again(lane))));
    return debts.values().stream().flatMap(Optional::stream).toList();
  }

  /** Nothing says how many of its last records are lost, or which of them a sink has read. */
  private Debt again(LaneProgress ended) {
    Settings settings = requireNonNull(ended.settings());
    Abandoned all = new Abandoned(ended.ownSeq(), null, true, 0);
    return new Debt(
        new Capture(shape(ended.placement().table()), ended.placement(), settings, List.of()),
        ended.lane(),
        ended,
        sinks == Prospect.Sinks.EMPTIED && !settings.format().hasTruncate()
            ? all.needingNone()
            : all,
        0,
        settings.ignoresDrops());
  }

  private Shape shape(TableName name) {
    return shapes.getOrDefault(name, new Shape(name, 0, 0, List.of(), List.of(), List.of()));
  }

  /**
   * Whether a lane that has been forgotten owes nothing. Its record can outlast it, as a move stays
   * there for a moment, and a namesake is there before it has a lane.
   */
  private boolean isSettled(TableRecord record, @Nullable LaneProgress ending, int epoch) {
    return ending != null
        && ending.state() == TableState.RETIRED
        && (ending.placement().version() < record.placement().version()
            || (!mayHaveUnreportedRows(record, epoch)
                && leftRows.stay(record.name(), record.parents(), ending)));
  }

  /** Only a report can show that the topic of a started table is whole. */
  private static boolean mayHaveUnreportedRows(TableRecord record, int epoch) {
    return epoch == 0 && record.admission() != null;
  }

  private Optional<Debt> of(
      Placement table, int lane, @Nullable LaneProgress last, ShardProgress report) {
    int epoch = report.epoch();
    TableName name = table.table();
    TableRecord record = records.getOrDefault(name, TableRecord.of(table, false));
    boolean retired = last != null && last.state() == TableState.RETIRED;
    boolean hasMoved = table.version() < record.placement().version();
    boolean isGone = config.includes(name) && !present.contains(name);
    // A move's mark decides on the rows of the table that moves, but never on an earlier one's.
    boolean awaitsItsMove = hasMoved && (last == null || !last.closed());
    boolean hasOnlyEvents = hasOnlyEvents(config, record, last);
    Shape shape = shape(name);
    if (hasOnlyEvents
        && !retired
        && !hasMoved
        && lane == 0
        && last != null
        && last.events() != null) {
      // It owes a gap record, even if it is dropped before its next start.
      Capture capture =
          new Capture(
              shape, table, config.settings(name, record.parents(), List.of(last)), List.of());
      return Optional.of(
          new Debt(capture.withEvents(last.events()), last, new Abandoned(1, 0L, false, 0)));
    }
    if (hasOnlyEvents
        || (retired && (hasMoved || isGone))
        || (!awaitsItsMove && leftRows.stay(name, record.parents(), last))) {
      return Optional.empty();
    }
    Settings settings =
        last == null || last.settings() == null
            ? config.settings(name, record.parents(), Stream.ofNullable(last).toList())
            : last.settings();
    Tombstone earlier = requireNonNullElse(record.tombstone(), Tombstone.of(table, List.of()));
    if (!earlier.placement().id().equals(table.id()) || lane >= earlier.seqs().size()) {
      earlier = Tombstone.of(table, List.of());
    }
    boolean mayBeUnreported =
        sinks != Prospect.Sinks.IN_STEP || mayHaveUnreportedRows(record, epoch);
    boolean isClosed = earlier.keptIn(lane).filter(rows -> !rows.owed()).isPresent();
    if (last == null && isClosed && !mayBeUnreported) {
      // Only a lane that has reported its stop can have had its name opened.
      return Optional.empty();
    }
    Abandoned owed =
        owed(last, earlier.keptIn(lane), settings.ignoresDrops() ? earlier.seqs().get(lane) + 1 : 1)
            .notBelow(last == null ? 0 : last.ownSeq());
    // An operator may have emptied the sinks, and the mark be lost. Only keyed deletes are
    // harmless.
    boolean doubted =
        last == null
            ? mayHaveUnreportedRows(record, epoch)
            : last.doubted() || (shape.key().isEmpty() && mayHaveBeenEmptied(last, report.pos()));
    if (isGone
        && config.namesOnDrop(name)
        && !config.ignoresDrops(name, record.parents(), List.of())) {
      settings = settings.withIgnoresDrops(false);
    }
    boolean isDeleting = last != null && last.disowned() && !last.inherited();
    return Optional.of(
        new Debt(
            new Capture(shape, table, settings, List.of())
                .withEvents(last == null || hasMoved ? null : last.events()),
            lane,
            last,
            sinks == Prospect.Sinks.EMPTIED && !settings.format().hasTruncate()
                ? owed.needingNone()
                : owed.orPartial(doubted || sinks != Prospect.Sinks.IN_STEP),
            leftRows.ownerOf(name, last),
            settings.ignoresDrops() && isDeleting));
  }

  /** Whether a lane has nothing in its table's own topic. {@code last} is its report, if any. */
  static boolean hasOnlyEvents(Config config, TableRecord record, @Nullable LaneProgress last) {
    boolean isAsked = config.asksOnlyForEvents(record.name(), record.parents());
    return last == null
        ? record.admission() == null && isAsked
        : !last.usesItsTopic() && (last.events() == null ? isAsked : last.events().only());
  }

  /** A sink is emptied for a whole table, whichever lane has asked for that. */
  private boolean mayHaveBeenEmptied(LaneProgress last, long pos) {
    List<LaneProgress> all = lanes.getOrDefault(last.placement().id(), List.of());
    return last.asksFor(Ask.EMPTIED)
        || all.stream().anyMatch(other -> other.asksFor(Ask.EMPTIED))
        || (!last.digest().holdsNoRows()
            && all.stream().anyMatch(other -> mayHaveAsked(other, last.seq(), pos)));
  }

  /**
   * A lane's error no longer says so once it has a debt, or has obeyed the operator's mark. That
   * lies beyond the position of a lane that has yet to obey it, and jumps above its seq.
   */
  private static boolean mayHaveAsked(LaneProgress lane, long seq, long pos) {
    return (lane.doubted() && lane.seq() > 0)
        || (lane.recopy() == Recopy.REQUEST
            && lane.generation() > pos
            && (lane.deliveredSeq() != null || lane.freshSeq() > seq + 1));
  }

  /**
   * Records below a lane's first seq add up to nothing, or were left by an earlier table.
   *
   * @param unpaid what the last lost history has left on record
   * @param leastSeq where to begin if nothing else says
   */
  private static Abandoned owed(
      @Nullable LaneProgress last, Optional<Tombstone.Kept> unpaid, long leastSeq) {
    if (last == null || (last.owesOldKeys() && last.digest().rows() <= 0)) {
      return new Abandoned(unpaid.map(Tombstone.Kept::firstSeq).orElse(leastSeq), null, false, 0);
    }
    Abandoned unreported = Abandoned.afterNoRows(last.firstSeq(), last.firstSeq(), last.seq());
    return last.digest().holdsNoRows()
        ? unreported
        : new Abandoned(last.firstSeq(), last.firstSeq(), false, unreported.reportedSeq());
  }
}

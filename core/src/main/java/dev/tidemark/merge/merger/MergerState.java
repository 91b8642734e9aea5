package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.window.WindowArchive;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A merger between two transactions, less its windows' changes, which are read from the journal
 * again or from a {@link WindowArchive}.
 *
 * @param gap the latest stretch of the log that tables with no lane have missed
 * @param numberedAbove records up to this position have no number, as they may have been sent
 *     without
 * @param endedEvents the tables that have ended with a lost history, and owe a gap record
 */
public record MergerState(
    int epoch,
    Entry.Begin transaction,
    long changes,
    long emitted,
    boolean paused,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<TableName> pausedTables,
    LaneProgress.@Nullable Gap gap,
    List<SavedLane> lanes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long numberedAbove,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<EventsWriter.Lost> endedEvents) {

  public static final MergerState EMPTY = blank(0, false, List.of(), 0);

  /** Of the lanes, only their debts cross a lost history. */
  public static MergerState blank(int epoch, boolean paused, List<Debt> debts, long seqBase) {
    LaneProgress.Gap gap = epoch == 0 ? null : new LaneProgress.Gap(0, ShardGap.OPEN);
    return new MergerState(
        epoch,
        new Entry.Begin(0, 0, 0),
        0,
        0,
        paused,
        List.of(),
        gap,
        debts.stream().map(debt -> debt.lane(seqBase)).toList(),
        0,
        List.of());
  }

  public MergerState pausing(List<TableName> tables) {
    return new MergerState(
        epoch,
        transaction,
        changes,
        emitted,
        paused,
        tables,
        gap,
        lanes,
        numberedAbove,
        endedEvents);
  }

  /** For a blank one. These tables get no lane again, so it gives their events topics the gap. */
  public MergerState ending(List<Capture> tables, long seqBase) {
    List<EventsWriter.Lost> ended =
        tables.stream()
            .map(table -> new EventsWriter.Lost(table, table.placement().baseAfter(seqBase)))
            .toList();
    return new MergerState(
        epoch,
        transaction,
        changes,
        emitted,
        paused,
        pausedTables,
        gap,
        lanes,
        numberedAbove,
        ended);
  }

  /** With only the lanes that differ from those. Empty if half do, or if one of those has gone. */
  public Optional<MergerState> changedSince(MergerState earlier) {
    Map<Placement.Slot, SavedLane> before = earlier.bySlot(new HashMap<>());
    List<SavedLane> changed = new ArrayList<>();
    for (SavedLane lane : lanes) {
      if (!lane.equals(before.remove(lane.slot()))) {
        changed.add(lane);
      }
    }
    return before.isEmpty() && 2 * changed.size() <= lanes.size()
        ? Optional.of(withLanes(changed))
        : Optional.empty();
  }

  /** Undoes {@link #changedSince}. */
  public MergerState over(MergerState earlier) {
    return withLanes(List.copyOf(bySlot(earlier.bySlot(new TreeMap<>())).values()));
  }

  private Map<Placement.Slot, SavedLane> bySlot(Map<Placement.Slot, SavedLane> into) {
    lanes.forEach(lane -> into.put(lane.slot(), lane));
    return into;
  }

  private MergerState withLanes(List<SavedLane> others) {
    return new MergerState(
        epoch,
        transaction,
        changes,
        emitted,
        paused,
        pausedTables,
        gap,
        others,
        numberedAbove,
        endedEvents);
  }

  /** Whether a mark has made or moved any of its lanes. */
  public boolean hasMarkedLanes() {
    return lanes.stream()
        .anyMatch(lane ->
            (lane.output().inherited() == null
                    && (lane.eventsWriter() == null || lane.eventsWriter().lost() == null))
                || lane.generation() != 0
                || !(lane.events() instanceof Events.Unseen));
  }

  /** The tables that may have records in their topics. */
  public List<Placement> started() {
    return lanes.stream()
        .filter(lane -> lane.output().capture() != null)
        .map(SavedLane::placement)
        .distinct()
        .toList();
  }
}

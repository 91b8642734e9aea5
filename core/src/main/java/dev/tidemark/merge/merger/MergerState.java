package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.window.WindowArchive;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A merger between two transactions, less its windows' changes, which are read from the journal
 * again or from a {@link WindowArchive}.
 *
 * @param gap the latest stretch of the log that tables with no lane have missed
 * @param numberedAbove records up to this position have no number, as they may have been sent
 *     without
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
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long numberedAbove) {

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
        0);
  }

  public MergerState pausing(List<TableName> tables) {
    return new MergerState(
        epoch, transaction, changes, emitted, paused, tables, gap, lanes, numberedAbove);
  }

  /** Whether a mark has made or moved any of its lanes. */
  public boolean hasMarkedLanes() {
    return lanes.stream()
        .anyMatch(lane ->
            lane.output().inherited() == null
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

package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A merger between two transactions, less its windows' changes, which are read from the journal
 * again or from a {@link WindowArchive}.
 *
 * @param orphaned whether state or journal was once lost, so that a new table's topic may hold
 *     records
 * @param seqFloor the highest seq that any table of the shard had when its state was last lost
 */
public record MergerState(
    int epoch,
    Entry.Begin transaction,
    long changes,
    long emitted,
    boolean paused,
    boolean orphaned,
    long seqFloor,
    List<SavedLane> lanes) {

  public static final MergerState EMPTY =
      new MergerState(0, new Entry.Begin(0, 0, 0), 0, 0, false, false, 0, List.of());

  /** Output may have gone beyond the last report, so each lane must be emptied and copied again. */
  public static MergerState salvaged(ShardProgress last) {
    return salvaged(last, last.pos(), 0, Map.of());
  }

  /** As above, where the events above {@code soundPos} may be of commits that are undone. */
  public static MergerState salvaged(
      ShardProgress last, long soundPos, long seqFloor, Map<TableName, Shape> described) {
    return new MergerState(
        last.epoch(),
        new Entry.Begin(last.pos(), 0, last.commitMicros()),
        last.changes(),
        0,
        last.paused(),
        true,
        seqFloor,
        last.lanes().stream()
            .map(lane -> salvaged(lane, soundPos, described.get(lane.placement().table())))
            .toList());
  }

  /** That of a shard which starts with no lane. */
  public static MergerState blank(int epoch, boolean paused) {
    return new MergerState(epoch, new Entry.Begin(0, 0, 0), 0, 0, paused, false, 0, List.of());
  }

  /** The tables that may have records in their topics. */
  public List<Placement> started() {
    return lanes.stream()
        .filter(lane -> lane.capture() != null && !lane.unstarted())
        .map(SavedLane::placement)
        .toList();
  }

  private static SavedLane salvaged(LaneProgress lane, long pos, @Nullable Shape described) {
    // A report has no columns. A truncate needs none, but the deletes before a fresh copy do.
    Shape known =
        lane.settings() == null || lane.settings().format().hasTruncate() ? null : described;
    Shape shape =
        new Shape(
            lane.placement().table(),
            lane.relation(),
            lane.layout(),
            known == null ? List.of() : known.columns(),
            known == null ? List.of() : known.key(),
            List.of());
    boolean stopped = lane.state() == TableState.FAILED || lane.state() == TableState.RETIRED;
    return new SavedLane(
        lane.placement(),
        lane.settings() == null
            ? null
            : new Capture(shape, lane.placement(), lane.settings(), List.of()),
        false,
        null,
        stopped ? lane.state() : TableState.PENDING,
        lane.generation(),
        false,
        false,
        Math.min(pos, requireNonNullElse(lane.eventsTo(), lane.settings() == null ? 0 : pos)),
        lane.disowned(),
        true,
        lane.paused(),
        LaneState.Damage.LOST,
        lane.error() == null || lane.state() != TableState.FAILED
            ? null
            : new LaneState.Failure(lane.error(), lane.retry(), lane.refusedRelation()),
        lane.gap(),
        new LaneEmitter.Saved(lane.seq(), lane.earlySeq(), lane.firstSeq(), lane.digest()),
        null,
        null,
        null,
        0,
        0,
        false,
        null,
        false,
        false,
        false,
        lane.disowned(),
        false,
        lane.state() == TableState.RETIRED && lane.error() != null,
        0);
  }
}

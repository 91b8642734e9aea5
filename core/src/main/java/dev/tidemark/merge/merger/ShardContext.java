package dev.tidemark.merge.merger;

import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * What the lanes of one shard share.
 *
 * <p>{@code transaction} is the one being merged, or else the last one.
 */
final class ShardContext {
  final int index;
  final StagingReader staging;
  final WindowStore windowStore;
  final SpillManager spills;
  final LongSupplier wallMillis;

  /** Tables whose lanes {@link Lanes} is to let go of. */
  final Set<TableName> forgotten = new HashSet<>();

  final Handovers handovers = new Handovers();
  final TableEvents events = new TableEvents(this);

  Output output;
  Entry.Begin transaction = new Entry.Begin(0, 0, 0);
  int epoch;
  boolean paused;

  /** As in {@link MergerState}. */
  boolean orphaned;

  /** As in {@link MergerState}. */
  long seqFloor;

  /** Where the last commit before this run ended. A replay is behind it. */
  long committedPos;

  /**
   * Whether a lane has begun or ceased to miss events, or has a new gap, since the last save. The
   * next commit between transactions then saves it, so what a saved lane says of its events holds
   * up to there.
   */
  boolean followingChanged;

  /** Whether seq has jumped at a mark since the state was saved. A later jump must clear that. */
  boolean resumed;

  /** Whether a staged chunk has been asked for since the state was saved. */
  boolean hasUnsavedChunk;

  Novelty novelty = Novelty.NONE;

  /** Counts the seqs handed out, so that a replay can be checked against the first run. */
  long emitted;

  /** What {@link #emitted} was at the last commit before this run. */
  long committedEmitted;

  ShardContext(
      int index,
      StagingReader staging,
      WindowStore windowStore,
      SpillManager spills,
      Output output,
      LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    this.index = index;
    this.staging = staging;
    this.windowStore = windowStore;
    this.spills = spills;
    this.output = output;
  }

  void resume(MergerState state) {
    transaction = state.transaction();
    emitted = state.emitted();
    epoch = state.epoch();
    paused = state.paused();
    orphaned = state.orphaned();
    seqFloor = state.seqFloor();
  }

  MergerState state(long changes, List<SavedLane> lanes) {
    return new MergerState(epoch, transaction, changes, emitted, paused, orphaned, seqFloor, lanes);
  }

  /** The lane as the headers of a record that is emitted now describe it. */
  Lane stamp(Lane lane) {
    return lane.inEpoch(epoch);
  }

  /** How many seqs are committed that no replay has made again. Any lane may have used them. */
  long unreplayedSeqs() {
    return Math.max(0, committedEmitted - emitted);
  }

  long pos() {
    return transaction.pos();
  }
}

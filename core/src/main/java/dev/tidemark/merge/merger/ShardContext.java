package dev.tidemark.merge.merger;

import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.window.SpillManager;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.merge.window.Windows;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What the lanes of one shard share. */
final class ShardContext {
  final int index;
  final StagingReader staging;
  final WindowStore windowStore;
  final SpillManager spills;

  /** The lanes that {@link Lanes} is to let go of. */
  final Set<Placement.Slot> forgotten = new HashSet<>();

  /** The lanes that may be holding records of the present transaction. */
  final List<LaneState> touched = new ArrayList<>();

  final TableEvents events = new TableEvents(this);
  final RootEvents rootEvents = new RootEvents();

  Output output;

  /** The one being merged, or else the last one. */
  Entry.Begin transaction;

  /** The number of the entry that is being merged, which is the same in every shard. */
  long entry;

  final long numberedAbove;

  int epoch;
  boolean paused;
  final Set<TableName> pausedTables = new TreeSet<>();

  /** Where the last commit before this run ended. A replay is behind it. */
  long committedPos;

  /** Whether the next commit between transactions must save the state. */
  boolean mustSave;

  /** Of the last chunk since the state was saved that a replay would have to fetch; or zero. */
  long unsavedChunkPos;

  /** Counts the seqs handed out, so that a replay can be checked against the first run. */
  long emitted;

  /** How many changes this run has made for events topics. */
  long writtenEvents;

  ShardContext(
      int index,
      StagingReader staging,
      WindowStore windowStore,
      SpillManager spills,
      Output output,
      MergerState state) {
    this.index = index;
    this.staging = staging;
    this.windowStore = windowStore;
    this.spills = spills;
    this.output = output;
    transaction = state.transaction();
    emitted = state.emitted();
    epoch = state.epoch();
    numberedAbove = state.numberedAbove();
    paused = state.paused();
    pausedTables.addAll(state.pausedTables());
  }

  Windows openWindows(Windows.Saved saved) {
    return new Windows(spills, windowStore, () -> transaction, saved);
  }

  /** The lane as the headers of a record that is emitted now describe it. */
  Lane stamp(Lane lane) {
    return lane.inEpoch(epoch);
  }

  /**
   * The place of a record that is emitted now among its table's records at this position. Each
   * entry has two, so that the insert of an update that changes lane follows its delete.
   */
  long number(Lane lane, boolean inserts) {
    return lane.capture().placement().lanes() == 1 || pos() <= numberedAbove
        ? 0
        : 2 * entry + (inserts ? 1 : 0);
  }

  long pos() {
    return transaction.pos();
  }
}

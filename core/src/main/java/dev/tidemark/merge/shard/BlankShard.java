package dev.tidemark.merge.shard;

import static java.util.Objects.requireNonNull;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.output.Lane;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Commits a shard's beginning after a loss: a checkpoint and a report with no lane. Its next owner
 * goes on from those as from any other, so no merger needs to know that there was a loss.
 */
public final class BlankShard {
  private static final int WAIT_MILLIS = 10;

  private BlankShard() {}

  /**
   * Returns once that is committed.
   *
   * @param log just opened
   * @param present gives the position in the bound run of the source above which the shard is to go
   *     on, or zero for the beginning of a new epoch
   * @param ended the last reports of the tables that will not start again
   */
  public static void commit(
      int shard,
      ShardLog log,
      Catalog.Binding binding,
      LongSupplier present,
      boolean paused,
      List<Lane> ended) {
    // The journal's end comes first, so that no batch below it has anything above the position.
    long offset = log.takeOver(List.of()).journalEnd();
    long pos = present.getAsLong();
    long boot = pos == 0 ? Sequencer.UNKNOWN_BOOT : binding.boot();
    JournalPosition at = new JournalPosition(offset, binding.epoch(), boot, Cursor.after(pos));
    MergerState state = MergerState.blank(binding.epoch(), paused);
    for (Lane lane : ended) {
      ShardProgress last = requireNonNull(lane.lastReport());
      log.output().schema(lane, last.lanes().getFirst().seq() + 1, last.pos());
    }
    AtomicBoolean committed = new AtomicBoolean();
    log.seek(offset);
    log.afterNextCommit(() -> committed.set(true));
    log.commit(
        new Checkpoint.Place(at, 0).encode(),
        new Checkpoint(at, at, state, binding.history().seqBase()).encode(),
        ShardProgress.blank(shard, binding.epoch(), pos, paused));
    while (!committed.get()) {
      // This throws if the commit has failed.
      var _ = log.poll(WAIT_MILLIS);
    }
  }
}

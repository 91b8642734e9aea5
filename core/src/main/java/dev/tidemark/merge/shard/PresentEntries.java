package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.model.mark.Mark;

/** Gives a merger the entries of its own history, and ends its run where that history does. */
final class PresentEntries implements Sequencer.Listener {
  private final Merger merger;
  private final long seqBase;
  private boolean hasLanes;

  PresentEntries(Merger merger, Checkpoint saved) {
    this.merger = merger;
    seqBase = saved.seqBase();
    hasLanes = saved.merger().hasMarkedLanes();
  }

  @Override
  public void accept(Entry entry) {
    if (entry instanceof Entry.Marked(long _, Mark.ForTable mark)) {
      if (mark instanceof Mark.Start start && start.seqBase() < seqBase) {
        // Its writer did not know of the loss, so the table would use its seqs again.
        return;
      }
      hasLanes = true;
    }
    merger.accept(entry);
  }

  @Override
  public void gap(long from, long to) {
    merger.gap(from, to);
  }

  @Override
  public void journalLost() {
    throw JournalLostException.ofEnd();
  }

  @Override
  public void restart(int epoch, long pos) {
    if (hasLanes) {
      throw JournalLostException.ofEarlierEpoch();
    }
    merger.restart(epoch, pos);
  }
}

package dev.tidemark.merge.shard;

import dev.tidemark.merge.merger.Merger;
import java.util.LongSummaryStatistics;

/**
 * Bounds how much journal a successor reads again. At each step of the journal, it has the merger
 * archive the windows that reach back before the last step, and it deletes archives after their
 * use.
 */
final class Archiving {
  private final ShardLog log;
  private final Merger merger;
  private long stepPos;
  private long journalBytes;
  private long endOffset;
  private long trimmedOffset;

  Archiving(ShardLog log, Merger merger, long savedPos) {
    this.log = log;
    this.merger = merger;
    stepPos = savedPos;
    endOffset = merger.archivedOffsets().getMax() + 1;
  }

  void read(int batchBytes) {
    journalBytes += batchBytes;
  }

  /** The next commit must save the state, as only that frees what is deleted after it. */
  void beforeSave(long pos) {
    if (journalBytes >= log.windowStore().stepBytes()) {
      merger.archiveWindows(stepPos);
      stepPos = pos;
      journalBytes = 0;
    }
    LongSummaryStatistics needed = merger.archivedOffsets();
    endOffset = Math.max(endOffset, needed.getMax() + 1);
    long floor = Math.min(needed.getMin(), endOffset);
    if (floor > trimmedOffset) {
      trimmedOffset = floor;
      log.afterNextCommit(() -> log.windowStore().trim(floor));
    }
  }
}

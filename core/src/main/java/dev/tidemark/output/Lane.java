package dev.tidemark.output;

import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import org.jspecify.annotations.Nullable;

/**
 * One lane of a table: the rows that share a partition, a merger and a run of seq.
 *
 * @param freshSeq where a format without truncates last began again, with earlier records left
 *     standing; zero if it never did
 * @param lastReport only in the schema record with which a forgotten lane ends
 */
public record Lane(Capture capture, int index, long freshSeq, @Nullable ShardProgress lastReport) {
  public Lane(Capture capture, int index, long freshSeq) {
    this(capture, index, freshSeq, null);
  }

  public Lane(Capture capture, int index) {
    this(capture, index, 0);
  }
}

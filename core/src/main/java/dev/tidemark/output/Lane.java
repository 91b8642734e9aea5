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
 * @param epoch of the records' positions; zero for the first, which records do not name
 * @param earlySeq only in a schema record: the first early record that it describes
 */
public record Lane(
    Capture capture,
    int index,
    long freshSeq,
    @Nullable ShardProgress lastReport,
    int epoch,
    long earlySeq) {
  public Lane(Capture capture, int index, long freshSeq, @Nullable ShardProgress lastReport) {
    this(capture, index, freshSeq, lastReport, 0, 0);
  }

  public Lane(Capture capture, int index, long freshSeq) {
    this(capture, index, freshSeq, null);
  }

  public Lane(Capture capture, int index) {
    this(capture, index, 0);
  }

  public Lane inEpoch(int present) {
    return present <= 1 ? this : new Lane(capture, index, freshSeq, lastReport, present, earlySeq);
  }

  public Lane describingEarly(long fromSeq) {
    return new Lane(capture, index, freshSeq, lastReport, epoch, fromSeq);
  }
}

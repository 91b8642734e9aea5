package dev.tidemark.output;

import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane of a table: the rows that share a partition, a merger and a run of seq.
 *
 * @param freshSeq where a format without truncates last began again, with earlier records left
 *     standing; zero if it never did
 * @param lastReport only in the schema record with which a forgotten lane ends
 * @param relations only with a last report: those that had the name while the lane lasted
 * @param epoch of the records' positions; zero for the first, which records do not name
 * @param earlySeq only in a schema record: the first early record that it describes
 * @param earlyShape only in a schema record: that of early records, if it is not the capture's
 * @param alteration only in a schema record: what the lane's rows undergo as this shape begins
 * @param attachment only in a schema record: how the table hangs now. The capture's may be that of
 *     the rows in its topic.
 * @param live only in a schema record: whether the lane's copy or repair has ended there
 */
public record Lane(
    Capture capture,
    int index,
    long freshSeq,
    @Nullable ShardProgress lastReport,
    List<Long> relations,
    int epoch,
    long earlySeq,
    @Nullable Shape earlyShape,
    @Nullable Alteration alteration,
    @Nullable Attachment attachment,
    boolean live) {
  public Lane(Capture capture, int index, long freshSeq, @Nullable ShardProgress lastReport) {
    this(
        capture,
        index,
        freshSeq,
        lastReport,
        List.of(),
        0,
        0,
        null,
        null,
        capture.shape().attachment(),
        false);
  }

  public Lane(Capture capture, int index, long freshSeq) {
    this(capture, index, freshSeq, null);
  }

  public Lane(Capture capture, int index) {
    this(capture, index, 0);
  }

  public Lane inEpoch(int present) {
    return present <= 1
        ? this
        : new Lane(
            capture,
            index,
            freshSeq,
            lastReport,
            relations,
            present,
            earlySeq,
            earlyShape,
            alteration,
            attachment,
            live);
  }

  public Lane withRelations(List<Long> gone) {
    return new Lane(
        capture,
        index,
        freshSeq,
        lastReport,
        gone,
        epoch,
        earlySeq,
        earlyShape,
        alteration,
        attachment,
        live);
  }

  public Lane describingEarly(long fromSeq, @Nullable Shape shape) {
    return new Lane(
        capture,
        index,
        freshSeq,
        lastReport,
        relations,
        epoch,
        fromSeq,
        shape,
        alteration,
        attachment,
        live);
  }

  public Lane altered(Alteration by) {
    return new Lane(
        capture,
        index,
        freshSeq,
        lastReport,
        relations,
        epoch,
        earlySeq,
        earlyShape,
        by,
        attachment,
        live);
  }

  public Lane attached(@Nullable Attachment now) {
    return new Lane(
        capture,
        index,
        freshSeq,
        lastReport,
        relations,
        epoch,
        earlySeq,
        earlyShape,
        alteration,
        now,
        live);
  }

  public Lane goneLive() {
    return new Lane(
        capture,
        index,
        freshSeq,
        lastReport,
        relations,
        epoch,
        earlySeq,
        earlyShape,
        alteration,
        attachment,
        true);
  }
}

package dev.tidemark.output;

import dev.tidemark.model.row.Segment;
import java.util.List;
import java.util.function.BiConsumer;

/** Walks what a merger emitted as rows of output, which is what every format is made of. */
public final class Rows {
  private Rows() {}

  public static void of(
      List<Change> run, RecordFlags ending, BiConsumer<OutputRow, RecordFlags> sink) {
    for (int index = 0; index < run.size(); index++) {
      Change change = run.get(index);
      sink.accept(
          new OutputRow(
              change.seq(),
              change.pos(),
              Op.of(change),
              1,
              change.before(),
              change.after(),
              change.txid(),
              change.commitMicros(),
              change.origin()),
          index == run.size() - 1 ? ending : RecordFlags.MORE);
    }
  }

  /** Numbers the entries one by one. */
  public static void of(
      long firstSeq,
      long pos,
      long commitMicros,
      Segment rows,
      boolean repair,
      RecordFlags ending,
      BiConsumer<OutputRow, RecordFlags> sink) {
    Change.Origin origin = repair ? Change.Origin.REPAIR : null;
    long lastSeq = firstSeq + rows.entries() - 1;
    long[] nextSeq = {firstSeq};
    rows.forEach((image, count) -> {
      long seq = nextSeq[0]++;
      sink.accept(
          count > 0
              ? new OutputRow(seq, pos, Op.READ, count, null, image, 0, commitMicros, origin)
              : new OutputRow(seq, pos, Op.DELETE, -count, image, null, 0, commitMicros, origin),
          seq == lastSeq ? ending : RecordFlags.MORE);
    });
  }
}

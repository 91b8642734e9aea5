package dev.tidemark.kafka.upgrade;

import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Scan;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks for a torn commit that has no manifest, at the end of one partition. Each record says at
 * which position it was made, and so whether the last checkpoint counts it. One that it counts must
 * be committed, and one that it does not must be aborted.
 */
final class TearScan implements Scan {
  /** Enough to reach the last record, behind the markers that fences repeat. */
  private static final int LAST_OFFSETS = 16;

  private final Cursor committed;
  private final long from;
  private final long end;
  private final boolean keepsRecords;
  private final List<LooseRecord> open = new ArrayList<>();
  private final List<LooseRecord> lacking = new ArrayList<>();
  private boolean hasCounted;
  private boolean hasUncounted;
  private boolean isBehind;
  private boolean isAhead;

  private TearScan(Cursor committed, long from, long end, boolean keepsRecords) {
    this.committed = committed;
    this.from = from;
    this.end = end;
    this.keepsRecords = keepsRecords;
  }

  static TearScan ofLastRecords(Cursor committed, long end) {
    return new TearScan(committed, Math.max(0, end - LAST_OFFSETS), end, false);
  }

  /** One that also has the {@link #lacking} records. */
  static TearScan ofAll(Cursor committed, long end) {
    return new TearScan(committed, 0, end, true);
  }

  /** Whether it ends with aborted records that the checkpoint counts. */
  boolean isBehind() {
    return isBehind;
  }

  /** Whether it ends with committed records that the checkpoint does not count. */
  boolean isAhead() {
    return isAhead;
  }

  List<LooseRecord> lacking() {
    return lacking;
  }

  void take(StoredBatch batch) {
    if (batch.producer().equals(Manifest.Producer.NONE)) {
      return;
    }
    batch.forEach(record ->
        record.headers().stream()
            .filter(header -> header.getKey().equals(Headers.POS))
            .forEach(header -> take(record, Long.parseLong(header.getValue().text()))));
  }

  private void take(LooseRecord record, long pos) {
    // A commit inside a source transaction has records of that position on both sides.
    boolean isCounted = Cursor.after(pos).compareTo(committed) <= 0;
    hasCounted |= isCounted;
    hasUncounted |= pos > committed.pos();
    if (isCounted && keepsRecords) {
      open.add(record);
    }
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    if (commits && (hasCounted || hasUncounted)) {
      isBehind = false;
      isAhead = hasUncounted;
      lacking.clear();
    } else if (!commits) {
      isBehind |= hasCounted;
      lacking.addAll(open);
    }
    open.clear();
    hasCounted = false;
    hasUncounted = false;
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public boolean isDone(long offset) {
    return offset >= end;
  }
}

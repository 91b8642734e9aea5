package dev.tidemark.copy.reader;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.row.RowMultiset;
import java.util.List;

/**
 * Looks for the first record that a repair must subtract from each lane. A retention takes the
 * oldest first, so this spares the source a scan that could only end in a fresh copy.
 */
final class ExpiryProbe implements AutoCloseable {
  private final RowMultiset discarded;
  private final OutputSubtractor subtractor;

  ExpiryProbe(JobContext context, Repair repair) {
    discarded = context.limits().newTally(context.capture());
    // Compaction takes records too, and only all that remain can show whether a row is missing.
    List<Repair.Records> firsts =
        context.capture().isCompacted()
            ? List.of()
            : repair.lanes().stream().map(Repair.Records::onlyFirst).toList();
    subtractor = new OutputSubtractor(context, discarded, firsts, false, null);
  }

  /** Returns {@code IDLE} once it has its answer. */
  TaskRunner.Step step(long nowMillis) {
    return subtractor.step(nowMillis);
  }

  boolean foundAll() {
    return subtractor.digest() != null;
  }

  @Override
  public void close() {
    discarded.close();
  }
}

package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.merge.delivery.Destination;
import java.util.ArrayList;
import java.util.List;

/** What one shard's partitions hold of commits that the simulated Kafka may have torn. */
final class Tears {
  /**
   * A commit's report.
   *
   * @param show lets the nodes read it
   * @param judge waits for the whole commit, as a consumer waits for what a report counts
   */
  record Report(Runnable show, Runnable judge) {}

  /** A report and its marker, which share an offset here. */
  record Reported(Report report, int producer, boolean isCommitted, boolean isTorn) {}

  /** A torn commit's records in one partition, and the offsets that they span with their marker. */
  record Part(Destination in, List<Oracle.Sent> records, long from, long end, boolean isAborted) {}

  /** Those that no loss has touched. Empty unless a commit is torn. */
  final List<Part> parts = new ArrayList<>();

  /** The others, whose loss may hide the tear. */
  final List<Part> lost = new ArrayList<>();

  final List<Attempt> attempts = new ArrayList<>();
  final List<Reported> reports = new ArrayList<>();

  /** The epoch of the owner that has committed the saved offsets. */
  int savedBy;

  /** So many of the next commits get their markers by chance. */
  int due;

  /** Null unless a commit is torn. */
  private Runnable awaitsFinish;

  /** Whether the checkpoints themselves show that the torn commit counts. */
  boolean isSaved() {
    return attempts.size() == 1 && attempts.getFirst().isCommitted();
  }

  boolean isTorn() {
    return awaitsFinish != null;
  }

  /** A transaction has got at least one commit marker. */
  void committed(Report report, boolean finishes, boolean isWhole) {
    if (!lost.isEmpty() && isTorn() && !finishes) {
      committed(null, true, true);
    }
    lost.clear();
    Oracle.require(finishes == isTorn(), "torn: %b, but a commit finishes: %b", isTorn(), finishes);
    Runnable judge = finishes ? awaitsFinish : report == null ? () -> {} : report.judge();
    awaitsFinish = isWhole ? null : judge;
    if (isWhole) {
      judge.run();
    }
  }
}

package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.Attempt;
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
  record Reported(Report report, int producer, boolean isCommitted) {}

  final List<Attempt> attempts = new ArrayList<>();
  final List<Reported> reports = new ArrayList<>();

  /** The epoch of the owner that has committed the saved offsets. */
  int savedBy;

  /** So many of the next commits get their markers by chance. */
  int due;

  /** Null unless a commit is torn. */
  private Runnable awaitsFinish;

  boolean isTorn() {
    return awaitsFinish != null;
  }

  /** A transaction has got at least one commit marker. */
  void committed(Report report, boolean finishes, boolean isWhole) {
    Oracle.require(finishes == isTorn(), "torn: %b, but a commit finishes: %b", isTorn(), finishes);
    Runnable judge = finishes ? awaitsFinish : report == null ? () -> {} : report.judge();
    awaitsFinish = isWhole ? null : judge;
    if (isWhole) {
      judge.run();
    }
  }
}

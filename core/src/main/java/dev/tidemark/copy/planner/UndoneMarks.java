package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Task.Urgency;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.merger.CopyView;

/**
 * Tells a mark that a failover has undone from one that the merger has yet to reach.
 *
 * <p>A promoted standby can lack the last marks of a copy and no change. Then there is no gap, and
 * on a quiet source the log may never come to those marks' positions again. So when a wait grows
 * long, a reader is asked for one more mark. If that lies lower, the awaited one is gone.
 */
final class UndoneMarks {
  private final TaskDispatcher dispatcher;
  private long askedMillis = Long.MIN_VALUE;
  private long askedTask;
  private boolean isWanted;

  /** A mark that was written after {@code answeredMillis} has returned this position. */
  private long answeredPos;

  private long answeredMillis = Long.MIN_VALUE;

  UndoneMarks(TaskDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** For a position that the merger has not reached, and that was known by {@code knownMillis}. */
  boolean includes(long pos, long knownMillis) {
    long sinceMillis = Math.max(knownMillis, askedMillis);
    isWanted |= dispatcher.nowMillis() - sinceMillis > Work.GiveUp.PROBE_MILLIS;
    return knownMillis < answeredMillis && answeredPos < pos;
  }

  /** Has a mark written for this table, if some wait has grown long. */
  void ask(CopyView table, IssuedTasks tasks) {
    if (isWanted && dispatcher.readerCount() > 0) {
      isWanted = false;
      askedMillis = dispatcher.nowMillis();
      askedTask = tasks.issue(table, Urgency.CHORE, Work.GiveUp.PROBE).id();
    }
  }

  /** Returns whether this finished task is the one that was last asked for a mark. */
  boolean isAnsweredBy(TaskStatus finished) {
    if (finished.id() != askedTask) {
      return false;
    }
    answeredPos = finished.pos();
    answeredMillis = askedMillis;
    return true;
  }
}

package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.TaskStatus.Phase;
import java.util.Set;

/** A task that a planner has issued or adopted, and what was last heard of it. */
final class IssuedTask {
  private static final long SILENCE_MILLIS = 2_000;
  private static final long MAX_SILENCE_MILLIS = 30_000;

  /** A node that has lost its readers is dead or about to hand its tasks back. */
  private static final long DISMISSED_SILENCE_MILLIS = 600;

  /** The position that a mark returns may lie a little below the mark's own. */
  static final long SETTLE_MILLIS = 1_000;

  private static final long NEVER = Long.MAX_VALUE;

  final String node;
  private TaskStatus status;
  private long phaseMillis;
  private long heardMillis;
  private long beatMillis;
  private long mergedMillis = NEVER;
  private boolean raced;

  IssuedTask(String node, TaskStatus status, long nowMillis) {
    this.node = node;
    this.status = status;
    phaseMillis = nowMillis;
    heardMillis = nowMillis;
    beatMillis = nowMillis;
  }

  TaskStatus status() {
    return status;
  }

  long id() {
    return status.id();
  }

  boolean is(TaskStatus.Kind kind) {
    return status.kind() == kind;
  }

  /** Whether it is a part of a scan, and so stages nothing for a merger. */
  boolean scans() {
    return is(TaskStatus.Kind.SCAN) || is(TaskStatus.Kind.PIECE);
  }

  boolean is(Phase phase) {
    return status.phase() == phase;
  }

  void hear(TaskStatus news, long nowMillis) {
    if (news.phase() != status.phase()) {
      phaseMillis = nowMillis;
      beatMillis = nowMillis;
    }
    if (news.beats() != status.beats()) {
      beatMillis = nowMillis;
    }
    heardMillis = nowMillis;
    status = news;
  }

  /** The planner was not listening for this long. */
  void excuse(long millis) {
    heardMillis += millis;
    beatMillis += millis;
  }

  long millisInPhase(long nowMillis) {
    return nowMillis - phaseMillis;
  }

  /** The longer a task has run, the more a wrong guess would throw away. */
  boolean silent(long nowMillis, boolean nodeHasReaders) {
    long patience = Math.min(MAX_SILENCE_MILLIS, SILENCE_MILLIS + runMillis(heardMillis) / 10);
    return nowMillis - heardMillis > (nodeHasReaders ? patience : DISMISSED_SILENCE_MILLIS);
  }

  boolean stalled(long nowMillis, long patienceMillis) {
    return is(Phase.RUNNING) && nowMillis - beatMillis > patienceMillis + runMillis(beatMillis) / 4;
  }

  /** Lets the task run on, while its work is handed out again. */
  void race() {
    raced = true;
  }

  boolean raced() {
    return raced && !status.phase().ended();
  }

  /**
   * Whether the task has staged, or may stage, rows that a merger at this position has not seen.
   */
  boolean inFlight(long pos) {
    return is(Phase.FINISHED) ? pos < status.pos() : !raced;
  }

  /** Whether it is a survey or a read that has finished with fewer bytes than this. */
  boolean endedBelow(long bytes) {
    return is(Phase.FINISHED)
        && (is(TaskStatus.Kind.SURVEY) || (is(TaskStatus.Kind.READ) && status.bytes() < bytes));
  }

  /** Takes the mergers' position, and returns whether it has just now passed the task's marks. */
  boolean passedBy(long pos, long nowMillis) {
    boolean passed = mergedMillis == NEVER && is(Phase.FINISHED) && pos >= status.pos();
    if (passed) {
      mergedMillis = nowMillis;
    }
    return passed;
  }

  /** Whether the merger's view now shows all that the task did. */
  boolean settled(Set<Long> windows, long nowMillis) {
    // The window was opened below that position, so if it is gone, the last mark has closed it.
    boolean closed = status.read() != 0 && !windows.contains(status.read());
    return mergedMillis != NEVER
        && (closed || status.pos() == 0 || nowMillis - mergedMillis > SETTLE_MILLIS);
  }

  private long runMillis(long untilMillis) {
    return is(Phase.RUNNING) ? untilMillis - phaseMillis : 0;
  }
}

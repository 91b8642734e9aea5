package dev.tidemark.checker.evidence;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What a test has done that lets the pipeline relax a promise. A gap, a truncate or a repair is
 * right after some faults and wrong after others, and only the test knows which it has caused. If
 * it declares them all, then each of those without a cause is a finding. Safe to share between
 * threads.
 */
public final class Causes {
  private final boolean complete;
  private final Map<String, Long> disturbed = new ConcurrentHashMap<>();
  private final List<Excuse> excuses = new CopyOnWriteArrayList<>();
  private volatile long witnessedPos = Long.MAX_VALUE;

  public enum Kind {
    /** Changes could not be read from the log, so there may be a gap. */
    LOST_LOG,
    /** An internal topic was deleted, so there may be a gap, and a truncate at which seq jumps. */
    LOST_TOPIC,
    /** DDL fired no trigger, so rows may be wrong until it is found. */
    HIDDEN_DDL,
    /** The table may be failed, and have a gap. */
    UNPUBLISHED,
    /** The table is dropped or detached while it is live, which its last records must say. */
    DROPPED_LIVE,
    /** It is so under {@code on_drop = "ignore"}, and its rows must stay. */
    IGNORED
  }

  /** It holds at both of its ends. */
  private record Excuse(Kind kind, String table, long fromPos, long toPos) {}

  private Causes(boolean complete) {
    this.complete = complete;
  }

  /** Anything may have happened, so whatever the pipeline announces is accepted. */
  public static Causes unknown() {
    return new Causes(false);
  }

  /**
   * The test declares every cause, starts the checker before the nodes, and stops writing before
   * the check. It restores no source, drops no table, and only ever adds columns.
   */
  public static Causes declared() {
    return new Causes(true);
  }

  public boolean complete() {
    return complete;
  }

  /**
   * Every table was live at this position, and all later DDL is a {@code Migration}. So each later
   * change owes an event, also in a table that is new or is dropped.
   */
  public void witnessDdlFrom(long pos) {
    witnessedPos = pos;
  }

  /** {@code Long.MAX_VALUE} if the history may lack DDL. */
  public long witnessedPos() {
    return witnessedPos;
  }

  public boolean witnessesDdl() {
    return witnessedPos != Long.MAX_VALUE;
  }

  /** From this position on, the table may be copied or repaired again. */
  public void disturb(String table, long pos) {
    disturbed.merge(table, pos, Math::min);
  }

  /** With a {@code toPos} of {@code Long.MAX_VALUE}, the excuse lasts until {@link #endAt}. */
  public void excuse(Kind kind, String table, long fromPos, long toPos) {
    excuses.add(new Excuse(kind, table, fromPos, toPos));
  }

  public boolean anyOpen() {
    return excuses.stream().anyMatch(one -> one.toPos == Long.MAX_VALUE);
  }

  public void endAt(long pos) {
    excuses.replaceAll(
        one -> new Excuse(one.kind, one.table, one.fromPos, Math.min(one.toPos, pos)));
  }

  /** Takes back all that was declared, so that a test can see the checker object. */
  public void withdraw() {
    disturbed.clear();
    excuses.clear();
  }

  /** Below this position the table has had no cause for a repair, so no row of it may be stale. */
  public long disturbedFrom(String table) {
    return complete ? disturbed.getOrDefault(table, Long.MAX_VALUE) : Long.MIN_VALUE;
  }

  public boolean declares(Kind kind, String table, long pos) {
    for (Excuse one : excuses) {
      if (one.kind == kind && one.fromPos <= pos && pos <= one.toPos && one.table.equals(table)) {
        return true;
      }
    }
    return false;
  }

  /** Whether such a cause had begun by this position, though it may have ended. */
  public boolean declaresBy(Kind kind, String table, long pos) {
    return excuses.stream()
        .anyMatch(one -> one.kind == kind && one.fromPos <= pos && one.table.equals(table));
  }

  public boolean mayHaveLostATopicSince(long pos) {
    return !complete
        || excuses.stream().anyMatch(one -> one.kind == Kind.LOST_TOPIC && pos <= one.toPos);
  }
}

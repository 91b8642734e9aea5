package dev.tidemark.merge.merger;

import dev.tidemark.model.progress.LaneProgress.Gap;
import org.jspecify.annotations.Nullable;

/**
 * Which of a table's changes are events. A lane drops a change only while this is stopped, and it
 * cannot leave that phase without announcing a gap that reaches back to where it stopped.
 *
 * <pre>
 * stopped ── resume: a gap ──► joining ── barrier: the gap is extended ──► steady
 *    ▲                            │                                          │
 *    └──────────── stop ──────────┴──────────────────────────────────────────┘
 * </pre>
 *
 * <p>A source decides whether to log a change when it is made, not when it commits. So a
 * transaction that was open while the table was not logged can commit after the start and still
 * lack changes. While joining, the changes that do arrive are events, but the gap stays open.
 */
final class EventContinuity {
  private enum Phase {
    STOPPED,
    JOINING,
    STEADY
  }

  private Phase phase;

  /** Unless steady: every change up to here is an event, or is in a gap that was announced. */
  private long eventsTo;

  private @Nullable Gap gap;
  private boolean gapIsUnreported;

  /** Whether no table is known to have had the name since it stopped, so that nothing is missed. */
  private boolean vacant;

  /** Whether the table that has vacated the name may have had changes under another. */
  private boolean strayed;

  /** Whether it stopped at the table's drop, so that this table cannot have the name again. */
  private boolean dropped;

  EventContinuity(SavedLane saved) {
    phase = !saved.following() ? Phase.STOPPED : saved.joining() ? Phase.JOINING : Phase.STEADY;
    eventsTo = saved.followedToPos();
    gap = saved.gap();
    vacant = saved.vacant();
    strayed = saved.strayed();
    dropped = saved.dropped();
  }

  /** Whether the relation's changes belong to this table. */
  boolean isActive() {
    return phase != Phase.STOPPED;
  }

  boolean isJoining() {
    return phase == Phase.JOINING;
  }

  /** Null while every change is an event. */
  @Nullable Long eventsTo() {
    return phase == Phase.STEADY ? null : eventsTo;
  }

  @Nullable Gap gap() {
    return gap;
  }

  /** For a table of which no earlier change is owed to consumers. */
  void begin() {
    phase = Phase.STEADY;
  }

  /** Changes above {@code pos} may have no events. */
  void stop(long pos) {
    eventsTo = phase == Phase.STEADY ? pos : Math.min(eventsTo, pos);
    phase = Phase.STOPPED;
    vacant = false;
    strayed = false;
    dropped = false;
  }

  /** As {@link #stop}, because the table has left its name or is no longer wanted. */
  void vacate(long pos) {
    boolean missesNothing = vacant || phase == Phase.STEADY;
    stop(pos);
    vacant = missesNothing;
  }

  /** To be called after {@link #vacate}. */
  void noteDrop() {
    dropped = true;
  }

  boolean stoppedAtADrop() {
    return dropped;
  }

  /** Some table may have had the name after all. */
  void doubtVacancy() {
    vacant = false;
  }

  boolean isVacant() {
    return vacant;
  }

  /** The log has, or may lack, a change of the relation that last had the name. */
  void overhearChange() {
    strayed = vacant;
  }

  /**
   * The log has DDL on that relation. Its changes under another name are left to the first gap of
   * that name, but there is none if it loses that name too before the coordinator has seen it.
   */
  void overhearDdl() {
    vacant &= !strayed;
  }

  boolean hasStrayed() {
    return strayed;
  }

  void resume(long pos) {
    if (phase == Phase.STOPPED) {
      announce(eventsTo, pos);
      phase = Phase.JOINING;
    }
  }

  /** The lane ends at {@code pos}, so no later start will announce what it has missed. */
  void abandon(long pos) {
    if (!vacant && eventsTo < pos - 1) {
      announce(eventsTo, pos);
    }
  }

  /** Every transaction that was open at the start has ended by {@code pos}. */
  void passBarrier(long pos) {
    if (phase == Phase.JOINING) {
      announce(eventsTo, pos);
      phase = Phase.STEADY;
    }
  }

  /** A report has room for one gap, which must cover all since the report before. */
  void announce(long from, long to) {
    gap = new Gap(gapIsUnreported && gap != null ? Math.min(gap.from(), from) : from, to);
    gapIsUnreported = true;
  }

  /** A gap of the former history may end above all of this one's, and so would hide them. */
  void restored(long pos) {
    if (gap != null) {
      announce(0, pos);
    }
  }

  void reported() {
    gapIsUnreported = false;
  }
}

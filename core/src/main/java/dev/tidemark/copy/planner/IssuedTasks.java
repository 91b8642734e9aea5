package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.TaskStatus.Kind;
import dev.tidemark.copy.task.TaskStatus.Phase;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.merger.CopyView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The tasks of one table's generation. It gives up on those that fail, fall silent or stall. */
final class IssuedTasks {
  private static final long RACE_MILLIS = 3_000;
  private static final long QUEUE_MILLIS = 1_000;
  private static final long MAX_BACK_OFF_MILLIS = 5_000;

  private final TaskDispatcher dispatcher;
  private final Map<Long, IssuedTask> issuedTasks = new LinkedHashMap<>();

  /**
   * Doubles with each race, so that a source that is slow for everyone is not read over and over.
   */
  private long patienceMillis = RACE_MILLIS;

  private final UndoneMarks undone;
  private final LongConsumer merged;
  private long backOffMillis;
  private long failedMillis;

  /** {@code merged} is told how long each chunk waited for the mergers. */
  IssuedTasks(TaskDispatcher dispatcher, UndoneMarks undone, LongConsumer merged) {
    this.undone = undone;
    this.merged = merged;
    this.dispatcher = dispatcher;
  }

  Stream<IssuedTask> all() {
    return issuedTasks.values().stream();
  }

  /** Those that stand in the way of another task for the same work. */
  Stream<IssuedTask> standing(Kind kind) {
    return all().filter(issued -> issued.is(kind) && !issued.raced());
  }

  int inFlight(long pos) {
    int count = 0;
    for (IssuedTask issued : issuedTasks.values()) {
      count += !issued.scans() && issued.inFlight(pos) ? 1 : 0;
    }
    return count;
  }

  /**
   * As {@link #inFlight}, but without the tasks that have finished with fewer bytes than this. A
   * table begins with a survey and a read that is usually empty, which would fill its first round.
   */
  int chunksInFlight(long pos, long leastBytes) {
    return inFlight(pos)
        - (int)
            all().filter(issued -> issued.inFlight(pos) && issued.endedBelow(leastBytes)).count();
  }

  boolean backingOff() {
    return backOffMillis > 0 && dispatcher.nowMillis() - failedMillis < backOffMillis;
  }

  IssuedTask issue(CopyView table, Task.Urgency urgency, Work work) {
    IssuedTask issued = dispatcher.issue(table, urgency, work);
    issuedTasks.put(issued.id(), issued);
    return issued;
  }

  void hear(String node, TaskStatus status) {
    IssuedTask issued =
        issuedTasks.computeIfAbsent(status.id(), _ -> dispatcher.adopt(node, status));
    long ranMillis = issued.millisInPhase(dispatcher.nowMillis());
    issued.hear(status, dispatcher.nowMillis());
    if (issued.is(Phase.FINISHED) && undone.isAnsweredBy(status)) {
      dispatcher.release(node, status.id());
      drop(issued);
    } else if (issued.is(Phase.FINISHED)) {
      backOffMillis = 0;
      patienceMillis = Math.clamp(4 * ranMillis, RACE_MILLIS, patienceMillis);
      dispatcher.release(node, status.id());
    } else if (issued.is(Phase.FAILED)) {
      if (!backingOff()) {
        backOffMillis = Math.clamp(2 * backOffMillis, 50, MAX_BACK_OFF_MILLIS);
        failedMillis = dispatcher.nowMillis();
      }
      dispatcher.shun(node);
      drop(issued);
    }
  }

  /** {@code pos} is what all of the table's lanes have reached. */
  void review(long pos, Set<Long> windows, long unwatchedMillis) {
    long now = dispatcher.nowMillis();
    long patience = patienceMillis;
    for (IssuedTask issued : List.copyOf(issuedTasks.values())) {
      issued.excuse(unwatchedMillis);
      boolean hasReaders = dispatcher.hasReaders(issued.node);
      if (issued.is(Phase.FINISHED)) {
        if (issued.passedBy(pos, now) && (issued.is(Kind.READ) || issued.is(Kind.FOLD))) {
          merged.accept(issued.millisInPhase(now));
        }
        if (issued.settled(windows, now)
            || (issued.inFlight(pos)
                && undone.includes(issued.status().pos(), now - issued.millisInPhase(now)))) {
          issuedTasks.remove(issued.id());
        }
      } else if (issued.silent(now, hasReaders)) {
        dispatcher.shun(issued.node);
        drop(issued);
      } else if (issued.is(Phase.QUEUED)) {
        boolean stuck =
            issued.millisInPhase(now) > QUEUE_MILLIS && dispatcher.hasRoomBeside(issued.node);
        if (stuck || !hasReaders) {
          dispatcher.foundBusy(issued.node);
          drop(issued);
        }
      } else if (!issued.raced() && issued.stalled(now, patience)) {
        dispatcher.shun(issued.node);
        issued.race();
        patienceMillis = 2 * patience;
      }
    }
  }

  void drop(IssuedTask issued) {
    issuedTasks.remove(issued.id());
    if (!issued.is(Phase.FINISHED)) {
      dispatcher.release(issued.node, issued.id());
    }
  }

  void dropIf(Predicate<IssuedTask> test) {
    all().filter(test).toList().forEach(this::drop);
  }
}

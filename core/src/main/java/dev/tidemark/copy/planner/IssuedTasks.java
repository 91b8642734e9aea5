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

  private final Dispatcher dispatcher;
  private final Map<Long, IssuedTask> issuedTasks = new LinkedHashMap<>();

  /**
   * Doubles with each race, so that a source that is slow for everyone is not read over and over.
   */
  private long patienceMillis = RACE_MILLIS;

  private final LongConsumer merged;
  private long backOffMillis;
  private long failedMillis;

  /** {@code merged} is told how long each chunk waited for the mergers. */
  IssuedTasks(Dispatcher dispatcher, LongConsumer merged) {
    this.merged = merged;
    this.dispatcher = dispatcher;
  }

  Stream<IssuedTask> all() {
    return issuedTasks.values().stream();
  }

  /** Those that stand in the way of another task for the same work. */
  Stream<IssuedTask> standing(Kind kind) {
    return all().filter(claim -> claim.is(kind) && !claim.raced());
  }

  int inFlight(long pos) {
    int count = 0;
    for (IssuedTask claim : issuedTasks.values()) {
      count += !claim.is(Kind.SCAN) && claim.inFlight(pos) ? 1 : 0;
    }
    return count;
  }

  boolean backingOff() {
    return backOffMillis > 0 && dispatcher.nowMillis() - failedMillis < backOffMillis;
  }

  IssuedTask issue(CopyView table, Task.Urgency urgency, Work work) {
    IssuedTask claim = dispatcher.issue(table, urgency, work);
    issuedTasks.put(claim.id(), claim);
    return claim;
  }

  void hear(String node, TaskStatus status) {
    IssuedTask claim =
        issuedTasks.computeIfAbsent(status.id(), _ -> dispatcher.adopt(node, status));
    long ranMillis = claim.millisInPhase(dispatcher.nowMillis());
    claim.hear(status, dispatcher.nowMillis());
    if (claim.is(Phase.FINISHED)) {
      backOffMillis = 0;
      patienceMillis = Math.clamp(4 * ranMillis, RACE_MILLIS, patienceMillis);
      dispatcher.release(node, status.id());
    } else if (claim.is(Phase.FAILED)) {
      if (!backingOff()) {
        backOffMillis = Math.clamp(2 * backOffMillis, 50, MAX_BACK_OFF_MILLIS);
        failedMillis = dispatcher.nowMillis();
      }
      dispatcher.shun(node);
      drop(claim);
    }
  }

  /** {@code pos} is what all of the table's lanes have reached. */
  void review(long pos, Set<Long> windows, long unwatchedMillis) {
    long now = dispatcher.nowMillis();
    long patience = patienceMillis;
    for (IssuedTask claim : List.copyOf(issuedTasks.values())) {
      claim.excuse(unwatchedMillis);
      boolean hasSlots = dispatcher.hasSlots(claim.node);
      if (claim.is(Phase.FINISHED)) {
        if (claim.passedBy(pos, now) && (claim.is(Kind.READ) || claim.is(Kind.FOLD))) {
          merged.accept(claim.millisInPhase(now));
        }
        if (claim.settled(windows, now)) {
          issuedTasks.remove(claim.id());
        }
      } else if (claim.silent(now, hasSlots)) {
        dispatcher.shun(claim.node);
        drop(claim);
      } else if (claim.is(Phase.QUEUED)) {
        boolean stuck =
            claim.millisInPhase(now) > QUEUE_MILLIS && dispatcher.hasRoomBeside(claim.node);
        if (stuck || !hasSlots) {
          drop(claim);
        }
      } else if (!claim.raced() && claim.stalled(now, patience)) {
        dispatcher.shun(claim.node);
        claim.race();
        patienceMillis = 2 * patience;
      }
    }
  }

  void drop(IssuedTask claim) {
    issuedTasks.remove(claim.id());
    if (!claim.is(Phase.FINISHED)) {
      dispatcher.release(claim.node, claim.id());
    }
  }

  void dropIf(Predicate<IssuedTask> test) {
    all().filter(test).toList().forEach(this::drop);
  }
}

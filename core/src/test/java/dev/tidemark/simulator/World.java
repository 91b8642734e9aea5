package dev.tidemark.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Simulated time, chance and scheduling. Everything that happens follows from the seed. */
final class World {
  /** Unwinds the fibers of a dead host. */
  static final class Killed extends Error {
    private static final long serialVersionUID = 1;

    Killed() {
      super(null, null, false, false);
    }
  }

  private record Event(long millis, long order, Runnable action) {}

  /** A fiber, and which of its sleeps a wake-up is for. */
  private static final class Task {
    Fiber fiber;
    Host host;
    long sleep;
  }

  /** Wakes those who wait for something to change. */
  final class Bell {
    private final List<Runnable> waiters = new ArrayList<>();

    /** Returns whether the condition came to hold within the time. */
    boolean await(BooleanSupplier condition, long millis) {
      long deadline = now + millis;
      while (!condition.getAsBoolean()) {
        if (now >= deadline) {
          return false;
        }
        Runnable wake = waker();
        waiters.add(wake);
        after(deadline - now, wake);
        suspend();
      }
      return true;
    }

    void fire() {
      waiters.forEach(wake -> after(0, wake));
      waiters.clear();
    }
  }

  static final boolean TRACE = Boolean.getBoolean("trace");

  final long seed;
  final SplittableRandom random;
  final Map<String, Long> counters = new TreeMap<>();

  /** While true, calls are sometimes slow or fail for no reason. */
  boolean stormy = true;

  /** Whether the relay cuts transactions into batches of one row. */
  boolean hasTinyBatches;

  /** By fiber, the connection of its latest snapshot. */
  final Map<Object, Connection> readers = new HashMap<>();

  double failureRate;
  double stallRate;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
  private final Set<Task> tasks = new LinkedHashSet<>();
  private long now = 1_000_000;
  private long order;
  private Task current;
  private Throwable failure;

  World(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  /** Stands for the fiber that is running. */
  Object fiber() {
    return current;
  }

  long now() {
    return now;
  }

  long wallMillis() {
    return 1_800_000_000_000L + now;
  }

  /** Prints the course of a run, given -Dtrace=true. */
  void trace(Object event) {
    if (TRACE) {
      System.out.println(now + " " + event);
    }
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  void count(String what) {
    trace(what);
    counters.merge(what, 1L, Long::sum);
  }

  void after(long millis, Runnable action) {
    events.add(new Event(now + millis, order++, action));
  }

  void spawn(Host host, Runnable body) {
    Task task = new Task();
    task.host = host;
    task.fiber =
        new Fiber(() -> {
          try {
            if (!host.dead) {
              body.run();
            }
          } catch (Killed e) {
            count("fiber killed");
          } catch (RuntimeException | Error e) {
            failure = failure == null ? e : failure;
          }
          tasks.remove(task);
        });
    tasks.add(task);
    after(0, () -> wake(task, 0));
  }

  void sleep(long millis) {
    after(millis, waker());
    suspend();
  }

  /** The time that one message takes. */
  long latency() {
    return stormy && chance(stallRate) ? random.nextInt(1500) : random.nextInt(6);
  }

  boolean glitch() {
    return stormy && chance(failureRate);
  }

  /** Returns whether the condition came to hold within the time. Throws what any fiber threw. */
  boolean runUntil(BooleanSupplier condition, long millis) {
    long deadline = now + millis;
    long checked = 0;
    while (now < deadline && !events.isEmpty()) {
      Event event = events.remove();
      now = event.millis();
      event.action().run();
      if (failure != null) {
        throw new AssertionError("at " + now + " ms: " + failure, failure);
      }
      if (now >= checked + 100) {
        checked = now;
        if (condition.getAsBoolean()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Unwinds every fiber, so that spill files are closed. */
  void end() {
    for (Task task : List.copyOf(tasks)) {
      task.host.dead = true;
      wake(task, task.sleep);
    }
  }

  private Runnable waker() {
    Task task = current;
    long sleep = task.sleep;
    return () -> wake(task, sleep);
  }

  private void suspend() {
    Host host = current.host;
    if (!host.dead) {
      Fiber.suspend();
    }
    if (host.dead) {
      throw new Killed();
    }
  }

  private void wake(Task task, long sleep) {
    if (task.sleep != sleep) {
      return;
    }
    if (!task.host.dead && task.host.pausedUntil > now) {
      after(task.host.pausedUntil - now, () -> wake(task, sleep));
      return;
    }
    task.sleep++;
    current = task;
    task.fiber.resume();
  }
}

package dev.tidemark.copy.reader;

import dev.tidemark.bytes.LargeRowLock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Gives each of a node's readers a thread, and keeps their number to the node's share. */
public final class ReaderPool implements AutoCloseable {
  private static final long TICK_MILLIS = 50;
  private static final int AVERAGED_TICKS = 50;
  private static final long WAITING_MILLIS = 10;
  private static final long IDLE_MILLIS = 100;

  /** How long a reader that is taken away may go on with its task. */
  private static final long NOTICE_MILLIS = 300;

  private static final long CLOSE_MILLIS = 500;

  private static final Executor ASIDE =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("reader-aside").daemon().factory());

  private final ReadingPorts ports;
  private final Limits limits;
  private final TaskQueue taskQueue;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private volatile int readerCount;
  private final ReadCaps caps = new ReadCaps();
  private volatile double busyReaders;
  private boolean ticking;
  private boolean closed;

  public ReaderPool(ReadingPorts ports, Limits limits, TaskQueue taskQueue) {
    this.ports = ports;
    this.limits = limits;
    this.taskQueue = taskQueue;
  }

  public static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  public synchronized void resize(int share) {
    readerCount = closed ? 0 : share;
    List<Worker> active = new ArrayList<>(workers);
    active.removeIf(worker -> worker.retired);
    if (active.size() > readerCount) {
      Map<Worker, Long> stakes = new HashMap<>();
      active.forEach(worker -> stakes.put(worker, worker.runner.stake()));
      active.sort(Comparator.comparing(stakes::get));
      active.subList(0, active.size() - readerCount).forEach(Worker::retire);
    }
    if (readerCount > 0 && !ticking) {
      ticking = true;
      Thread.ofPlatform().name("reader-queue").daemon().start(this::tickWhileNeeded);
    }
    fill();
  }

  public void wake() {
    workers.forEach(worker -> LockSupport.unpark(worker.thread));
  }

  public ReadCaps caps() {
    return caps;
  }

  public Optional<String> lastingFailure() {
    return taskQueue.failingReads().lasting(nowMillis());
  }

  /** How many readers have lately been busy with the source, in thousandths. */
  public int busyThousandths() {
    return workers.isEmpty() ? 0 : (int) (1000 * busyReaders);
  }

  public int activeReads() {
    return (int) workers.stream().filter(worker -> worker.runner.stake() > 0).count();
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      resize(0);
      caps.lift();
    }
    workers.forEach(worker -> worker.runner.abort());
    long deadline = nowMillis() + CLOSE_MILLIS;
    while (!workers.isEmpty() && nowMillis() < deadline) {
      park(WAITING_MILLIS);
    }
  }

  /** A retired worker counts until it has closed its connection. */
  private synchronized void fill() {
    while (workers.size() < readerCount) {
      Worker worker = new Worker();
      workers.add(worker);
      worker.thread.start();
    }
  }

  private void tickWhileNeeded() {
    while (stillNeeded()) {
      long now = nowMillis();
      taskQueue.tick(now);
      long busy = workers.stream().filter(one -> !one.resting && !one.runner.isFolding()).count();
      double before = busyReaders;
      busyReaders = before + (busy - before) / AVERAGED_TICKS;
      for (Worker worker : workers) {
        if (worker.retired && now - worker.retiredMillis > NOTICE_MILLIS) {
          worker.runner.abort();
        }
      }
      park(TICK_MILLIS);
    }
  }

  private synchronized boolean stillNeeded() {
    fill();
    ticking = !workers.isEmpty();
    return ticking;
  }

  private static void park(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private final class Worker {
    final Thread thread = Thread.ofPlatform().name("reader").daemon().unstarted(this::run);
    final TaskRunner runner;
    volatile long retiredMillis;
    volatile boolean retired;
    volatile boolean resting;

    Worker() {
      runner =
          new TaskRunner(
              ports,
              taskQueue,
              () -> limits.sharedBy(readerCount),
              caps.newPace(this::readsFrom),
              this::runAside);
    }

    private String readsFrom() {
      return runner.readsFrom();
    }

    private void runAside(Runnable task) {
      ASIDE.execute(() -> {
        task.run();
        LockSupport.unpark(thread);
      });
    }

    void retire() {
      retiredMillis = nowMillis();
      runner.retire();
      retired = true;
      LockSupport.unpark(thread);
    }

    private void run() {
      try (runner) {
        while (true) {
          TaskRunner.Step step = LargeRowLock.step(() -> runner.step(nowMillis()));
          if (step == TaskRunner.Step.IDLE && retired) {
            return;
          }
          if (step != TaskRunner.Step.BUSY) {
            resting = true;
            park(step == TaskRunner.Step.IDLE ? IDLE_MILLIS : WAITING_MILLIS);
            resting = false;
          }
        }
      } finally {
        workers.remove(this);
      }
    }
  }
}

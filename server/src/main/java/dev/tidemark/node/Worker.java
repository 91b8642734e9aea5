package dev.tidemark.node;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.failure.Retryable;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that runs one role until it is stopped, and starts it over after a passing failure. */
final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long LONGEST_BACKOFF_MILLIS = 1000;
  private static final long RECOVERED_MILLIS = 3000;
  private static final long LOG_AGAIN_MILLIS = 30_000;
  private static final long WAIT_MILLIS = 10;

  private final Role role;
  private final Thread thread;
  private final ThreadCpuUsage coreUse;
  private volatile boolean stopped;
  private volatile boolean retiring;
  private volatile @Nullable Trouble trouble;
  private long loggedMillis;

  /** One attempt at a role. {@code finish} comes before {@code close} unless a step has failed. */
  record Run(LongConsumer step, Runnable finish, Runnable close) {
    Run(LongConsumer step, Runnable close) {
      this(step, () -> {}, close);
    }
  }

  /**
   * @param intervalMillis from the start of one step to the next; zero if a step does the waiting
   * @param mayStart whether an attempt may begin now
   * @param abort ends a step's wait from another thread
   */
  record Role(
      String name,
      long intervalMillis,
      BooleanSupplier mayStart,
      Supplier<Run> start,
      Runnable abort) {}

  /**
   * The latest of some failures in a row.
   *
   * @param alike how many of the last ones were of its kind, so that Kafka's do not count against
   *     the source
   */
  record Trouble(RuntimeException cause, int failures, int alike) {}

  /** Starts once the predecessor, which had the same role on this node, has ended. */
  Worker(Role role, @Nullable Worker predecessor, Consumer<Throwable> onBug) {
    this.role = role;
    Thread earlier = predecessor == null ? null : predecessor.thread;
    thread =
        Thread.ofPlatform()
            .name(role.name())
            .daemon()
            .uncaughtExceptionHandler((_, bug) -> onBug.accept(bug))
            .unstarted(() -> work(earlier));
    coreUse = new ThreadCpuUsage(thread);
    thread.start();
  }

  private void work(@Nullable Thread earlier) {
    while (earlier != null && earlier.isAlive()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(WAIT_MILLIS));
    }
    while (!stopped && !retiring) {
      restUntil(Clock.nowMillis() + (role.mayStart().getAsBoolean() ? attempt() : WAIT_MILLIS));
    }
  }

  /** Returns how long to wait before the next attempt. */
  private long attempt() {
    try {
      Run run = LargeRowLock.step(role.start());
      try {
        stepUntilStopped(run);
        LargeRowLock.step(() -> {
          run.finish().run();
          return run;
        });
      } finally {
        run.close().run();
      }
      return 0;
    } catch (RuntimeException e) {
      if (stopped || retiring) {
        LOG.debug("{} ended with a failure", role.name(), e);
        return 0;
      }
      if (!Retryable.isRetryable(e)) {
        throw e;
      }
      int failures = note(e);
      return Math.min(FIRST_BACKOFF_MILLIS << Math.min(failures - 1, 10), LONGEST_BACKOFF_MILLIS);
    }
  }

  private void stepUntilStopped(Run run) {
    long startedMillis = Clock.nowMillis();
    while (!stopped) {
      long nowMillis = Clock.nowMillis();
      LargeRowLock.step(() -> {
        run.step().accept(nowMillis);
        return run;
      });
      if (trouble != null && nowMillis - startedMillis >= RECOVERED_MILLIS) {
        LOG.info("{} works again", role.name());
        trouble = null;
      }
      if (role.intervalMillis() > 0) {
        restUntil(nowMillis + role.intervalMillis());
      }
    }
  }

  private int note(RuntimeException failure) {
    Trouble last = trouble;
    long nowMillis = Clock.nowMillis();
    if (last == null
        || !Objects.equals(last.cause().getMessage(), failure.getMessage())
        || nowMillis - loggedMillis >= LOG_AGAIN_MILLIS) {
      loggedMillis = nowMillis;
      LOG.warn("{} will start over: {}", role.name(), failure.getMessage());
      LOG.debug("the failure of {}", role.name(), failure);
    }
    int failures = last == null ? 1 : last.failures() + 1;
    int alike =
        last != null && last.cause().getClass() == failure.getClass() ? last.alike() + 1 : 1;
    trouble = new Trouble(failure, failures, alike);
    return failures;
  }

  private void restUntil(long millis) {
    for (long left = millis - Clock.nowMillis(); left > 0 && !stopped; ) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(left));
      left = millis - Clock.nowMillis();
    }
  }

  /** Does not wait. */
  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
    role.abort().run();
  }

  /** Lets the present attempt go on until it fails or is stopped, and begins no other. */
  void retire() {
    retiring = true;
  }

  boolean retiring() {
    return retiring;
  }

  boolean stopped() {
    return stopped;
  }

  boolean ended() {
    return !thread.isAlive();
  }

  @Nullable Trouble trouble() {
    return trouble;
  }

  /** One line for an operator. A single failure is part of any handover, so it does not count. */
  @Nullable String error() {
    Trouble now = trouble;
    return now == null || now.failures() < 2 ? null : role.name() + ": " + now.cause().getMessage();
  }

  ThreadCpuUsage coreUse() {
    return coreUse;
  }
}

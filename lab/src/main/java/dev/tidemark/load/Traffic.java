package dev.tidemark.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Writes in progress: a thread and a connection for each writer. Safe to share between threads. */
public final class Traffic implements AutoCloseable {
  private static final long RECONNECT_NANOS = 100_000_000;
  private static final Duration GRACE = Duration.ofSeconds(30);

  private final Database database;
  private final Listener listener;
  private final List<Thread> threads = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private final LongAdder writes = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAdder unknown = new LongAdder();
  private final Recorder recorder = new Recorder(3);
  private final Histogram latencyMicros = new Histogram(3);
  private volatile @Nullable String lastProblem;
  private volatile boolean stopping;
  private long stopNanos;

  Traffic(Database database, List<Script> scripts, double writesPerSecond, Listener listener) {
    this.database = database;
    this.listener = listener;
    double total = scripts.stream().mapToDouble(Script::weight).sum();
    for (Script script : scripts) {
      double nanosPerWrite = 1e9 * total / script.weight() / writesPerSecond;
      threads.add(
          Thread.ofPlatform()
              .daemon()
              .name("load-" + threads.size())
              .start(() -> run(script, nanosPerWrite)));
    }
  }

  /** The rows changed so far. Cheaper than {@link #report}. */
  public long writes() {
    return writes.sum();
  }

  /** A copy of every transaction's latency so far. */
  public synchronized Histogram latencyMicros() {
    latencyMicros.add(recorder.getIntervalHistogram());
    return latencyMicros.copy();
  }

  public synchronized Report report() {
    Histogram micros = latencyMicros();
    double seconds = ((stopping ? stopNanos : System.nanoTime()) - startNanos) / 1e9;
    return new Report(
        seconds,
        writes(),
        Math.round(writes() / seconds),
        micros.getTotalCount(),
        failed.sum(),
        unknown.sum(),
        Percentiles.of(micros),
        lastProblem);
  }

  /** Returns once each writer has finished the transaction that it has begun. */
  @Override
  public void close() {
    synchronized (this) {
      stopNanos = stopping ? stopNanos : System.nanoTime();
      stopping = true;
    }
    threads.forEach(LockSupport::unpark);
    try {
      for (Thread thread : threads) {
        if (!thread.join(GRACE)) {
          throw new LoadException(
              "the source has not answered a write for " + GRACE.toSeconds() + " s", null);
        }
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Script script, double nanosPerWrite) {
    while (!stopping) {
      try (Client client = database.connect()) {
        write(client, script, nanosPerWrite);
      } catch (LoadException unreachable) {
        lastProblem = unreachable.getMessage();
      }
      LockSupport.parkNanos(stopping ? 0 : RECONNECT_NANOS);
    }
  }

  /** The schedule starts anew with each connection: writes due during an outage are not made up. */
  private void write(Client client, Script script, double nanosPerWrite) {
    List<Write> transaction = script.next();
    long dueNanos = System.nanoTime() + Math.round(nanosPerWrite * transaction.size());
    for (; await(dueNanos); transaction = script.next()) {
      long sentNanos = System.nanoTime();
      Outcome outcome = client.commit(transaction);
      long finishedNanos = System.nanoTime();
      listener.finished(transaction, outcome);
      // A write that finds no row does not count, so the rate is one of rows really changed.
      long counted = transaction.size();
      switch (outcome) {
        case Outcome.Acknowledged acknowledged -> {
          counted = acknowledged.rows();
          writes.add(counted);
          recorder.recordValue(
              (finishedNanos - (nanosPerWrite == 0 ? sentNanos : dueNanos)) / 1000);
        }
        case Outcome.Failed(String reason) -> {
          failed.increment();
          lastProblem = reason;
        }
        case Outcome.Unknown(String reason) -> {
          unknown.increment();
          lastProblem = reason;
          return;
        }
      }
      dueNanos += Math.round(nanosPerWrite * counted);
    }
  }

  private boolean await(long dueNanos) {
    while (!stopping && dueNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    return !stopping;
  }
}

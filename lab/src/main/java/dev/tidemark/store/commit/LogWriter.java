package dev.tidemark.store.commit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.log.ChangeLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Group commit: all that arrived during one sync shares the next. Connections bound the queue. */
public final class LogWriter {
  private static final int IDLE_MILLIS = 50;

  private record Encoded(PendingCommit commit, Slice bytes) {}

  private final ChangeLog log;
  private final Publisher publisher;
  private final long maxDelayNanos;
  private final BlockingQueue<Encoded> queue = new LinkedBlockingQueue<>();

  /** Each commit stays invisible for a random time up to {@code maxDelay} after it is logged. */
  public LogWriter(ChangeLog log, Publisher publisher, Duration maxDelay) {
    this.log = log;
    this.publisher = publisher;
    this.maxDelayNanos = maxDelay.toNanos();
  }

  void submit(PendingCommit commit) {
    queue.add(new Encoded(commit, Slice.of(commit.encode())));
  }

  /** Logs one group, waiting briefly if there is none. For one thread. */
  public void step() throws IOException, InterruptedException {
    Encoded first = queue.poll(IDLE_MILLIS, TimeUnit.MILLISECONDS);
    if (first == null) {
      return;
    }
    List<Encoded> group = new ArrayList<>(List.of(first));
    queue.drainTo(group);
    long pos = log.end();
    log.append(group.stream().map(each -> each.bytes.array()).toList());
    long nowNanos = System.nanoTime();
    for (Encoded each : group) {
      long delayNanos = ThreadLocalRandom.current().nextLong(maxDelayNanos + 1);
      each.commit.noteLogged(pos, pos + each.bytes.length(), nowNanos + delayNanos);
      pos += each.bytes.length();
    }
    publisher.submit(group.stream().map(Encoded::commit).toList());
  }
}

package dev.tidemark.checker.evidence;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** How long the checker goes on waiting. */
public final class Deadline {
  private static final long NAP_NANOS = 20_000_000;

  private final long endNanos;

  /** A call to a server that may be down for a while. */
  public interface Attempt<T> {
    T run() throws IOException;
  }

  public Deadline(Duration patience) {
    endNanos = System.nanoTime() + patience.toNanos();
  }

  /** Waits a moment, or gives up with the reason for waiting. */
  public void pause(Supplier<String> reason) throws TimeoutException {
    if (System.nanoTime() - endNanos > 0) {
      throw new TimeoutException(reason.get());
    }
    nap();
  }

  public <T> T retry(Attempt<T> attempt) throws TimeoutException {
    while (true) {
      try {
        return attempt.run();
      } catch (IOException e) {
        pause(() -> "no answer: " + e.getMessage());
      }
    }
  }

  public static void nap() {
    LockSupport.parkNanos(NAP_NANOS);
  }

  public static void join(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

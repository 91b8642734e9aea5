package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.util.concurrent.Semaphore;

/**
 * Memory that threads share, for things whose size is known only once they are in it. They are
 * served in turn.
 */
public final class Allowance {
  private final Semaphore freeKilobytes;
  private final int usualKilobytes;

  public Allowance(long totalBytes, long usualBytes) {
    usualKilobytes = kilobytes(usualBytes);
    freeKilobytes = new Semaphore(kilobytes(Math.max(totalBytes, usualBytes)), true);
  }

  public Share newShare() {
    return new Share();
  }

  private static int kilobytes(long bytes) {
    return Math.toIntExact(bytes >> 10);
  }

  /** What one thread holds. */
  public final class Share {
    private int heldKilobytes;

    private Share() {}

    /** Gives back what it holds, and waits until there is room for a thing of the usual size. */
    public void renew() {
      shrinkTo(0);
      try {
        freeKilobytes.acquire(usualKilobytes);
      } catch (InterruptedException e) {
        throw PipelineException.of("wait for memory", e);
      }
      heldKilobytes = usualKilobytes;
    }

    public void shrinkTo(long bytes) {
      int kept = Math.min(heldKilobytes, kilobytes(bytes));
      freeKilobytes.release(heldKilobytes - kept);
      heldKilobytes = kept;
    }
  }
}

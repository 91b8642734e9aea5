package dev.tidemark.acceptance.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Callable;

public final class Time {
  public static final Duration PATIENCE = Duration.ofMinutes(3);

  private Time() {}

  public static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  /** Fails if the condition does not come true within three minutes. */
  public static void await(String what, Callable<Boolean> condition) throws Exception {
    await(what, 200, condition);
  }

  public static void await(String what, long everyMillis, Callable<Boolean> condition)
      throws Exception {
    long deadlineMillis = System.currentTimeMillis() + PATIENCE.toMillis();
    while (!condition.call()) {
      assertThat(System.currentTimeMillis()).as("waiting for " + what).isLessThan(deadlineMillis);
      sleepMillis(everyMillis);
    }
  }
}

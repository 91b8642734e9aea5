package dev.tidemark.kafka.protocol.connection;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/**
 * A clock for Kafka's network code that never jumps. With the wall clock, which that code uses by
 * default, setting the time back by an hour makes every pause and back-off last an hour.
 */
enum MonotonicTime implements Time {
  CLOCK;

  private static final long START_MILLIS = System.currentTimeMillis();
  private static final long START_NANOS = System.nanoTime();

  @Override
  public long milliseconds() {
    return START_MILLIS + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_NANOS);
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long millis) {
    Time.SYSTEM.sleep(millis);
  }
}

package dev.tidemark.kafka.protocol.connection;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/**
 * A clock for Kafka's network code that never jumps. With the wall clock, which that code uses by
 * default, setting the time back by an hour makes every pause and back-off last an hour.
 */
public final class MonotonicTime implements Time {
  static final MonotonicTime CLOCK = new MonotonicTime();

  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();

  private MonotonicTime() {}

  /**
   * Takes a new stock consumer, producer or admin client off the wall clock. Its constructor hands
   * that clock to a dozen parts, and has no argument for another. They may have noted the time
   * already, so each client's clock begins at the wall clock's present reading.
   */
  public static <C> C impose(C client) {
    try {
      new MonotonicTime().replaceIn(client, Collections.newSetFromMap(new IdentityHashMap<>()));
    } catch (IllegalAccessException e) {
      throw ClientFields.hidden("clock", e);
    }
    return client;
  }

  private void replaceIn(Object part, Set<Object> seen) throws IllegalAccessException {
    for (Class<?> type = part.getClass(); isKafkas(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          Object value = field.get(part);
          if (Time.SYSTEM.equals(value)) {
            field.set(part, this);
          } else if (value != null && seen.add(value)) {
            replaceIn(value, seen);
          }
        }
      }
    }
  }

  /** The fields of a lambda cannot be set. */
  private static boolean isKafkas(Class<?> type) {
    return type.getName().startsWith("org.apache.kafka.") && !type.isHidden();
  }

  @Override
  public long milliseconds() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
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

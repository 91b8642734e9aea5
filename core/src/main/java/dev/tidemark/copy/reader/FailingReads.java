package dev.tidemark.copy.reader;

import dev.tidemark.model.table.TableName;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The tables whose reads keep failing on a node. It is shared, as a task that fails is taken by
 * another reader each time. Only time ends a failure, as a table's other tasks may well succeed.
 * Safe to share between threads.
 */
final class FailingReads {
  private static final long LASTING_MILLIS = 5_000;

  /** A failure that has not come back in this time is over, or is another node's. */
  private static final long OVER_MILLIS = 15_000;

  private record Streak(long firstMillis, long lastMillis, String cause) {}

  private final Map<TableName, Streak> streaks = new TreeMap<>();

  synchronized void failed(TableName table, String cause, long nowMillis) {
    expire(nowMillis);
    streaks.merge(
        table,
        new Streak(nowMillis, nowMillis, cause),
        (earlier, _) -> new Streak(earlier.firstMillis(), nowMillis, cause));
  }

  /** Names one table whose reads have been failing for a while, and the cause. */
  synchronized Optional<String> lasting(long nowMillis) {
    expire(nowMillis);
    return streaks.entrySet().stream()
        .filter(one -> one.getValue().lastMillis() - one.getValue().firstMillis() >= LASTING_MILLIS)
        .map(one -> "reads of %s keep failing: %s".formatted(one.getKey(), one.getValue().cause()))
        .findFirst();
  }

  private void expire(long nowMillis) {
    streaks.values().removeIf(streak -> nowMillis - streak.lastMillis() > OVER_MILLIS);
  }
}

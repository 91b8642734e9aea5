package dev.tidemark.copy.reader;

import dev.tidemark.model.table.TableName;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a node's snapshots short where a chunk is slow to read, as from a cold disk or in another
 * order than its rows are stored in. Safe to share between threads.
 */
final class ReadSizes {
  private static final double AIM_MILLIS = 1_000;

  /** Below this, the time is more likely the network's or this node's than the rows'. */
  private static final double LEAST_SHARE = 1.0 / 64;

  private final Map<TableName, Double> shares = new ConcurrentHashMap<>();

  /** By how much to scale a read that has taken this long. */
  static double factor(long millis) {
    return Math.min(2, AIM_MILLIS / Math.max(1, millis));
  }

  /** How much of a chunk the table's next read should take. */
  double share(TableName table) {
    return shares.getOrDefault(table, 1.0);
  }

  void took(TableName table, double share, long millis) {
    double next = Math.max(LEAST_SHARE, share * factor(millis));
    shares.compute(table, (_, _) -> next < 1 ? next : null);
  }
}

package dev.tidemark.merger;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A trial: a chunk counts only if no change touched it between its marks. */
public final class MarksOnly {
  /** Starts windows at the doubtful commits, which takes tokens in heartbeats. */
  static final boolean WITH_DOUBTFUL = Boolean.getBoolean("tidemark.doubtful");

  public static final Map<String, Long> OFFERED = new ConcurrentHashMap<>();
  public static final Map<String, Long> TAKEN = new ConcurrentHashMap<>();
  public static volatile boolean enabled = !Boolean.getBoolean("tidemark.token");

  private MarksOnly() {}

  static void count(String table, boolean refused) {
    OFFERED.merge(table, 1L, Long::sum);
    TAKEN.merge(table, refused ? 0L : 1L, Long::sum);
  }
}

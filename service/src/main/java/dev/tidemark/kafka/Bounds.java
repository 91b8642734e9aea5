package dev.tidemark.kafka;

import dev.tidemark.row.Segment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Switches for timing other designs on one node, set by the variable PROTOTYPE. Never for use. */
final class Bounds {
  private static final String CHOSEN = String.valueOf(System.getenv("PROTOTYPE"));

  /** Chunks pass through memory: the most that readers could gain by writing to the table topic. */
  static final boolean DIRECT = CHOSEN.contains("direct");

  /** Chunks are staged, and never fetched or encoded: the most that references could gain. */
  static final boolean REFER = CHOSEN.contains("refer");

  static final boolean OVERLAP = CHOSEN.contains("overlap");
  static final Map<Long, List<Segment>> CHUNKS = new ConcurrentHashMap<>();
  static final AtomicLong OFFSETS = new AtomicLong();
  static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  static volatile Links links;

  private Bounds() {}
}

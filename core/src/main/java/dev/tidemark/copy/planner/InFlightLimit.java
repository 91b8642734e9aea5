package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Task;

/**
 * How many chunks of one shard's table may be on their way at once. A high mark takes the same path
 * as a live change, so the time until every lane has committed it is the lag of the table's
 * neighbours. As in delay-based congestion control, the allowance is steered to keep that time a
 * little above what it is with nothing queued. A slow source makes no chunk wait, and so is not
 * held back.
 *
 * <p>A shard's tables share one, since a table that begins behind the others' chunks would take
 * their queue for the length of the way, and add its own to it.
 */
final class InFlightLimit {
  /**
   * Every shard has this much on its way whatever it waits for, and all shards share Kafka. More
   * would be a queue of seconds in front of a broker that leads several busy tables.
   */
  private static final long LEAST_BYTES = 4 << 20;

  /** Tiny chunks cost the brokers by their number. */
  private static final int MOST_OF_FEWEST = 8;

  private static final int AVERAGED = 8;

  /**
   * A shard cannot tell a long way from the other shards' queue. If each added its allowance to
   * that queue, it would grow without end, so no more than this is put down to the way. The worst
   * wait is two to three times the usual one, which keeps the default under the promised 5 s.
   */
  private static final double LONGEST_WAY_MILLIS = 1000;

  /**
   * Each fetch of a follower visits all its partitions, and a chunk's way has a dozen fetches. With
   * 4,000 that takes this long on stock brokers, with hardly a chunk queued. Measuring could not
   * keep up with it, as the way grows while a first copy's topics are made.
   */
  private static final double CROWDED_WAY_MILLIS = 1200;

  private static final double CROWD_PARTITIONS = 4000;

  /** Short enough to go unnoticed after an outage, which makes every chunk wait. */
  private static final long LONGEST_STEP_MILLIS = 2000;

  /**
   * While even the fewest chunks wait too long, each rest builds on this much of the last. So none
   * passes eight steps, and the copy ends however slow Kafka is.
   */
  private static final double REST_MEMORY = 0.875;

  private final int addedLagMillis;
  private final int fewestOfOneShard;
  private int fewest;
  private double chunks;
  private int ceiling;
  private long merged;
  private double recentMillis;
  private double unqueuedMillis = LONGEST_WAY_MILLIS;
  private double leastWayMillis;
  private double share = 1;
  private int used = Integer.MAX_VALUE;
  private double safeChunks = Double.POSITIVE_INFINITY;
  private boolean over;
  private boolean alone;
  private long restMillis;
  private long lastRestMillis;

  InFlightLimit(int addedLagMillis, long chunkBytes) {
    this.addedLagMillis = addedLagMillis;
    fewestOfOneShard = Math.clamp(LEAST_BYTES / chunkBytes, 1, MOST_OF_FEWEST);
    fewest = fewestOfOneShard;
    // All shards begin at once, before any has seen a wait.
    chunks = fewest;
    ceiling = fewest;
  }

  /** Sets the part of the allowed lag that it aims for. */
  void setShare(double share) {
    this.share = share;
  }

  /** Sets how many partitions the pipeline's tables have. */
  void setPartitions(long partitions) {
    leastWayMillis = CROWDED_WAY_MILLIS * Math.min(1, Math.sqrt(partitions / CROWD_PARTITIONS));
  }

  /** Sets whether this is the only shard that copies. */
  void setAlone(boolean alone) {
    this.alone = alone;
  }

  /**
   * Sets how many shards the widest table has. Each of them has the least bytes on its way, as it
   * would for a table of its own, since a round takes as long as the slowest of them does.
   */
  void setWidth(int shards) {
    fewest = Math.max(fewestOfOneShard, shards / Task.MOST_WIDENING);
    chunks = Math.max(chunks, fewest);
    ceiling = Math.max(ceiling, fewest);
  }

  /** Sets how much of the allowance is in use. */
  void setUsed(int chunks) {
    used = chunks;
  }

  int chunks(int most) {
    ceiling = Math.max(ceiling, most);
    return Math.min((int) chunks, most);
  }

  /**
   * How long no task should be issued, for the chunks since the last call. The allowance never
   * reaches zero, so by itself it cannot answer a Kafka that is slow even with the fewest chunks.
   */
  long takeRestMillis() {
    long taken = restMillis / fewest;
    restMillis = 0;
    return taken;
  }

  /**
   * A chunk was stored this long after its read had finished. Its commit takes about as long again,
   * as each of its writes waits behind the same batches in the brokers. A shard that copies alone
   * keeps one leader busy, which at most a third of those writes pass.
   */
  void stored(long waitedMillis) {
    merged(waitedMillis + (alone ? waitedMillis / 3 : waitedMillis));
  }

  /** A chunk was committed in every lane this long after its read had finished. */
  void merged(long waitedMillis) {
    merged++;
    recentMillis += (waitedMillis - recentMillis) / Math.min(merged, AVERAGED);
    // A table's first read is often empty, and alone it would pass for a way that takes no time.
    if (merged >= AVERAGED) {
      // The fewest chunks make no queue of their own, so the way is measured afresh.
      unqueuedMillis =
          Math.min(recentMillis, chunks <= fewest ? LONGEST_WAY_MILLIS : unqueuedMillis);
    }
    rest(waitedMillis);
    // It may fall three times as fast as it rises, so a wait far over the aim ends within a round.
    double queuedMillis = waitedMillis - Math.max(unqueuedMillis, leastWayMillis);
    double room = Math.clamp(1 - queuedMillis / (share * addedLagMillis), -3, 1);
    // What the fewest chunks wait for, such as a takeover's backlog, says nothing of the limit.
    if (room < 0 && !over && chunks > fewest) {
      safeChunks = chunks / 2;
    }
    over = room < 0;
    if (room > 0 && (chunks > 2.0 * used || lastRestMillis > 0)) {
      // Something else holds the copy back, and an allowance that it never used is not known to be
      // safe.
      return;
    }
    // The allowance can double in a round up to half of what last met the limit, and is then eased.
    chunks = Math.clamp(chunks + (over || chunks >= safeChunks ? room / 3 : room), fewest, ceiling);
  }

  private void rest(long waitedMillis) {
    double excessMillis = waitedMillis - LONGEST_WAY_MILLIS - 1.5 * addedLagMillis;
    double millis = REST_MEMORY * lastRestMillis + Math.min(excessMillis, LONGEST_STEP_MILLIS);
    lastRestMillis = chunks <= fewest ? Math.max(0, (long) millis) : 0;
    restMillis = Math.max(restMillis, (long) millis);
  }
}

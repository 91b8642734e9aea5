package dev.tidemark.copy.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A model of shards that copy through one Kafka. Their chunks queue for it in turn, and each is
 * committed a fixed way after it has passed.
 */
final class SharedKafka {
  static final int MOST = 128;

  private static final int STEP_MILLIS = 10;

  /** In measurements, the steps that follow a commit's records were about this part of the way. */
  private static final int COMMITS_PER_WAY = 5;

  private record Chunk(long readMillis, double passedMillis) {}

  /** What the chunks that were committed in a stretch of time have seen. */
  record Stretch(double chunksPerSecond, long worstWaitMillis, long lastWaitMillis) {}

  private static final class Shard {
    final InFlightLimit pace;
    final Deque<Chunk> onTheirWay = new ArrayDeque<>();
    long restEndMillis;
    int readable = Integer.MAX_VALUE;

    Shard(InFlightLimit pace) {
      this.pace = pace;
    }
  }

  private final List<Shard> shards = new ArrayList<>();
  private double chunkMillis;
  private long wayMillis;
  private long commitMillis;
  private long nowMillis;
  private double freeMillis;

  SharedKafka(double chunksPerSecond, long wayMillis) {
    set(chunksPerSecond, wayMillis);
  }

  void set(double chunksPerSecond, long newWayMillis) {
    chunkMillis = 1000 / chunksPerSecond;
    wayMillis = newWayMillis;
    commitMillis = newWayMillis / COMMITS_PER_WAY;
  }

  /** Lengthens the way before the merger, of which no commit shows anything. */
  void delayJournal(long millis) {
    wayMillis += millis;
  }

  InFlightLimit add(InFlightLimit pace) {
    shards.add(new Shard(pace));
    return pace;
  }

  /** As a slow source would, lets no shard have more chunks than this on their way. */
  void limitReads(int chunks) {
    shards.forEach(shard -> shard.readable = chunks);
  }

  /** Nothing is committed for so long. */
  void stall(long millis) {
    nowMillis += millis;
  }

  Stretch run(int seconds) {
    long committed = 0;
    long worstMillis = 0;
    long lastMillis = 0;
    for (long end = nowMillis + 1000L * seconds; nowMillis < end; nowMillis += STEP_MILLIS) {
      for (Shard shard : shards) {
        shard.pace.setTime(nowMillis);
        shard.pace.setCommitMillis(commitMillis);
        while (!shard.onTheirWay.isEmpty()
            && shard.onTheirWay.getFirst().passedMillis() + wayMillis <= nowMillis) {
          lastMillis = nowMillis - shard.onTheirWay.remove().readMillis();
          shard.pace.merged(lastMillis);
          worstMillis = Math.max(worstMillis, lastMillis);
          committed++;
        }
        issue(shard);
      }
    }
    return new Stretch((double) committed / seconds, worstMillis, lastMillis);
  }

  private void issue(Shard shard) {
    shard.restEndMillis = Math.max(shard.restEndMillis, nowMillis + shard.pace.takeRestMillis());
    if (nowMillis >= shard.restEndMillis) {
      while (shard.onTheirWay.size() < Math.min(shard.readable, shard.pace.chunks(MOST))) {
        freeMillis = Math.max(freeMillis, (double) nowMillis) + chunkMillis;
        shard.onTheirWay.add(new Chunk(nowMillis, freeMillis));
      }
      shard.pace.setUsed(shard.onTheirWay.size());
    }
  }
}

package dev.tidemark.coordinator;

import dev.tidemark.cluster.Bulletin;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the copy fewer reads while the source is slower than it is without the copy, and more again
 * when it recovers. The signs are the time that a mark takes to commit, which is what any writer
 * feels, and the number of the application's connections that are at work. Safe to share between
 * threads.
 */
public final class Throttle {
  private static final Logger LOG = LoggerFactory.getLogger(Throttle.class);
  private static final long ROUND_MILLIS = 1000;
  private static final long LATENCY_SLACK_MICROS = 10_000;
  private static final long BUSY_SLACK = 8;

  /** If the strain outlasts this many rounds with a single read, the copy is not its cause. */
  private static final int BLAMELESS_ROUNDS = 3;

  private final int limit;
  private final Bulletin bulletin;
  private final Sign latency = new Sign(LATENCY_SLACK_MICROS);
  private final Sign busy = new Sign(BUSY_SLACK);
  private long roundEndsMillis = Long.MIN_VALUE;
  private int roundsAtFloor;

  /** A measure, and its usual value. */
  private static final class Sign {
    private final long slack;
    private final List<Long> samples = new ArrayList<>();
    private long usual = -1;

    Sign(long slack) {
      this.slack = slack;
    }

    boolean endRound(boolean acceptAsUsual) {
      if (samples.isEmpty()) {
        return false;
      }
      Collections.sort(samples);
      long median = samples.get(samples.size() / 2);
      samples.clear();
      if (usual < 0 || acceptAsUsual) {
        usual = median;
      } else if (median < usual) {
        usual -= Math.ceilDiv(usual - median, 8);
      }
      return median > 2 * usual + slack;
    }
  }

  public Throttle(int limit, Bulletin bulletin) {
    this.limit = limit;
    this.bulletin = bulletin;
  }

  synchronized void markTook(long micros) {
    latency.samples.add(micros);
  }

  synchronized void busyWriters(int count, long nowMillis) {
    busy.samples.add((long) count);
    if (nowMillis >= roundEndsMillis) {
      roundEndsMillis = nowMillis + ROUND_MILLIS;
      endRound();
    }
  }

  private void endRound() {
    int slots = bulletin.readerSlots();
    boolean blameless = bulletin.readerSessions() == 0 || roundsAtFloor >= BLAMELESS_ROUNDS;
    boolean slow = latency.endRound(blameless);
    boolean crowded = busy.endRound(blameless);
    boolean strained = slow || crowded;
    if (strained && slots == limit && limit > 1) {
      LOG.info("copying slows down, as {}", slow ? "commits take longer" : "writers pile up");
    }
    roundsAtFloor = strained && slots == 1 ? roundsAtFloor + 1 : 0;
    bulletin.setReaderSlots(
        strained ? Math.max(1, slots * 2 / 3) : Math.min(limit, slots + Math.ceilDiv(limit, 10)));
  }
}

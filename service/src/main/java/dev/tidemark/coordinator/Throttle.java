package dev.tidemark.coordinator;

import dev.tidemark.cluster.Bulletin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the copy fewer reads while the source is slower than it is without the copy, and more again
 * when it recovers. The signs are the time that a mark takes to commit, which is what any writer
 * feels, and the number of the application's connections that are at work.
 *
 * <p>Strain that outlasts two cuts is put to a trial: one read is left for a moment. If the source
 * does no better then, the copy was not the cause, and gets all its reads back at once. Safe to
 * share between threads.
 */
public final class Throttle {
  private static final Logger LOG = LoggerFactory.getLogger(Throttle.class);
  private static final long ROUND_MILLIS = 1000;
  private static final long LATENCY_SLACK_MICROS = 10_000;
  private static final long BUSY_SLACK = 8;
  private static final int TRIAL_BEGINS_ROUND = 3;

  /** In a trial's first round the reads end and queues drain, so only its second counts. */
  private static final int TRIAL_ENDS_ROUND = TRIAL_BEGINS_ROUND + 2;

  private final int limit;
  private final Bulletin bulletin;
  private final Sign latency = new Sign(LATENCY_SLACK_MICROS, 0.5);

  /** Commits in groups make writers come in bursts. They pile up only if they never drain. */
  private final Sign busy = new Sign(BUSY_SLACK, 0);

  private long roundEndsMillis = Long.MIN_VALUE;
  private int strainedRounds;
  private int slotsBeforeStrain;
  private Round accused = new Round(0, 0, 0);

  private record Round(int slots, long latencyMicros, long busyWriters) {}

  public Throttle(int limit, Bulletin bulletin) {
    this.limit = limit;
    this.bulletin = bulletin;
  }

  synchronized void markTook(long micros) {
    latency.add(micros);
  }

  synchronized void busyWriters(int count, long nowMillis) {
    busy.add(count);
    if (nowMillis >= roundEndsMillis) {
      roundEndsMillis = nowMillis + ROUND_MILLIS;
      boolean copying = bulletin.readerSessions() > 0 && strainedRounds + 1 < TRIAL_ENDS_ROUND;
      Round round =
          new Round(bulletin.readerSlots(), latency.endRound(copying), busy.endRound(copying));
      LOG.debug("{}", round);
      bulletin.setReaderSlots(slotsAfter(round));
    }
  }

  private int slotsAfter(Round round) {
    if (strainedRounds < TRIAL_BEGINS_ROUND && !isStrained(round)) {
      strainedRounds = 0;
      return Math.min(limit, round.slots() + Math.ceilDiv(limit, 10));
    }
    strainedRounds++;
    if (strainedRounds == 1) {
      slotsBeforeStrain = round.slots();
      announce(round);
    } else if (strainedRounds == TRIAL_BEGINS_ROUND) {
      accused = round;
    } else if (strainedRounds == TRIAL_ENDS_ROUND) {
      strainedRounds = 0;
      return isStrained(accused) ? cut(accused.slots()) : slotsBeforeStrain;
    }
    return strainedRounds < TRIAL_BEGINS_ROUND ? cut(round.slots()) : 1;
  }

  private boolean isStrained(Round round) {
    return latency.isHigh(round.latencyMicros()) || busy.isHigh(round.busyWriters());
  }

  private void announce(Round round) {
    if (round.slots() == limit && limit > 1) {
      boolean slow = latency.isHigh(round.latencyMicros());
      LOG.info("copying slows down, as {}", slow ? "commits take longer" : "writers pile up");
    }
  }

  private static int cut(int slots) {
    return Math.max(1, slots * 2 / 3);
  }
}

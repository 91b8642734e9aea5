package dev.tidemark.coordinator;

import dev.tidemark.cluster.Bulletin;
import dev.tidemark.source.Session.Writing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caps the copy's rate so that the application's writes take hardly longer than without it. By
 * Little's law, the writers that are in a transaction number the rate of transactions times their
 * mean duration. So more of them than the rate explains means slower writes, whether the
 * application keeps its pace or waits for each commit.
 *
 * <p>The {@link Throttle} answers gross strain by taking reads away, which ends them. This acts all
 * the time, so it only makes them wait, and adds them slowly. For the guard's thread.
 */
public final class Brake {
  private static final Logger LOG = LoggerFactory.getLogger(Brake.class);
  private static final long ROUND_MILLIS = 500;
  private static final long IDLE_MILLIS = 5000;

  /** The least that the copy gets. At this rate the source counts as undisturbed. */
  private static final long FLOOR_BYTES = 40 << 20;

  /** About what one read takes in a second. */
  private static final long READ_BYTES = 64 << 20;

  private static final double GROWTH = 1.08;
  private static final double CUT = 0.6;
  private static final int CUTS_UNTIL_DOUBT = 6;
  private static final int BASELINE_SAMPLES = 120;
  private static final double MEMORY = 0.98;

  /** Writes that are this much quicker than usual, even beside the copy, set a new standard. */
  private static final double RELIEF = 0.85;

  /**
   * In standard deviations, summed over rounds. One round alone, as at a checkpoint, cannot pass
   * it.
   */
  private static final double PROOF = 4;

  private final Bulletin bulletin;
  private final long ceilingBytes;
  private final double allowed;
  private Writing round = Writing.NONE;
  private Writing usual = Writing.NONE;
  private Writing recent = Writing.NONE;
  private long roundEndsMillis = Long.MIN_VALUE;
  private long idleFromMillis = Long.MIN_VALUE;
  private long bytesPerSecond = FLOOR_BYTES;
  private int reads;
  private int cuts;
  private double evidence;

  /** The slowest writes lose about twice what the mean does, so the mean may lose half as much. */
  public Brake(int slowdownPercent, Bulletin bulletin) {
    this.bulletin = bulletin;
    ceilingBytes = READ_BYTES * bulletin.readerSlots();
    allowed = slowdownPercent == 0 ? Double.POSITIVE_INFINITY : 1 + slowdownPercent / 200.0;
  }

  void add(Writing sampled, long nowMillis) {
    if (Double.isInfinite(allowed)) {
      return;
    }
    round = round.plus(sampled);
    if (sampled.writerSeconds() > 0) {
      idleFromMillis = nowMillis + IDLE_MILLIS;
    }
    if (nowMillis >= roundEndsMillis && round.transactions() > 0) {
      roundEndsMillis = nowMillis + ROUND_MILLIS;
      endRound();
      round = Writing.NONE;
    }
    long cap = usual.samples() < BASELINE_SAMPLES ? FLOOR_BYTES : bytesPerSecond;
    boolean free = nowMillis >= idleFromMillis || cap == ceilingBytes;
    // Reads that wait their turns still come in bursts, so there are no more than the rate needs.
    // None is taken away during a copy, as it may be hours into a scan.
    int needed = (int) Math.ceilDiv(free ? ceilingBytes : cap, READ_BYTES);
    reads =
        bulletin.readerSessions() > 0
            ? Math.max(Math.max(reads, bulletin.readerSessions()), needed)
            : needed;
    bulletin.setBrake(free ? 0 : cap, reads);
  }

  private void endRound() {
    boolean copying = bulletin.readerSessions() > 0;
    boolean known = usual.samples() >= BASELINE_SAMPLES;
    evidence = copying && known ? Math.max(0, evidence + Math.min(PROOF, excess())) : 0;
    recent = recent.times(MEMORY).plus(round);
    if (!copying || bulletin.brakeBytesPerSecond() == FLOOR_BYTES) {
      usual = usual.times(MEMORY).plus(round);
    } else if (recent.secondsEach() < RELIEF * usual.secondsEach()) {
      usual = recent;
    }
    if (!copying) {
      bytesPerSecond = FLOOR_BYTES;
    } else if (evidence > PROOF) {
      evidence = 0;
      bytesPerSecond = Math.max(FLOOR_BYTES, (long) (bytesPerSecond * CUT));
      if (++cuts % CUTS_UNTIL_DOUBT == 0) {
        // The strain may not be the copy's doing, so the usual is measured again.
        usual = Writing.NONE;
      }
    } else if (known && evidence < PROOF / 2) {
      bytesPerSecond = Math.min(ceilingBytes, (long) (bytesPerSecond * GROWTH));
    }
    LOG.debug(
        "writes take {} s, usually {}: {} bytes/s",
        round.secondsEach(),
        usual.secondsEach(),
        bytesPerSecond);
  }

  /** How far this round's writers are above what is allowed. Their count varies like Poisson's. */
  private double excess() {
    double expected = allowed * usual.secondsEach() * round.transactions() / round.seconds();
    double found = round.writerSeconds() / round.seconds();
    return (found - expected) / Math.sqrt(Math.max(expected, 0.1) / round.samples());
  }
}

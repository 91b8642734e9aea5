package dev.tidemark.cluster.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;

/**
 * Finds out whether the copy causes short stalls of the writers. Those hardly move the mean, but
 * once they fill a hundredth of the time, they are the writers' p99.
 *
 * <p>Many sources stall by themselves, and more at some times than at others, so no usual value
 * would hold. Instead, frequent stalls begin a comparison: the copy runs and stops in turns, and
 * each pair of turns scores by which of the two had more. Stalls that have another cause favour
 * neither, and pass for the copy's in about one comparison of a hundred. See
 * journal/writers-tail.md.
 *
 * <p>Time is counted in samples, which come every {@link SourceGuard#INTERVAL_MILLIS}.
 */
final class Stalls {
  private static final int WATCHED_SAMPLES = 400;

  /** So many in the watched samples are over a hundredth, however short each is. */
  private static final int FREQUENT = 5;

  /** A new cap takes this long to reach the readers. */
  private static final int UNCOUNTED_SAMPLES = 10;

  private static final int TURN_SAMPLES = 50;

  /** With these, a copy that stalls the writers for a hundredth of the time gains nothing. */
  private static final double MORE_WITH_COPY = 1;

  private static final double AS_MANY = -0.5;
  private static final double MORE_WITHOUT_COPY = -4;

  private static final double PROVED = 7;
  private static final double REFUTED = -2;

  /** Once the cause is known, it takes less to show that a cut was not enough. */
  private static final double AFTER_CUT = 4;

  /**
   * A comparison halves the rate for as long as a short copy lasts, so the first waits for this
   * much copying. Each that finds nothing puts the next off twice as long.
   */
  private static final int SHORTEST_WAIT_SAMPLES = 1200;

  private static final int LONGEST_WAIT_SAMPLES = 7200;

  /** The samples at which the latest stalls began. Only those with the copy are counted. */
  private final Deque<Long> recent = new ArrayDeque<>();

  /** Draws which turn of a pair comes first, so that no periodic job can keep in step. */
  private final Random order = new Random(0);

  private long samples;
  private boolean wasStalled;
  private long waitEnd = SHORTEST_WAIT_SAMPLES;
  private int waitSamples = SHORTEST_WAIT_SAMPLES;
  private boolean comparing;
  private int pairSamples;
  private boolean stopsFirst;
  private double score;
  private double lowestScore;

  /** In this pair of turns: the stalled samples with the copy, less those without it. */
  private int excess;

  /**
   * Takes the next sample. Returns true if the copy has been shown to cause the stalls, and then
   * goes on to compare at whatever rate it is cut to.
   */
  boolean add(boolean stalled, boolean copying) {
    samples += copying ? 1 : 0;
    boolean began = stalled && !wasStalled;
    wasStalled = stalled;
    if (comparing) {
      return compare(stalled);
    }
    if (began && copying && samples >= waitEnd) {
      watch();
    }
    return false;
  }

  boolean comparing() {
    return comparing;
  }

  boolean stopsCopy() {
    return comparing && stopsFirst == (pairSamples < TURN_SAMPLES);
  }

  private void watch() {
    recent.add(samples);
    recent.removeIf(sample -> sample <= samples - WATCHED_SAMPLES);
    if (recent.size() >= FREQUENT) {
      recent.clear();
      comparing = true;
      score = 0;
      lowestScore = REFUTED;
    }
  }

  private boolean compare(boolean stalled) {
    if (stalled && pairSamples % TURN_SAMPLES >= UNCOUNTED_SAMPLES) {
      excess += stopsCopy() ? -1 : 1;
    }
    if (++pairSamples < 2 * TURN_SAMPLES) {
      return false;
    }
    pairSamples = 0;
    stopsFirst = order.nextBoolean();
    score += excess > 0 ? MORE_WITH_COPY : excess < 0 ? MORE_WITHOUT_COPY : AS_MANY;
    excess = 0;
    if (score >= PROVED) {
      score = AFTER_CUT;
      lowestScore = AFTER_CUT + REFUTED;
      waitSamples = SHORTEST_WAIT_SAMPLES;
      return true;
    }
    if (score <= lowestScore) {
      comparing = false;
      waitEnd = samples + waitSamples;
      waitSamples = Math.min(2 * waitSamples, LONGEST_WAIT_SAMPLES);
    }
    return false;
  }
}

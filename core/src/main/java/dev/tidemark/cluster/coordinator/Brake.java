package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.PublishingPace;
import java.util.DoubleSummaryStatistics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the rate at which one server can be read without {@link Strain}, and holds the copy to it.
 *
 * <p>A server also has bad moments of its own, such as the end of each checkpoint. So strain only
 * brings a control period, in which the copy all but stops. If that gives no relief, the strain is
 * the new usual. If it does, a bad moment may still have ended by itself, so the rate is cut only
 * if the strain comes back with the copy. The rate then grows along a cubic curve, as in TCP:
 * slowly while it is near the rate that did harm, and ever faster once it has passed that unharmed.
 *
 * <p>Short {@link Stalls} are too rare for a control period to judge, and have a longer comparison.
 *
 * <p>Reads are only made to wait, never ended, as one may be hours into a scan. For one thread.
 */
public final class Brake {
  private static final Logger LOG = LoggerFactory.getLogger(Brake.class);
  private static final long ROUND_MILLIS = 250;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Rates in bytes a second. Up to twice the first counts as no copy. */
  private static final long CONTROL_RATE = 1 << 20;

  private static final long LEAST_RATE = 4 << 20;
  private static final long FIRST_RATE = 8 << 20;

  private static final long CONTROL_EVERY_MILLIS = 60_000;
  private static final int LONGEST_CONTROL_ROUNDS = 28;
  private static final long SYNC_GAP_MILLIS = 250;
  private static final long SETTLE_MILLIS = 1_000;
  private static final long WRITERS_GONE_MILLIS = 5_000;

  /** Gross strain is proved within a second, so one that takes longer to return is a new one. */
  private static final long AT_ONCE_MILLIS = 3_000;

  /**
   * Finding the limit slows writes for two or three seconds. Any sooner, and those would be over a
   * hundredth of all writes, and so set their p99.
   */
  private static final long HOLD_MILLIS = 360_000;

  private static final double CUT = 0.72;
  private static final double DEEP_CUT = 0.5;
  private static final double FASTEST_GROWTH = 0.03;

  /** Until the first cut, the rate doubles in three rounds. That cut must undo the overshoot. */
  private static final double FIRST_GROWTH = 0.26;

  private static final double FIRST_CUT = 0.6;
  private static final double PEAK_MEMORY = 0.985;

  /**
   * Growth in a round is the square of the rounds since the cut over this. It undoes one in 40 s.
   */
  private static final double GROWTH_ROUNDS = 1900;

  /** The rate has grown tenfold by then. */
  private static final int FORGET_CUT_ROUNDS = 300;

  private final String server;
  private final Strain strain;
  private final Stalls stalls = new Stalls();
  private DoubleSummaryStatistics rates = new DoubleSummaryStatistics();
  private long roundMillis = NEVER;
  private long writersMillis = NEVER;
  private long controlMillis = NEVER;
  private long staleMillis = NEVER;
  private long startingMillis = NEVER;
  private long relievedMillis = NEVER;
  private long syncMillis = NEVER;
  private long syncBeganMillis = NEVER;
  private boolean inControl;
  private int controlRounds;
  private boolean wasGross;
  private long roundsSinceCut = Integer.MAX_VALUE;
  private int quickReturns;
  private double allowedRate = FIRST_RATE;
  private double startingRate;
  private double peakRate;
  private double suspectRate;
  private double heldRate;
  private long holdMillis = NEVER;

  /** {@code server} names it in the log. */
  public Brake(String server, Strain strain) {
    this.server = server;
    this.strain = strain;
  }

  /** Takes the rate at which the server is being read. Returns the cap on it, or zero for none. */
  long step(long bytesPerSecond, long nowMillis) {
    rates.accept((double) bytesPerSecond);
    writersMillis = strain.hasWriters() ? nowMillis : writersMillis;
    boolean writers = besideWriters(nowMillis);
    boolean aside = writers && isSyncing(nowMillis);
    if (nowMillis - roundMillis >= ROUND_MILLIS) {
      roundMillis = nowMillis;
      endRound(rates.getAverage(), aside, nowMillis);
      rates = new DoubleSummaryStatistics();
    }
    boolean stale = nowMillis > staleMillis;
    if (!inControl && (strain.changed() || (stale && (writers || strain.lenient())))) {
      inControl = true;
      controlRounds = 0;
      controlMillis = nowMillis;
    }
    if (!inControl && !aside) {
      watchStalls(bytesPerSecond, nowMillis);
    }
    if (inControl || aside || stalls.stopsCopy()) {
      return CONTROL_RATE;
    }
    if (writers || roundsSinceCut < FORGET_CUT_ROUNDS) {
      return (long) allowedRate;
    }
    allowedRate = Math.max(allowedRate, peakRate);
    return 0;
  }

  /**
   * Starting thousands of tables loads the source too, and goes on through control periods, so it
   * would pass for the source's own strain. So the usual is learnt anew once that is over.
   * Meanwhile the rate grows only to what keeps up with the starts, as the copy cannot end before
   * the last of them, and any more would harm the writers for nothing.
   */
  void makeRoom(long bytesPerSecond, long nowMillis) {
    if (besideWriters(nowMillis)) {
      startingRate = Math.max(FIRST_RATE, (double) bytesPerSecond);
      strain.doubtUsual();
      startingMillis = nowMillis;
      staleMillis = nowMillis + SETTLE_MILLIS;
    }
  }

  PublishingPace publishingPace(long nowMillis) {
    if (!besideWriters(nowMillis)) {
      return PublishingPace.NO_WRITERS;
    }
    return strain.writersBehind() ? PublishingPace.WRITERS_BEHIND : PublishingPace.BESIDE_WRITERS;
  }

  private boolean besideWriters(long nowMillis) {
    return nowMillis - writersMillis < WRITERS_GONE_MILLIS;
  }

  /**
   * Commits wait behind a checkpoint's syncs, and reads add to that wait, as the first read of a
   * changed page logs it whole. A slow disk may sync for minutes, which counts as the usual.
   */
  private boolean isSyncing(long nowMillis) {
    if (strain.syncing()) {
      syncBeganMillis = nowMillis - syncMillis > SYNC_GAP_MILLIS ? nowMillis : syncBeganMillis;
      syncMillis = nowMillis;
    }
    return nowMillis - syncMillis <= SYNC_GAP_MILLIS
        && nowMillis - syncBeganMillis < LONGEST_CONTROL_ROUNDS * ROUND_MILLIS;
  }

  /** At the least rate there is nothing to cut, and starting tables stalls writers anyway. */
  private void watchStalls(long bytesPerSecond, long nowMillis) {
    boolean suspect = bytesPerSecond > LEAST_RATE && !isStarting(nowMillis);
    if (stalls.add(strain.stalled(), suspect)) {
      cut(DEEP_CUT, nowMillis);
    }
  }

  private boolean isStarting(long nowMillis) {
    return nowMillis - startingMillis <= SETTLE_MILLIS;
  }

  private void endRound(double rate, boolean aside, long nowMillis) {
    LOG.debug(
        "{}: read {} MiB/s of {}, control {}, {}",
        server,
        (long) rate >> 20,
        (long) allowedRate >> 20,
        inControl || aside,
        strain);
    boolean copying = rate > 2 * CONTROL_RATE;
    if (aside) {
      strain.skipRound(copying);
      return;
    }
    strain.endRound(copying);
    if (!inControl && !stalls.stopsCopy()) {
      peakRate = Math.max(rate, PEAK_MEMORY * peakRate);
      grow(nowMillis);
    }
    boolean overdue = inControl && ++controlRounds > LONGEST_CONTROL_ROUNDS;
    if (overdue || strain.controlSuffices()) {
      endControl(overdue, nowMillis);
    }
  }

  private void endControl(boolean overdue, long nowMillis) {
    boolean gross = strain.gross();
    if (!strain.recovered()) {
      // One that ends with the strain is too short to tell the usual.
      staleMillis = nowMillis + CONTROL_EVERY_MILLIS;
    }
    if (strain.endControl()) {
      suspect(gross, nowMillis);
    }
    if (overdue) {
      // The strain passes for the source's own, but what room it leaves is not known.
      allow(DEEP_CUT);
    }
    inControl = false;
  }

  /** A cap far above what is read has not been put to the test, so it goes no higher. */
  private void grow(long nowMillis) {
    if (!strain.rising() && !stalls.comparing() && nowMillis - relievedMillis >= AT_ONCE_MILLIS) {
      double growth =
          isHarmless()
              ? FIRST_GROWTH
              : Math.min(FASTEST_GROWTH, Math.pow(++roundsSinceCut / GROWTH_ROUNDS, 2));
      double most = Math.max(FIRST_RATE, 2 * peakRate);
      if (isStarting(nowMillis)) {
        most = Math.min(most, Math.max(allowedRate, startingRate));
      }
      allowedRate = Math.min(allowedRate * (1 + growth), most);
      if (besideWriters(nowMillis) && nowMillis - holdMillis < HOLD_MILLIS) {
        allowedRate = Math.min(allowedRate, heldRate);
      }
    }
  }

  private boolean isHarmless() {
    return holdMillis == NEVER;
  }

  /** Takes strain that ended when the copy stopped. */
  private void suspect(boolean gross, long nowMillis) {
    // Whether the strain comes back must be tried at the rate that was being read.
    allow(1);
    long afterMillis = controlMillis - relievedMillis;
    boolean atOnce = afterMillis < AT_ONCE_MILLIS;
    boolean slowly =
        !gross && afterMillis < CONTROL_EVERY_MILLIS && allowedRate > 0.7 * suspectRate;
    boolean again = gross == wasGross && (atOnce || slowly);
    quickReturns = again && atOnce ? quickReturns + 1 : 0;
    relievedMillis = nowMillis;
    suspectRate = allowedRate;
    wasGross = gross;
    if (again) {
      boolean first = isHarmless() && besideWriters(nowMillis);
      cut(first ? FIRST_CUT : quickReturns > 1 ? DEEP_CUT : CUT, nowMillis);
    }
  }

  private void cut(double share, long nowMillis) {
    if (roundsSinceCut >= FORGET_CUT_ROUNDS) {
      LOG.info("copying from {} slows down, as it strains that server", server);
    }
    allow(share);
    roundsSinceCut = 0;
    heldRate = allowedRate;
    // If each cut began the hold anew, needless ones would add up and never be undone.
    holdMillis = nowMillis - holdMillis < HOLD_MILLIS ? holdMillis : nowMillis;
  }

  /** Sets the cap to a share of what was being read, which may have been less than the cap. */
  private void allow(double share) {
    allowedRate = Math.max(LEAST_RATE, share * Math.min(allowedRate, peakRate));
  }
}

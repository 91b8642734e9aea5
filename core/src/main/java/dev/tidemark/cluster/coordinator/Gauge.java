package dev.tidemark.cluster.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One sign of strain on a source, read once a round, and what it usually shows without the copy.
 * Single rounds vary widely, so their excess over the tolerance is summed in standard deviations,
 * as in a CUSUM chart.
 */
final class Gauge {
  /** A control period of this many rounds gives a new usual value. */
  static final int CONTROL_ROUNDS = 8;

  private static final int RECOVERY_ROUNDS = 3;

  private static final double PROOF = 9;

  /** A stall of a round or two thus proves nothing, however bad it is. */
  private static final double MOST_PER_ROUND = 3.1;

  /** Values that differ by this factor come from different states of the source, not by chance. */
  private static final double FAR = 1.5;

  private static final int NOISE_ROUNDS = 32;
  private static final int USUAL_ROUNDS = 80;

  /** The standard deviation of a normal variable, over the mean distance between two draws. */
  private static final double DEVIATION_PER_STEP = 0.886;

  private final double ratio;
  private final Deque<Double> quiet = new ArrayDeque<>();
  private double slack;
  private double resolution = Double.MIN_NORMAL;
  private Mean usual = Mean.NONE;
  private Mean recent = Mean.NONE;
  private Mean suspect = Mean.NONE;
  private Mean step = Mean.NONE;
  private double previous = Double.NaN;
  private double lowest = Double.POSITIVE_INFINITY;
  private double evidence;
  private double worst;
  private boolean doubled;

  private record Mean(double value, int rounds) {
    static final Mean NONE = new Mean(0, 0);

    Mean plus(Mean more, int mostRounds) {
      int all = Math.min(rounds + more.rounds, mostRounds);
      return new Mean(value + (more.value - value) * more.rounds / all, all);
    }
  }

  /** The copy may raise the sign to {@code ratio} times the usual, plus {@code slack}. */
  Gauge(double ratio, double slack) {
    this.ratio = ratio;
    this.slack = slack;
  }

  double usual() {
    return usual.value();
  }

  /** The usual value counts as a single round, so the next control period all but replaces it. */
  void doubtUsual() {
    usual = new Mean(usual.value(), Math.min(1, usual.rounds()));
  }

  void setSlack(double slack) {
    this.slack = slack;
  }

  /** A sign that comes from counting moves in steps, and is no surer than one of them. */
  void setResolution(double resolution) {
    this.resolution = resolution;
  }

  void read(double value, boolean copying) {
    Mean round = new Mean(value, 1);
    if (Double.isNaN(previous)) {
      usual = round;
      lowest = value;
    } else {
      // A stall is no noise. Counted in full, it would blind the gauge for seconds afterwards.
      double distance = Math.min(Math.abs(value - previous), tolerated(usual.value()));
      step = step.plus(new Mean(distance, 1), NOISE_ROUNDS);
    }
    doubled = value + previous > 4 * usual.value() + 2 * noise();
    previous = value;
    if (!copying) {
      quiet.addFirst(value);
      if (quiet.size() > CONTROL_ROUNDS) {
        quiet.removeLast();
      }
      return;
    }
    quiet.clear();
    if (high()) {
      // The copy is being stopped, so this round is a mixture.
      return;
    }
    recent = recent.plus(round, CONTROL_ROUNDS);
    double excess = Math.clamp((value - limit()) / noise(), -MOST_PER_ROUND, MOST_PER_ROUND);
    evidence = Math.max(0, evidence + excess);
    suspect = evidence == 0 ? Mean.NONE : suspect.plus(round, USUAL_ROUNDS);
    worst = evidence == 0 ? 0 : Math.max(worst, value);
  }

  boolean rising() {
    return evidence > PROOF / 3;
  }

  boolean high() {
    return evidence > PROOF;
  }

  /** Whether it is high by a multiple of the usual, and not by a margin. */
  boolean gross() {
    return high() && worst > 2 * usual.value();
  }

  /** Whether the last two rounds were at twice the usual, with or without the copy. */
  boolean doubled() {
    return doubled;
  }

  /** A copy makes nothing faster, so then the usual value dates from a bad time that is over. */
  boolean low() {
    return recent.rounds() == CONTROL_ROUNDS && recent.value() * FAR + resolution < usual.value();
  }

  /** Whether the usual value dates from a bad time, which must not excuse the copy for good. */
  boolean lenient() {
    return usual.value() > tolerated(lowest);
  }

  /** Whether gross strain has ended since the copy stopped. Few rounds may dip by chance. */
  boolean recovered() {
    return gross()
        && quiet.size() >= RECOVERY_ROUNDS
        && latest(RECOVERY_ROUNDS).value() + noise() / Math.sqrt(RECOVERY_ROUNDS) < limit();
  }

  /** Whether either half of the last rounds without the copy is far above the usual. */
  boolean staysHigh() {
    double later = latest(CONTROL_ROUNDS / 2).value();
    double earlier = 2 * latest(CONTROL_ROUNDS).value() - later;
    return Math.max(earlier, later) > FAR * usual.value() + resolution;
  }

  /** Learns from the rounds without the copy. Returns whether it was high, and fell in them. */
  boolean endControl() {
    boolean relieved = recovered();
    if (!relieved && !quiet.isEmpty()) {
      Mean control = latest(CONTROL_ROUNDS);
      relieved =
          high()
              && control.value() < (usual.value() + suspect.value()) / 2
              && suspect.value()
                  > tolerated(control.value()) + noise() / Math.sqrt(control.rounds());
      double chance = 3 * noise() * Math.sqrt(1.0 / control.rounds() + 1.0 / usual.rounds());
      boolean shifted = Math.abs(control.value() - usual.value()) > chance;
      usual = shifted || low() ? control : usual.plus(control, USUAL_ROUNDS);
      lowest = Math.min(lowest, usual.value());
    }
    quiet.clear();
    recent = Mean.NONE;
    suspect = Mean.NONE;
    evidence = 0;
    worst = 0;
    return relieved;
  }

  @Override
  public String toString() {
    return "%.3g, usually %.3g, up to %.3g".formatted(previous, usual.value(), limit());
  }

  private Mean latest(int rounds) {
    double mean = quiet.stream().limit(rounds).mapToDouble(each -> each).average().orElse(0);
    return new Mean(mean, Math.min(rounds, quiet.size()));
  }

  /** The usual value is itself an estimate, and the copy has the benefit of that doubt. */
  private double limit() {
    return tolerated(usual.value()) + noise() / Math.sqrt(usual.rounds());
  }

  private double tolerated(double value) {
    return ratio * value + slack;
  }

  private double noise() {
    return Math.max(resolution, DEVIATION_PER_STEP * step.value());
  }
}

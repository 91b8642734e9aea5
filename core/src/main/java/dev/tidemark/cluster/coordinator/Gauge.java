package dev.tidemark.cluster.coordinator;

/**
 * One sign of strain on a source, read once a round, and what it usually shows without the copy.
 * Single rounds vary widely, so their excess over the tolerance is summed in standard deviations,
 * as in a CUSUM chart.
 */
final class Gauge {
  private static final double PROOF = 5;

  /** A stall of a round or two, as at a checkpoint, thus proves nothing however bad it is. */
  private static final double MOST_PER_ROUND = 2;

  private static final int NOISE_ROUNDS = 16;
  private static final int USUAL_ROUNDS = 40;

  /** The standard deviation of a normal variable, over the mean distance between two draws. */
  private static final double DEVIATION_PER_STEP = 0.886;

  private final double ratio;
  private double slack;
  private Mean usual = Mean.NONE;
  private Mean control = Mean.NONE;
  private Mean suspect = Mean.NONE;
  private Mean step = Mean.NONE;
  private double previous = Double.NaN;
  private double lowest = Double.POSITIVE_INFINITY;
  private double evidence;
  private boolean prolonged;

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

  void setSlack(double slack) {
    this.slack = slack;
  }

  void read(double value, boolean copying) {
    Mean round = new Mean(value, 1);
    if (Double.isNaN(previous)) {
      usual = round;
      lowest = value;
    } else {
      step = step.plus(new Mean(Math.abs(value - previous), 1), NOISE_ROUNDS);
    }
    previous = value;
    if (!copying) {
      control = control.plus(round, USUAL_ROUNDS);
      return;
    }
    control = Mean.NONE;
    if (high()) {
      // The copy is being stopped, so this round is a mixture.
      return;
    }
    // The usual value is itself an estimate, and the copy has the benefit of that doubt.
    double limit = tolerated(usual.value()) + noise() / Math.sqrt(usual.rounds());
    double excess = Math.clamp((value - limit) / noise(), -MOST_PER_ROUND, MOST_PER_ROUND);
    evidence = Math.max(0, evidence + excess);
    suspect = evidence == 0 ? Mean.NONE : suspect.plus(round, USUAL_ROUNDS);
  }

  boolean rising() {
    return evidence > PROOF / 2;
  }

  boolean high() {
    return evidence > PROOF;
  }

  /** Whether the usual value dates from a bad time, which must not excuse the copy for good. */
  boolean lenient() {
    return usual.value() > tolerated(lowest);
  }

  /** Learns from the rounds without the copy. Returns whether it was high, and fell in them. */
  boolean endControl() {
    boolean relieved = false;
    if (control.rounds() > 0) {
      boolean fell = control.value() < (usual.value() + suspect.value()) / 2;
      relieved = prolonged ? !hasRisen() : high() && fell;
      boolean shifted = Math.abs(control.value() - usual.value()) > chance();
      usual = shifted ? control : usual.plus(control, USUAL_ROUNDS);
      lowest = Math.min(lowest, usual.value());
    }
    control = Mean.NONE;
    suspect = Mean.NONE;
    evidence = 0;
    prolonged = false;
    return relieved;
  }

  /** Whether it is high by a multiple of the usual, and not by a margin. */
  boolean gross() {
    return high() && suspect.value() > 2 * usual.value();
  }

  /** If the control's rounds are above the usual, forgets them and returns true. */
  boolean prolongControl() {
    boolean risen = control.rounds() > 0 && hasRisen();
    control = risen ? Mean.NONE : control;
    prolonged |= risen;
    return risen;
  }

  private boolean hasRisen() {
    return control.value() > usual.value() + chance();
  }

  /** How far a control period can be from the usual by chance. */
  private double chance() {
    return 3 * noise() * Math.sqrt(1.0 / control.rounds() + 1.0 / usual.rounds());
  }

  private double tolerated(double value) {
    return ratio * value + slack;
  }

  private double noise() {
    return Math.max(Double.MIN_NORMAL, DEVIATION_PER_STEP * step.value());
  }
}

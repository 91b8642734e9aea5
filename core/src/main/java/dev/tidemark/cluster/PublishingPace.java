package dev.tidemark.cluster;

import java.time.Duration;

/**
 * How long to rest between two steps of publishing tables. Each table costs every writer the same
 * time, whenever it comes. So all that can be done for the writers' slowest commits is to spread
 * that cost thinly. Rests go by the time of a step, and so are longer on a slower server.
 */
public enum PublishingPace {
  NO_WRITERS(0),
  BESIDE_WRITERS(1),

  /** Writes take twice as long as usual. */
  WRITERS_BEHIND(3);

  /** A step that has waited for a lock has cost the writers no more than any other. */
  private static final Duration LONGEST_STEP = Duration.ofMillis(40);

  private final int restsPerStep;

  PublishingPace(int restsPerStep) {
    this.restsPerStep = restsPerStep;
  }

  public Duration restAfter(Duration step) {
    return (step.compareTo(LONGEST_STEP) < 0 ? step : LONGEST_STEP).multipliedBy(restsPerStep);
  }
}

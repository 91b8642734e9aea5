package dev.tidemark.source;

/** What a promotion of one of the source's standbys would do to the events just now, and why. */
public record FailoverReadiness(Outcome outcome, String reason, String remedy) {
  /** In rising order of concern. */
  public enum Outcome {
    LOSSLESS,
    UNKNOWN,
    LOSES_EVENTS
  }

  public String sentence() {
    return switch (outcome) {
      case LOSSLESS -> "a failover would lose no event, as " + reason;
      case UNKNOWN -> "a failover may lose events, as " + reason;
      case LOSES_EVENTS -> "a failover would lose events, as " + reason;
    };
  }
}

package dev.tidemark.acceptance.history;

/**
 * When the last of a commit's events was appended, by the broker's clock, and when it was received.
 */
public record Arrival(long brokerMillis, long consumerMillis) {
  public Arrival latest(Arrival other) {
    return new Arrival(
        Math.max(brokerMillis, other.brokerMillis), Math.max(consumerMillis, other.consumerMillis));
  }
}

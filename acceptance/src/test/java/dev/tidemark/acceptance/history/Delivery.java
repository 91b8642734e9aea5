package dev.tidemark.acceptance.history;

/** A Kafka record: its id, where it was, and a hash of its key, value and headers. */
public record Delivery(Id id, String topic, int partition, long hash) {
  public record Id(Lane lane, boolean early, long seq, int part) {}
}

package dev.tidemark.recovery;

/** What an operator says of Kafka, where the source cannot vouch for it. */
public enum KafkaFate {
  UNSAID,
  INTACT,
  RESTORED,
  /** As that, and every debezium sink has been emptied or moved aside. */
  RESTORED_AND_EMPTIED;

  boolean isRestored() {
    return this == RESTORED || this == RESTORED_AND_EMPTIED;
  }
}

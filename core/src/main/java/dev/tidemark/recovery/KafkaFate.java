package dev.tidemark.recovery;

/** What an operator says of Kafka, where the source cannot vouch for it. */
public enum KafkaFate {
  UNSAID,
  INTACT,
  RESTORED
}

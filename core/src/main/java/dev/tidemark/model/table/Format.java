package dev.tidemark.model.table;

/** The format of a table's records. */
public enum Format {
  JSON,
  DEBEZIUM,
  ARROW;

  /** Whether one row of output stands for many copies. If not, each copy takes its own seq. */
  public boolean hasCounts() {
    return this != DEBEZIUM;
  }

  public boolean hasTruncate() {
    return this != DEBEZIUM;
  }

  /** Whether stock sinks upsert and delete its records by their Kafka keys. */
  public boolean hasKeyedSinks() {
    return this == DEBEZIUM;
  }
}

package dev.tidemark.model.table;

/**
 * The format of a table's records. Code that depends on it asks one of the questions here, and
 * leaves the bytes to the format's codec.
 */
public enum Format {
  JSON,
  DEBEZIUM,
  ARROW;

  /** Whether one row of output stands for many copies. If not, each copy takes its own seq. */
  public boolean hasCounts() {
    return this != DEBEZIUM;
  }

  /**
   * Whether one record can always empty a lane. If not, each row needs a delete, unless {@link
   * Capture#takesTruncate} allows an event.
   */
  public boolean hasTruncate() {
    return this != DEBEZIUM;
  }

  /** Whether a record can change the columns of all rows. If not, only the schemas topic tells. */
  public boolean hasAlter() {
    return this != DEBEZIUM;
  }

  /** Whether stock sinks upsert and delete its records by their Kafka keys. */
  public boolean hasKeyedSinks() {
    return this == DEBEZIUM;
  }
}

package dev.tidemark.config;

/** What becomes of a table when DDL changes its rows without logging them. */
public enum OnSchemaChange {
  /** The rows that were emitted are altered, and repaired if the log does not tell their values. */
  EVOLVE,
  /**
   * The same, but a debezium table's sinks run the DDL too, so a default or a rename sends no row.
   */
  EVOLVE_SILENTLY,
  /** They are taken back, and the table is copied again. */
  COPY,
  /** The table fails until an operator lets it go on. */
  STOP
}

package dev.tidemark.acceptance.history;

/** What a trial may have beyond the plainest set-up. */
public enum Trait {
  /** The {@link Setup#BULKY} tables are large, and the nodes have ordinary heaps. */
  BULKY,
  /** Chunks have their default size, so every table fits in one and small tables share a read. */
  WHOLE_TABLES,
  /** PostgreSQL has other publications, and a native subscriber to all its tables. */
  NEIGHBOURS,
  /** PostgreSQL has a synchronous standby, which serves reads and can take over. */
  STANDBY,
  THREE_BROKERS,
  /** Kafka really compacts the topics of the keyed tables in Debezium's format. */
  COMPACTED,
  /**
   * The config has no setting that tunes or limits the copy, so the brake alone holds reads back.
   */
  DEFAULTS
}

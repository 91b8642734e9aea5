package dev.tidemark.kafka.common;

/** The topics that every pipeline has. */
public enum Topic {
  CHECKPOINTS("_checkpoints", 16),
  JOURNAL("_journal", 100),
  STAGING("_staging", 100),
  WINDOWS("_windows", 100),
  PARKED("_parked", 100),
  PROGRESS("progress", 16),
  SCHEMAS("schemas", 16),
  EARLY("early", 256),
  RECEIPTS("_receipts", 16),
  CATALOG("_catalog", 16);

  private final String suffix;
  private final int segmentMegabytes;

  Topic(String suffix, int segmentMegabytes) {
    this.suffix = suffix;
    this.segmentMegabytes = segmentMegabytes;
  }

  public int partitions(int shards) {
    return this == CATALOG || this == RECEIPTS ? 1 : shards;
  }

  String suffix() {
    return suffix;
  }

  /**
   * Kafka frees disk a whole segment at a time, so the topics that are trimmed have small ones. It
   * also refuses a batch that is larger than a segment, so those with rows must fit the largest.
   */
  public int segmentBytes() {
    return segmentMegabytes << 20;
  }
}

package dev.tidemark.merge.delivery;

import java.util.Map;

/** What a successor learns from one partition, as it is read on from the last commit's offset. */
public sealed interface Scan permits TailScan, CommitScan {
  /** The offset to read from. */
  long from();

  /** Reading begins here: at {@link #from}, or at the nearest offset that the partition has. */
  void begin(long offset);

  /** Whether a batch's records are to be given. */
  boolean wants(long producerId, boolean transactional);

  /** {@code part} counts from zero among the records that share a seq. */
  void record(long offset, long producerId, String table, long seq, long pos, int part);

  /** Passes over a batch that is not wanted. */
  void skip(long firstOffset, long lastOffset);

  void marker(long offset, long producerId, int producerEpoch, boolean commits);

  /**
   * Whether to stop before {@code offset}, in a partition that its broker says ends at {@code end}.
   */
  boolean isDone(long offset, long end);

  /**
   * Each table's last record that consumers can have had, and that the last commit does not count.
   */
  Map<String, Tails.Last> tables();

  /** False if some such records may have been deleted. */
  boolean isWhole();
}

package dev.tidemark.merge.delivery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One partition's tail, as it is read up to a successor's own marker. */
public final class TailScan {
  private final long ownProducerId;
  private final int ownProducerEpoch;
  private final List<Long> producers;
  private final Map<String, Tails.Last> tables = new TreeMap<>();
  private int topicId;
  private long next;
  private boolean begun;
  private boolean whole = true;
  private boolean fenced;

  TailScan(long ownProducerId, int ownProducerEpoch, List<Long> producers, Offsets.Next saved) {
    this.ownProducerId = ownProducerId;
    this.ownProducerEpoch = ownProducerEpoch;
    this.producers = producers;
    topicId = saved.topicId();
    next = saved.offset();
  }

  /** The offset to read from. */
  public long from() {
    return next;
  }

  /** Reading begins here: at {@link #from}, or at the nearest offset that the partition has. */
  public void begin(long offset) {
    begun = true;
    whole &= offset == next;
    next = offset;
  }

  /** Whether a batch belongs to the tail. Committed records and strangers' do not. */
  public boolean wants(long producerId, boolean transactional) {
    return !transactional && producers.contains(producerId);
  }

  public void record(long offset, String table, long seq, long pos) {
    next = offset + 1;
    tables.merge(
        table,
        new Tails.Last(seq, pos, 1),
        (last, one) -> last.seq() == seq ? new Tails.Last(seq, pos, last.records() + 1) : one);
  }

  public void marker(long offset, long producerId, int producerEpoch) {
    next = offset + 1;
    fenced |= producerId == ownProducerId && producerEpoch == ownProducerEpoch;
  }

  /** Whether the own marker has been read. No earlier owner's batch can follow it. */
  public boolean isFenced() {
    return fenced;
  }

  /** Starts over if the topic has been made again. */
  void inTopic(int presentId) {
    if (topicId != 0 && presentId != 0 && presentId != topicId) {
      whole = false;
      next = 0;
    }
    topicId = presentId;
    begun = false;
  }

  /** Whether the partition could be read since {@link #inTopic}. */
  boolean hasBegun() {
    return begun;
  }

  /** False if some of the tail may have been deleted. */
  boolean isWhole() {
    return whole && fenced;
  }

  Map<String, Tails.Last> tables() {
    return tables;
  }

  Offsets.Next end() {
    return new Offsets.Next(topicId, next);
  }
}

package dev.tidemark.merge.delivery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One partition's tail, as it is read up to a successor's own marker. */
public final class TailScan implements Scan {
  private final long ownProducerId;
  private final int ownProducerEpoch;
  private final List<Long> producers;
  private final Map<String, Tails.Last> tables = new TreeMap<>();
  private int topicId;
  private long next;
  private boolean begun;
  private boolean whole = true;
  private boolean fenced;

  /** Whether compaction has removed something since the last record that was read. */
  private boolean cut;

  TailScan(long ownProducerId, int ownProducerEpoch, List<Long> producers, Offsets.Next saved) {
    this.ownProducerId = ownProducerId;
    this.ownProducerEpoch = ownProducerEpoch;
    this.producers = producers;
    topicId = saved.topicId();
    next = saved.offset();
  }

  @Override
  public long from() {
    return next;
  }

  @Override
  public void begin(long offset) {
    begun = true;
    whole &= offset == next;
    if (offset != next) {
      // What has been deleted since an earlier read came after all that was read then.
      tables.clear();
    }
    next = offset;
  }

  /** Whether a batch belongs to the tail. Committed records and strangers' do not. */
  @Override
  public boolean wants(long producerId, boolean transactional) {
    return !transactional && producers.contains(producerId);
  }

  @Override
  public void record(long offset, long producerId, String table, long seq, long pos, int part) {
    next = offset + 1;
    cut = false;
    tables.put(table, new Tails.Last(seq, pos, part + 1));
  }

  @Override
  public void skip(long firstOffset, long lastOffset) {
    cut |= firstOffset > next;
    next = lastOffset + 1;
  }

  @Override
  public void marker(long offset, long producerId, int producerEpoch, boolean commits) {
    skip(offset, offset);
    fenced |= producerId == ownProducerId && producerEpoch == ownProducerEpoch;
  }

  @Override
  public boolean isDone(long offset, long end) {
    return fenced || offset >= end;
  }

  /** Whether the own marker has been read. No earlier owner's batch can follow it. */
  boolean isFenced() {
    return fenced;
  }

  /** Starts over if the topic has been made again. */
  void inTopic(int presentId) {
    if (topicId != 0 && presentId != 0 && presentId != topicId) {
      whole = false;
      next = 0;
      tables.clear();
    }
    topicId = presentId;
    begun = false;
  }

  /** Whether the partition could be read since {@link #inTopic}. */
  boolean hasBegun() {
    return begun;
  }

  @Override
  public boolean isWhole() {
    return whole && fenced && !cut;
  }

  /** Compaction keeps a partition's last record unless that is a tombstone, which expires. */
  @Override
  public Map<String, Tails.Last> tables() {
    return cut ? Map.of() : tables;
  }

  Offsets.Next end() {
    return new Offsets.Next(topicId, next);
  }
}

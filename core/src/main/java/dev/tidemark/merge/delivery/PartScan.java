package dev.tidemark.merge.delivery;

/** Finds how a transaction has ended in one partition. */
final class PartScan implements BatchScan {
  enum Ending {
    /** Its last record, or the marker after that, is not there. */
    UNKNOWN,
    COMMITTED,
    ABORTED,
    /** Aborted, but later records are committed, so the checkpoints have gone back. */
    OVERTAKEN
  }

  private final Manifest.Producer producer;
  private final Manifest.Part part;
  private final long from;
  private final long end;
  private Ending ending = Ending.UNKNOWN;
  private long records;
  private boolean hasLast;
  private boolean isFollowed;

  PartScan(Manifest.Producer producer, Manifest.Part part, long from, long end) {
    this.producer = producer;
    this.part = part;
    this.from = from;
    this.end = end;
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public void batch(Manifest.Producer of, int count, int lastSequence) {
    if (ending != Ending.UNKNOWN) {
      isFollowed |= !of.equals(Manifest.Producer.NONE);
    } else if (of.equals(producer)) {
      records += count;
      hasLast = lastSequence == part.lastSequence();
    }
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    if (ending == Ending.ABORTED) {
      ending = commits && isFollowed ? Ending.OVERTAKEN : ending;
      isFollowed = false;
    } else if (ending == Ending.UNKNOWN && producerId == producer.id()) {
      if (hasLast) {
        ending = commits ? Ending.COMMITTED : Ending.ABORTED;
      } else {
        records = 0;
      }
    }
  }

  @Override
  public boolean isDone(long offset) {
    return ending == Ending.COMMITTED || ending == Ending.OVERTAKEN || offset >= end;
  }

  Ending ending() {
    return ending;
  }

  /** Whether it has met every one of the records, under one abort marker. */
  boolean isAllAborted() {
    return ending == Ending.ABORTED && records == part.records();
  }
}

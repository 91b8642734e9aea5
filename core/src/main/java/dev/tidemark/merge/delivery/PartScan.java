package dev.tidemark.merge.delivery;

import java.util.Optional;

/**
 * Finds how a transaction has ended in one partition. A late copy of an earlier marker can have
 * committed its first records, and left the rest to be aborted.
 */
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

  /** The records that no marker has committed. */
  private Manifest.Part rest;

  /** How many of those it has met, and how many follow the last of them. */
  private long met;

  private long coming;
  private boolean isFollowed;
  private boolean isAbortedToo;

  PartScan(Manifest.Producer producer, Manifest.Part part, long from, long end) {
    this.producer = producer;
    this.part = part;
    this.from = from;
    this.end = end;
    rest = part;
    coming = part.records();
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public void batch(Manifest.Producer of, int count, int lastSequence) {
    if (ending != Ending.UNKNOWN) {
      isFollowed |= !of.equals(Manifest.Producer.NONE);
    } else if (of.id() == producer.id()) {
      // Where another transaction's records follow with no marker between, Kafka has lost that.
      boolean isOwn = of.equals(producer) && part.after(lastSequence) < part.records();
      met = isOwn ? met + count : 0;
      coming = isOwn ? part.after(lastSequence) : rest.records();
    }
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    if (ending == Ending.ABORTED) {
      ending = commits && isFollowed ? Ending.OVERTAKEN : ending;
      isFollowed = false;
    } else if (ending == Ending.COMMITTED) {
      isAbortedToo |= !commits && !isFollowed;
    } else if (ending == Ending.UNKNOWN && producerId == producer.id()) {
      if (coming == 0 && !commits) {
        ending = Ending.ABORTED;
      } else {
        coming = commits ? coming : rest.records();
        rest = new Manifest.Part(offset + 1, part.last(), coming, part.lastSequence());
        met = 0;
        ending = coming == 0 ? Ending.COMMITTED : ending;
      }
    }
  }

  @Override
  public boolean isDone(long offset) {
    return (ending == Ending.COMMITTED && isFollowed)
        || ending == Ending.OVERTAKEN
        || offset >= end;
  }

  Ending ending() {
    return ending;
  }

  /** A coordinator that aborts a transaction also sends that marker where it was committed. */
  boolean rulesOutAnAbort() {
    return ending == Ending.COMMITTED && !isAbortedToo;
  }

  boolean hasCommitted() {
    return rest.records() < part.records();
  }

  /** The records that are not committed, if it has met them all under one abort marker. */
  Optional<Manifest.Part> aborted() {
    return Optional.of(rest).filter(_ -> ending == Ending.ABORTED && met == rest.records());
  }
}

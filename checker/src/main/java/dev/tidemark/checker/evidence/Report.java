package dev.tidemark.checker.evidence;

/**
 * What the progress topic says about one lane.
 *
 * @param pos the shard's position in this report
 * @param previousPos the shard's last position at which the lane is known not to have changed yet
 * @param gapTo zero if there has been no gap
 * @param eventsTo {@code Long.MAX_VALUE} unless a gap is still open
 * @param byPage whether it is being copied or repaired by page
 */
public record Report(
    int epoch,
    long pos,
    long previousPos,
    String state,
    long generation,
    long seq,
    long firstSeq,
    long earlySeq,
    long rows,
    Digest digest,
    boolean waiting,
    long gapFrom,
    long gapTo,
    long eventsTo,
    boolean byPage,
    int alterations) {
  /** A repair by page still puts each row right at once. */
  public boolean isFirstCopyByPage() {
    return byPage && !state.equals("repairing");
  }

  public boolean live() {
    return state.equals("live");
  }

  /** Whether it tells a consumer that a change at this position may have no event. */
  public boolean disclaims(long changePos) {
    return (gapFrom < changePos && changePos <= gapTo) || changePos > eventsTo;
  }

  /** What is left of it once its shard has started blank, having come to {@code lastPos}. */
  public Report ended(long lastPos) {
    return new Report(
        epoch,
        lastPos,
        lastPos,
        "pending",
        generation,
        seq,
        firstSeq,
        earlySeq,
        rows,
        digest,
        false,
        gapFrom,
        gapTo,
        Math.min(eventsTo, lastPos),
        false,
        alterations);
  }

  boolean sameStateAs(Report other) {
    return state.equals(other.state)
        && gapFrom == other.gapFrom
        && gapTo == other.gapTo
        && eventsTo == other.eventsTo;
  }

  public boolean streaming() {
    return state.equals("streaming");
  }

  boolean copying() {
    return state.equals("copying") || state.equals("repairing");
  }

  boolean stopped() {
    return state.equals("failed") || state.equals("retired");
  }
}

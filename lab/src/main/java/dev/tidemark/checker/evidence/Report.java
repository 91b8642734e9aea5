package dev.tidemark.checker.evidence;

/**
 * What the progress topic says about one lane.
 *
 * @param pos the shard's position in this report
 * @param previousPos the shard's last position at which the lane is known not to have changed yet
 * @param gapTo zero if there has been no gap
 */
public record Report(
    int epoch,
    long pos,
    long previousPos,
    String state,
    long generation,
    long seq,
    long earlySeq,
    long rows,
    boolean waiting,
    long gapFrom,
    long gapTo) {

  public boolean live() {
    return state.equals("live");
  }

  boolean copying() {
    return state.equals("copying") || state.equals("repairing");
  }

  boolean stopped() {
    return state.equals("failed") || state.equals("retired");
  }
}

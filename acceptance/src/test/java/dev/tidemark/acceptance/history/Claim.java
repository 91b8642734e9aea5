package dev.tidemark.acceptance.history;

/** What a report in the progress topic says about one lane. The last two may be null. */
public record Claim(
    Lane lane,
    long pos,
    String state,
    long generation,
    long seq,
    long firstSeq,
    long earlySeq,
    long rows,
    String digest,
    Stretch gap,
    Long eventsTo) {

  /** With this gap, and none that is still open. */
  public Claim with(Stretch otherGap) {
    return new Claim(
        lane, pos, state, generation, seq, firstSeq, earlySeq, rows, digest, otherGap, null);
  }

  public boolean inGap(long changePos) {
    return gap != null && gap.from() < changePos && changePos <= gap.to();
  }

  /** Whether it tells a consumer that the change may have no event. */
  public boolean disclaims(long changePos) {
    return inGap(changePos) || (eventsTo != null && changePos > eventsTo);
  }

  public boolean live() {
    return state.equals("live");
  }
}

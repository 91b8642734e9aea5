package dev.tidemark.acceptance.history;

/** What a report in the progress topic says about one lane. The gap may be null. */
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
    Stretch gap) {

  public Claim with(Stretch otherGap) {
    return new Claim(lane, pos, state, generation, seq, firstSeq, earlySeq, rows, digest, otherGap);
  }

  public boolean live() {
    return state.equals("live");
  }
}

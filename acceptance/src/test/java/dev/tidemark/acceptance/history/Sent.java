package dev.tidemark.acceptance.history;

import java.util.List;

/**
 * A transaction. The receipt is a row that it also inserts into a table that is not captured, which
 * settles its fate if no answer came. Only a committed one has a stamp.
 */
public record Sent(long receipt, List<Step> steps, Answer answer, long answerMillis, Stamp stamp) {
  public enum Answer {
    ACKNOWLEDGED,
    ROLLED_BACK,
    NONE
  }

  /** The source's own id, position and time for a commit. */
  public record Stamp(long txid, long pos, long commitMicros) {}

  public Sent stamped(Stamp logged) {
    return new Sent(receipt, steps, answer, answerMillis, logged);
  }
}

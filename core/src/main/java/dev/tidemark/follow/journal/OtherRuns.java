package dev.tidemark.follow.journal;

import org.jspecify.annotations.Nullable;

/**
 * What a shard's batches have shown of other runs of the source than the one that it follows.
 *
 * @param formerBoot the run that it followed before, whose batches can only be late
 * @param doubtPos null unless it has passed over a later run's batches since the last that counted.
 *     That run vouched for the shard's entries only up to here, and the next is compared with it.
 */
public record OtherRuns(long formerBoot, @Nullable Long doubtPos) {
  public static final OtherRuns NONE = new OtherRuns(Sequencer.UNKNOWN_BOOT, null);

  OtherRuns passingOver(long boot, long vouchedPos) {
    return boot == formerBoot ? this : new OtherRuns(formerBoot, limit(vouchedPos));
  }

  /** How far a later run that vouches up to this position can be trusted. */
  long limit(long pos) {
    return doubtPos == null ? pos : Math.min(pos, doubtPos);
  }
}

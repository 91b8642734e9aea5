package dev.tidemark.merge.delivery;

import java.util.Set;

/**
 * What a takeover has found in a shard's partitions, by the offsets of the last commit.
 *
 * @param abortedPos no record that earlier owners have left after that commit has a higher
 *     position. A consumer of uncommitted records may have had those.
 * @param overtaken the topics with committed records beyond those offsets, which show that the
 *     checkpoints have gone back in time
 * @param journalEnd no record in any topic was made from the journal at this offset or beyond
 */
public record Findings(long abortedPos, Holes holes, Set<String> overtaken, long journalEnd) {
  public static final Findings NONE = new Findings(Long.MAX_VALUE, Holes.NONE, Set.of(), 0);
}

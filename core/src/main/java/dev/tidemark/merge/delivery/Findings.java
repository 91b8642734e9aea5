package dev.tidemark.merge.delivery;

import java.util.Set;

/**
 * What a takeover has found in a shard's partitions, by the offsets of the last commit.
 *
 * @param overtaken the topics with committed records beyond those offsets, which show that the
 *     checkpoints have gone back in time
 * @param journalEnd no record in any topic was made from the journal at this offset or beyond
 */
public record Findings(Holes holes, Set<String> overtaken, long journalEnd) {
  public static final Findings NONE = new Findings(Holes.NONE, Set.of(), 0);
}

package dev.tidemark.merge.delivery;

import java.util.Set;

/**
 * What a takeover has found to lack records that were committed, from who knows when.
 *
 * @param topics those of tables, also of ones that were dropped and have been forgotten
 * @param tables the started ones that have a lane in those topics
 * @param inEarly whether the shard's partition of early changes lacks any
 */
public record Holes(Set<String> topics, Set<String> tables, boolean inEarly) {
  public static final Holes NONE = new Holes(Set.of(), Set.of(), false);
}

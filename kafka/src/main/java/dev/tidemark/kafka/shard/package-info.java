/**
 * A shard in Kafka: the journal that the relay writes and its owner reads, and the owner's output.
 *
 * <p>An owner fences its predecessors before it reads its checkpoint, and commits progress and
 * checkpoint in one transaction, after the output that they tell of. The journal needs no
 * transaction, as mergers drop repeats. A checkpoint names the journal topic's id, so its offsets
 * are never used in a topic made anew.
 */
@NullMarked
package dev.tidemark.kafka.shard;

import org.jspecify.annotations.NullMarked;

/**
 * Reads back what shards have committed: progress, and the output that repair and verify compare
 * with the source.
 *
 * <p>It sees only committed records, as a consumer would. A read ends at the partition's end and
 * not at its last stable offset, because a commit reaches its partitions one by one, and progress
 * may already tell of records above that offset. That end comes from a leader that two brokers have
 * confirmed, so a deposed one cannot make a read stop short.
 */
@NullMarked
package dev.tidemark.kafka.readback;

import org.jspecify.annotations.NullMarked;

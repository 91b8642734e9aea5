/**
 * The journal: the source's log, cut into shards and kept in Kafka.
 *
 * <p>Relays are not fenced, so a shard may hold repeats and, after a failed write, holes. Each
 * batch says which stretch of the log it stands for. Reading a shard in order and applying the
 * rules in {@link dev.tidemark.follow.journal.Cursor} therefore always gives the same entries, once
 * each.
 */
@NullMarked
package dev.tidemark.follow.journal;

import org.jspecify.annotations.NullMarked;

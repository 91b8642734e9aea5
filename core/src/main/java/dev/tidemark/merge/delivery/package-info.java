/**
 * How a shard's records reach their partitions once each.
 *
 * <pre>
 * a partition:  ── committed ──[commit]|── aborted ──[abort]── the successor's records ──►
 *                                 saved offset
 * </pre>
 *
 * <p>Every record is in the transaction that saves its place in the journal, so Kafka's fencing is
 * all that it takes to leave out an earlier owner's records. Each commit also saves where the
 * partitions end, which shows when Kafka has lost something that it had acknowledged.
 *
 * <p>{@link dev.tidemark.merge.delivery.Delivery} holds an owner's rules, and {@link
 * dev.tidemark.merge.delivery.Takeover} a successor's first steps, once a {@link
 * dev.tidemark.merge.delivery.Finisher} has made the last commit whole. They reach Kafka through
 * interfaces, so the simulator runs them unchanged.
 */
@NullMarked
package dev.tidemark.merge.delivery;

import org.jspecify.annotations.NullMarked;

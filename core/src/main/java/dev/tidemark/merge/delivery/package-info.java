/**
 * How a shard's records reach their partitions once each.
 *
 * <p>By default all go in transactions, and {@link dev.tidemark.merge.delivery.CommitScan} checks
 * that the partitions still end where the last commit says. The rest is about plain batches.
 *
 * <pre>
 * a partition:  ── committed ──|── tail ──[marker]── the successor's records ──►
 *                     saved offset          shuts the old epoch out
 * </pre>
 *
 * <p>A transaction over hundreds of partitions is slow, so records may go as plain idempotent
 * batches, and a small transaction follows with the checkpoint and the report. What an owner has
 * written since its last commit is its tail. Output is a function of the journal and the staged
 * chunks, so a successor makes the same records again, and has only to leave them out.
 *
 * <p>{@link dev.tidemark.merge.delivery.Delivery} holds an owner's rules, {@link
 * dev.tidemark.merge.delivery.Takeover} a successor's first steps, and {@link
 * dev.tidemark.merge.delivery.Tails} what it leaves out. They reach Kafka through interfaces, so
 * the simulator runs them unchanged.
 */
@NullMarked
package dev.tidemark.merge.delivery;

import org.jspecify.annotations.NullMarked;

/**
 * Reads a pipeline's {@code json} and {@code arrow} output. Begin at {@link
 * dev.tidemark.client.Subscription}.
 *
 * <pre>
 * progress ──► Progress ──► a target position, and the seq that each lane must reach
 *                                          │
 * table topics, early ──► Feed ──► Round: merges by position ──► changes, then a cut
 *                        (Cursor checks each lane's seq)
 * </pre>
 *
 * <p>A report says that its shard has emitted everything up to a position, and names each lane's
 * last record. So no record at or below the lowest reported position is still to come, and one that
 * is named but absent is lost, even if nothing follows it. One shard writes each partition, in log
 * order, so merging partitions needs only their first records in memory. Parked records and the
 * last ones of a lost history are the exceptions, which a {@code Survey} finds beforehand.
 */
@NullMarked
package dev.tidemark.client;

import org.jspecify.annotations.NullMarked;

/**
 * Ordered writes on threads of their own, and the transactions around them.
 *
 * <pre>
 * Pending batches ─► Sender ─► Committer ─► Writes
 *                                  └─► Transactions ─► ProducerFencer
 * </pre>
 *
 * <p>A transaction's batches are numbered, so the broker drops a resend and refuses one that
 * follows a lost one. A commit is asked for only when all its batches are stored, and no
 * transaction follows one under its producer epoch if that request met silence. No transaction
 * begins before the last has all its markers, so a successor has at most one to settle.
 */
@NullMarked
package dev.tidemark.kafka.protocol.send;

import org.jspecify.annotations.NullMarked;

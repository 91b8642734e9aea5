/**
 * Records as the bytes of a Kafka batch, written with no object per record.
 *
 * <p>A batch's header is filled in last. So any thread can encode and compress it, and the sender
 * numbers it only when its place in the partition is known.
 */
@NullMarked
package dev.tidemark.kafka.protocol.batch;

import org.jspecify.annotations.NullMarked;

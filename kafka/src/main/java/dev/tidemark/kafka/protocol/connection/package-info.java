/**
 * Kafka's clients, single requests to brokers, and the memory that they may take.
 *
 * <p>Only errors that Kafka calls retriable are retried, and for a limited time. A write returns
 * once every in-sync replica has it, and a fetch is answered only by a leader, as a follower that
 * is behind would pass for lost data. No client talks to a broker that Kafka has given up.
 */
@NullMarked
package dev.tidemark.kafka.protocol.connection;

import org.jspecify.annotations.NullMarked;

/**
 * Reads of output that Kafka's consumer cannot make, as it hides producers and markers and opens
 * many records at once, whatever their size.
 */
@NullMarked
package dev.tidemark.kafka.protocol.read;

import org.jspecify.annotations.NullMarked;

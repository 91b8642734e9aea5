/**
 * The options, topic names and failures that the parts of the Kafka adapter share with its users.
 */
@NullMarked
package dev.tidemark.kafka.common;

import org.jspecify.annotations.NullMarked;

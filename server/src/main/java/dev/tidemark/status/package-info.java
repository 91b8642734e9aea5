/**
 * What an operator sees: {@link dev.tidemark.status.Status} as text, JSON, metrics and a page. It
 * is built from committed progress and from the nodes' heartbeats, neither of which holds a row
 * value or a password, and nothing here writes to Kafka or to the source.
 */
@NullMarked
package dev.tidemark.status;

import org.jspecify.annotations.NullMarked;

/**
 * What consumers get: output under both isolation levels, and progress.
 *
 * <p>The consumers are Kafka's stock ones, and each format is parsed here from its documentation,
 * so a record that only Tidemark's own decoder could read is a finding.
 */
@NullMarked
package dev.tidemark.checker.consumer;

import org.jspecify.annotations.NullMarked;

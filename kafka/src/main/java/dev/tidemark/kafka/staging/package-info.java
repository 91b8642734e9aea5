/**
 * Staged chunks and scans' runs, each one record that is fetched by its offset.
 *
 * <p>Kafka has replicated a chunk before its mark is written, as a lost chunk cannot be read again
 * (journal/staging-on-quick-brokers.md). The mark names its partition, so a reader is free to pick
 * the one whose brokers have lately been quickest.
 *
 * <p>Whoever points at a record also gives its hash. So a repeated write is harmless, and a record
 * that is gone, damaged or another's is reported as missing and never merged.
 */
@NullMarked
package dev.tidemark.kafka.staging;

import org.jspecify.annotations.NullMarked;

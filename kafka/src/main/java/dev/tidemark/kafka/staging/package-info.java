/**
 * Staged chunks and scans' runs, each one record that is fetched by its offset.
 *
 * <p>A chunk is on at least two brokers before its mark is written: by Kafka's replication, or as
 * two copies that its reader writes.
 *
 * <p>Whoever points at a record also gives its hash. So a repeated write is harmless, and a record
 * that is gone, damaged or another's is reported as missing and never merged.
 */
@NullMarked
package dev.tidemark.kafka.staging;

import org.jspecify.annotations.NullMarked;

/**
 * The ports, on Kafka. No other part of a node knows Kafka, and none looks into the packages below
 * this one: {@link dev.tidemark.kafka.Pipeline} hands out their classes as the roles' interfaces.
 *
 * <pre>
 * shard    staging    readback    the ports
 * topics                          names, settings and the catalog
 * protocol                        batches, requests, retries and transactions
 * </pre>
 *
 * <p>Each shard has its own transactional id, and its own partition of the checkpoint, progress,
 * schemas and early topics, so one shard's open transaction never hides another's records. No
 * client creates a topic or resets an offset by itself: lost data is reported, never skipped.
 */
@NullMarked
package dev.tidemark.kafka;

import org.jspecify.annotations.NullMarked;

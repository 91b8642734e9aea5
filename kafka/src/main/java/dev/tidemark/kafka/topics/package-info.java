/**
 * Which topics a pipeline has: their names and settings, and the catalog of where each table lives.
 *
 * <p>Nodes may race at every step. The first topic to be created fixes the number of shards, and
 * the first record in the catalog fixes a table's place, so all nodes come to agree. Every setting
 * that could lose a record is given, and none is left to the broker's default.
 */
@NullMarked
package dev.tidemark.kafka.topics;

import org.jspecify.annotations.NullMarked;

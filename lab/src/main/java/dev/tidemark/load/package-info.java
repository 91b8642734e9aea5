/**
 * A write load for the store and for PostgreSQL: tables of a chosen shape, and traffic on them.
 *
 * <p>Rows and transactions are a function of the seed. The generators keep no copy of the data and
 * never assume that a write took effect, so the load can outlive a crash of the source. Writers
 * touch disjoint rows, so they never wait for one another, and any delay they measure is the
 * source's. The load is open: a transaction's latency runs from when it was due.
 */
@NullMarked
package dev.tidemark.load;

import org.jspecify.annotations.NullMarked;

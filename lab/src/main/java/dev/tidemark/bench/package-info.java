/**
 * Benchmarks on real processes. A run makes fresh random data, measures one thing from outside the
 * nodes, and then has the checker compare what Kafka holds with the source. Figures come with that
 * verdict, and a run that is not exact fails.
 */
@NullMarked
package dev.tidemark.bench;

import org.jspecify.annotations.NullMarked;

/**
 * The one way on from a lost history.
 *
 * <pre>
 * detector ─► halt in the catalog ─► NewEpoch ─► blank checkpoints ─► start marks with a base
 * </pre>
 *
 * <p>Whoever finds a loss only records a halt, so nothing is ever worked out from damaged evidence.
 * {@link dev.tidemark.recovery.NewEpoch} then forgets every lane of the halted shards, and the
 * coordinator starts their tables as it starts any other. All that they need of the past is a seq
 * above it, and that is the one number that is taken from a clock.
 */
@NullMarked
package dev.tidemark.recovery;

import org.jspecify.annotations.NullMarked;

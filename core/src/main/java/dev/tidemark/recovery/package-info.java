/**
 * The one way on from a lost history.
 *
 * <pre>
 * detector ─► halt in the catalog ─► NewEpoch ─► blank checkpoints ─► start marks with a base
 * </pre>
 *
 * <p>Whoever finds a loss only records a halt, so nothing is ever worked out from damaged evidence.
 * {@link dev.tidemark.recovery.NewEpoch} then keeps of each lane of the halted shards only its
 * debt, and the coordinator starts, moves or retires their tables as it does any other. They also
 * need a seq above the past, and that is the one number that is taken from a clock.
 */
@NullMarked
package dev.tidemark.recovery;

import org.jspecify.annotations.NullMarked;

/**
 * A check by sums, for trials on the store that are too big for one process.
 *
 * <p>Sums commute, so each part may take any share of the source and any share of the output. Only
 * the totals are compared.
 */
@NullMarked
package dev.tidemark.checker.audit;

import org.jspecify.annotations.NullMarked;

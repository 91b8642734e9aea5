/**
 * Joins the checker to what it may not know itself: a pipeline's config, and the store's log.
 *
 * <p>{@link dev.tidemark.audit.Audit} is a check by sums, for trials on the store that are too big
 * for one process. Sums commute, so each part may take any share of the source and any share of the
 * output. Only the totals are compared.
 */
@NullMarked
package dev.tidemark.audit;

import org.jspecify.annotations.NullMarked;

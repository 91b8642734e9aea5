/**
 * The terms in which both sides are recorded, and where findings are kept.
 *
 * <p>A row is reduced to a 64-bit identity that does not depend on its source or format. So the two
 * sides can be compared, long runs can be spooled to disk, and no finding can hold a row's values.
 */
@NullMarked
package dev.tidemark.checker.evidence;

import org.jspecify.annotations.NullMarked;

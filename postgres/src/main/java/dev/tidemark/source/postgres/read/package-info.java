/**
 * Reads of a table under one snapshot, through {@code COPY}.
 *
 * <p>The table is locked before the snapshot is taken, so no rewrite can empty it, and its
 * definition is checked under that snapshot. No query is planned on a table where that could run
 * another role's code.
 */
@NullMarked
package dev.tidemark.source.postgres.read;

import org.jspecify.annotations.NullMarked;

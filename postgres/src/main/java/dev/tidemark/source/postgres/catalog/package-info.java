/**
 * What PostgreSQL's catalog says about a table, and what that means for capture.
 *
 * <p>Capture, reads and the event triggers all use one description, so they cannot disagree on a
 * shape. Nothing here locks a table.
 */
@NullMarked
package dev.tidemark.source.postgres.catalog;

import org.jspecify.annotations.NullMarked;

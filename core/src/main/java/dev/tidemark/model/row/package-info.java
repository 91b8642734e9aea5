/**
 * Rows as bytes, and multisets of them. A row's identity is its {@link
 * dev.tidemark.model.row.Image}: two rows are the same exactly when their images have the same
 * bytes. Hashes only order and place rows; a match is never taken for equality.
 */
@NullMarked
package dev.tidemark.model.row;

import org.jspecify.annotations.NullMarked;

/**
 * The values that are too large for their rows. An image has a reference in the place of each,
 * which is text like any other, so nothing that moves or compares images knows of them.
 */
@NullMarked
package dev.tidemark.model.blob;

import org.jspecify.annotations.NullMarked;

/** What a table looks like, and how it is captured. Plain values that travel in marks. */
@NullMarked
package dev.tidemark.model.table;

import org.jspecify.annotations.NullMarked;

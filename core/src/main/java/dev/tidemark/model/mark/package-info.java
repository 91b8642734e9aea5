/**
 * Marks: Tidemark's own entries in the source's log. Whatever changes the output enters as a mark,
 * so it has a log position, and every replay of the journal meets it at the same place.
 */
@NullMarked
package dev.tidemark.model.mark;

import org.jspecify.annotations.NullMarked;

/**
 * Judges a history. What a table held at each position follows from what the writers sent and from
 * the positions that the source itself gave their commits, never from Tidemark's output.
 */
@NullMarked
package dev.tidemark.acceptance.promises;

import org.jspecify.annotations.NullMarked;

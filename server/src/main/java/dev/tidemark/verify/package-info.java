/**
 * Proves that a table's topic adds up to the source table, while both change.
 *
 * <p>The table is read under one snapshot. A mark written after that lies above every commit that
 * the snapshot saw, so once the output has passed the mark, the topic holds them all. Its records,
 * less those of transactions that the token did not see, must then add up to the rows read. A large
 * table is read in ranges of an index, each with its own token, by which its rows' changes are
 * judged. No merger takes part, and nothing that a merger says of its own output is taken on trust.
 *
 * <p>A commit that is logged but not yet visible may already be folded into a copied row, where it
 * cannot be told apart. So a difference counts only under a token that is past a barrier. Sums of
 * hashes find the tables that differ, and a second round compares the rows behind the sums that do.
 */
@NullMarked
package dev.tidemark.verify;

import org.jspecify.annotations.NullMarked;

/**
 * Windows: the changes that a chunk's read may have missed, and the reconciling of the two.
 *
 * <pre>
 * log:    ── doubtful ──[low mark]──── changes ────[high mark]──►
 *                             └─ read, with a token ─┘
 * chunk at the high mark = rows read + the window's changes that the token did not see
 * </pre>
 *
 * <p>Marks alone cannot say whether a read saw a change, and a count must take each change exactly
 * once. The token can. A commit may be logged before the low mark and still be hidden from the
 * read, so a window also holds the doubtful commits: those that no logged token has seen. Holding
 * more than that is harmless, as the token filters it out; so trimming, spilling and rebuilding a
 * window can never change the output.
 *
 * <p>Nothing here knows of a table's life cycle, or emits a record.
 */
@NullMarked
package dev.tidemark.merge.window;

import org.jspecify.annotations.NullMarked;

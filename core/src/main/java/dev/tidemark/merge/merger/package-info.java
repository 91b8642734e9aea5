/**
 * The merge: a single-threaded state machine that turns one shard's journal into output.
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
 * <p>A change to the covered part is passed on at once. Any other reaches the output inside its
 * chunk. The halves of an update are judged apart.
 *
 * <p>Whatever casts doubt on a table (a gap, a change of shape, a request to read it again) has one
 * answer: the table is frozen as pending, and the next start mark begins a new generation.
 *
 * <p>A lane is emptied only by the source's logged truncate, by a start mark, or by a retire mark
 * that says so. The records of the last two say why, by the mark and what the log has shown of the
 * rows. Nothing remembers the rows of a table that has gone: if any stay, they close its name.
 *
 * <p>The output depends on the journal and the staged chunks only. No clock and no iteration in
 * hash order decides it. A lane whose data Kafka has lost fails, and emits nothing more.
 */
@NullMarked
package dev.tidemark.merge.merger;

import org.jspecify.annotations.NullMarked;

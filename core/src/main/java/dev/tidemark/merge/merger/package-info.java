/**
 * The merge: a single-threaded state machine that turns one shard's journal into output.
 *
 * <p>{@link dev.tidemark.merge.window} reconciles each chunk with the changes that its read missed.
 * This package decides what each lane emits, from its first start until it is retired.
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

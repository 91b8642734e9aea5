/**
 * Runs one shard's merger against its journal, and commits the results.
 *
 * <p>Output, progress and the place in the journal go into one transaction, and opening the shard
 * fences the previous owner, so committed output has each record once. The merger's state is saved
 * only now and then: a successor replays the journal from the saved state with its output muted,
 * which is right because the output is a function of the journal and the staged chunks.
 */
@NullMarked
package dev.tidemark.shard;

import org.jspecify.annotations.NullMarked;

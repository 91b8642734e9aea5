/**
 * Runs one shard's merger against its journal, and commits the results.
 *
 * <p>Progress and the place in the journal go into one transaction, once the output before them is
 * stored. The merger's state is saved only now and then: a successor replays the journal from the
 * saved state with its output muted, which is right because the output is a function of the journal
 * and the staged chunks. It then leaves out what its predecessors wrote after their last commit, as
 * {@link dev.tidemark.merge.delivery} explains, so the output has each record once.
 */
@NullMarked
package dev.tidemark.merge.shard;

import org.jspecify.annotations.NullMarked;

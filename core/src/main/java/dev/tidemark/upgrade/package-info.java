/**
 * Migrates, once, what an earlier release has stored. No node uses this package, and no other knows
 * an earlier catalog or checkpoint.
 *
 * <pre>
 * read ─► steps ─► rehearse each shard ─┬─► shut old nodes out ─► each shard ─► the catalog
 *                                       └─► refuse, with nothing changed
 * </pre>
 *
 * <p>Old state is read as JSON trees, which each {@link dev.tidemark.upgrade.Step} changes in turn.
 * The present merger then replays each shard from its new state to its last commit, and must use as
 * many seqs as the old one did.
 *
 * <p>It may be killed at any time. Nothing old is deleted before the last write, so a second run
 * reads what the first did. From the first write on, old nodes stop at the catalog, and up to the
 * last, new ones do.
 */
@NullMarked
package dev.tidemark.upgrade;

import org.jspecify.annotations.NullMarked;

/**
 * Transactions on the primary.
 *
 * <pre>
 * connection: run, lock --&gt; log thread: append, sync --&gt; visibility thread: apply, show, unlock
 * </pre>
 *
 * A commit is in the log, where tails get it, before any read sees it, and commits can become
 * visible in any order. Locks are held until then, so two changes to one row have the same order in
 * the log and for readers. A transaction that meets a lock gives up its own and starts again, so
 * there are no deadlocks.
 */
@NullMarked
package dev.tidemark.store.commit;

import org.jspecify.annotations.NullMarked;

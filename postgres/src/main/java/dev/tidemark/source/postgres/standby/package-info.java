/**
 * Reads on the standbys of {@code source.replicas}. Marks stay on the session's connection to the
 * primary.
 *
 * <pre>
 * primary:  low mark ► stamp 1 ···························► stamp 2 ···············► high mark
 * standby:               shows stamp 1 ► snapshot, probe ► read ► end ► shows stamp 2
 * </pre>
 *
 * <p>Why the rows are right:
 *
 * <ul>
 *   <li>A standby that shows the first stamp has replayed the low mark and every commit before it.
 *   <li>The probe (standbys.sql) names the transactions that the snapshot does not see.
 *   <li>History does not rejoin after a fork. So a standby that shows the second stamp had replayed
 *       nothing but this primary's commits when it took the snapshot, and all of those lie before
 *       the high mark. If it does not show it, the session ends, and no high mark is written.
 *   <li>A standby may see a commit that the primary still hides. That is harmless, because only
 *       heartbeats' tokens settle doubtful commits, and they are taken on the primary.
 * </ul>
 *
 * <p>No snapshot is shared here. While a transaction has over 64 subtransactions, a standby's
 * exported snapshot omits the running ones, and its importer damages tables with wrong hint bits.
 */
@NullMarked
package dev.tidemark.source.postgres.standby;

import org.jspecify.annotations.NullMarked;

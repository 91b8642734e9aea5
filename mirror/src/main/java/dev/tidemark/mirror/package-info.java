/**
 * Keeps exact copies of a pipeline's tables in another PostgreSQL database. It knows the pipeline
 * only through the client.
 *
 * <pre>
 * Subscription ─► ParcelReader ─► Applier ─► MirrorTable ─┬─► StoredTable   at an exact cut
 *                 (own thread)               (in memory)  └─► PendingRows   at any other commit
 * </pre>
 *
 * <p>Two rules make it right. Every commit has the bookmark of just the changes that it stores, so
 * a kill neither loses nor repeats one. And a table that readers can see changes only at a cut at
 * which it is exact, so it goes from one state of the source to another. Until then its changes
 * wait as text, with signed counts.
 *
 * <p>A lane's rows are therefore those in the stored table, plus the pending ones, plus those in
 * memory. Only the sum is known to fit the present columns. So rows are removed while the table has
 * its old types, and added once it has the new ones.
 *
 * <p>A first load goes straight into a typed table under a hidden name, which spares it the second
 * write. journal/mirror.md has the designs that were turned down.
 */
@NullMarked
package dev.tidemark.mirror;

import org.jspecify.annotations.NullMarked;

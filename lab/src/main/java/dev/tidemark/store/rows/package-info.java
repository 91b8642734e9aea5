/**
 * The store's visible rows, in RocksDB, and reads of them.
 *
 * <p>Rows change only by applying log entries, and a commit is applied only as it becomes visible.
 * So a RocksDB snapshot taken between two groups of commits is exactly what a token says, and the
 * primary, its recovery and its replicas share one way of writing. There are no row ids: identical
 * rows are one entry with a count. Every index holds whole rows, so any range is one scan.
 */
@NullMarked
package dev.tidemark.store.rows;

import org.jspecify.annotations.NullMarked;

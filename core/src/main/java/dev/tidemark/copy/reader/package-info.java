/**
 * Reads tables for the planners of all shards.
 *
 * <pre>
 * TaskQueue ─► TaskRunner (one connection) ─► Job
 *
 * read:           low mark ► snapshot ► multiset ► close snapshot ► (stage ► high mark)+
 * scan, stored:   low mark ► stored mark ► (short snapshots ► run ► stored mark)+ ► scanned mark
 * scan, shared:   low mark ► shared snapshot ► pieces, on many runners ► runs ► scanned mark
 * fold:           one stretch of every run ► multiset ► fold mark ► (stage ► high mark)+
 * </pre>
 *
 * <p>Why it is right: the low mark is logged before the token is taken, and rows are durable before
 * the mark that names them. A token first enters the log on a session that held its snapshot, so it
 * cannot outlive a source crash that undid what it saw. A fold repeats a token that is already in
 * the log. A stored piece is named by a mark on the session that read it, for the same reason.
 * Beyond that a reader may die, stall or be doubled at any point.
 *
 * <p>Only {@link dev.tidemark.copy.reader.ReaderPool} has threads and a clock.
 */
@NullMarked
package dev.tidemark.copy.reader;

import org.jspecify.annotations.NullMarked;

/**
 * PostgreSQL 14 and later as a source: {@code pgoutput} for the log, signed logical messages for
 * marks, and {@code pg_current_snapshot()} for tokens.
 *
 * <pre>
 * PostgresSession ── marks ──────────► log ──► PostgresTail ─► LogDecoder ─► TransactionBuffer
 * event triggers ─── new definitions ──┘
 * PostgresSnapshot ◄─ COPY ── tables
 * </pre>
 *
 * <p>The parts: {@code log} follows the log and {@code read} reads tables. {@code setup} checks the
 * server and installs Tidemark's objects. All three use {@code catalog}, which describes tables,
 * and {@code connection}.
 *
 * <p>Why the rows are right:
 *
 * <ul>
 *   <li>The log and COPY both call each type's output function under the same pinned settings.
 *   <li>A read locks its table before it takes its snapshot, so no rewrite can empty it.
 *   <li>DDL can change rows and log none. Event triggers (triggers.sql) log the new definition in
 *       the DDL's own transaction, so it arrives in order even if no node was running.
 *   <li>A log written while those triggers may have been off is not trusted: the slot is replaced,
 *       which the relay takes for a gap.
 *   <li>DDL that fired no trigger shows in the catalog's fingerprints, which mergers compare.
 * </ul>
 *
 * <p>Why writes go on: a table is published only while it has {@code REPLICA IDENTITY FULL}, no
 * lock that conflicts with a write is taken, and a read that DDL waits for is ended.
 */
@NullMarked
package dev.tidemark.source.postgres;

import org.jspecify.annotations.NullMarked;

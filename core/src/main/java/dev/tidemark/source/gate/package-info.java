/**
 * Decides which columns leave the source. A config has names and so do the log's rows, but the
 * promise is about values, so a table's <i>gate</i> goes by the source's numbers for its columns.
 *
 * <p>A cell enters the journal only if the gate in force at that position allows its column, and
 * the row's names are the gate's. Every source asks {@link dev.tidemark.source.gate.LogGates}. A
 * gate changes only where the log defines its table, and the relay stores it before it journals
 * that transaction. So all lanes see the change at one position, like any other DDL, and a
 * successor finds the gate for each position that it reads again.
 *
 * <p>A config can only deny, so nodes need not agree. Where the log may have hidden a change, the
 * gate is shut until its columns have been compared. Nothing here tries to follow a value.
 */
@NullMarked
package dev.tidemark.source.gate;

import org.jspecify.annotations.NullMarked;

/**
 * What the store and its clients agree on: tables, transactions, the log's format and the wire.
 * Nothing here can name one copy of a row, so a client knows no more than it would of a real
 * database. Every parser checks a length before it allocates and a checksum before it believes.
 */
@NullMarked
package dev.tidemark.store.protocol;

import org.jspecify.annotations.NullMarked;

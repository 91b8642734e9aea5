/**
 * Connections: their pinned settings, their number, and the protocol of the two bulk paths.
 *
 * <p>Reads and the log get the same settings, so values print alike. The server enforces the limit,
 * as only it sees every connection. A read that DDL waits for is ended by a loop in the server,
 * which no frozen node can stop.
 */
@NullMarked
package dev.tidemark.source.postgres.connection;

import org.jspecify.annotations.NullMarked;

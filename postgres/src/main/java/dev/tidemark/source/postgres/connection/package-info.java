/**
 * Connections: their pinned settings, their number, and the protocol of the two bulk paths.
 *
 * <p>Reads and the log get the same settings, so values print alike. The server enforces the limit,
 * as only it sees every connection. A read that a writer waits for is ended by the watchdog, a loop
 * in the server that needs no node to be alive.
 */
@NullMarked
package dev.tidemark.source.postgres.connection;

import org.jspecify.annotations.NullMarked;

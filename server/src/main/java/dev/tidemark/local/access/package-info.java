/**
 * Keeps a machine's other users away from servers on loopback. The kernel says who owns a client's
 * socket, so no client needs a password. A caller whose owner cannot be found is refused.
 */
@NullMarked
package dev.tidemark.local.access;

import org.jspecify.annotations.NullMarked;

/**
 * The store's process: a primary or a read replica behind a socket, with a thread per connection.
 *
 * <p>A replica follows the primary's log and its visibility. It applies just the commits that one
 * of the primary's tokens sees, so it answers with a token that the primary itself gave out.
 */
@NullMarked
package dev.tidemark.store.server;

import org.jspecify.annotations.NullMarked;

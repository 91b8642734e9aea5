/**
 * The store's client. A {@link dev.tidemark.store.client.StoreClient} is one connection that never
 * reconnects, so whatever it has seen happened in one run of the store.
 */
@NullMarked
package dev.tidemark.store.client;

import org.jspecify.annotations.NullMarked;

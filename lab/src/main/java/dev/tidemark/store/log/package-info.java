/**
 * The store's change log, which is also its only write-ahead log, and the small files beside it.
 *
 * <p>Bytes can be read only after they are synced, so no reader sees what a power loss could take
 * back. A position expires by size or age alone. Files below it are removed later, once recovery no
 * longer needs them.
 */
@NullMarked
package dev.tidemark.store.log;

import org.jspecify.annotations.NullMarked;

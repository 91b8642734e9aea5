/**
 * The stand-in database as a source, through its client alone.
 *
 * <p>A session never reconnects, so a mark is logged in the same run of the store as the token that
 * it carries. A read on a replica first asks the primary what is visible, and the replica waits
 * until it sees as much. Its token is one that the primary gave out after that, so everything that
 * holds for the primary's tokens holds for it.
 */
@NullMarked
package dev.tidemark.source.store;

import org.jspecify.annotations.NullMarked;

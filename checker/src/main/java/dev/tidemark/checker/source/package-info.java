/**
 * The source's own account of itself: its rows at one position, and every commit after that.
 *
 * <p>It uses nothing that Tidemark installs. On PostgreSQL it has a slot of its own and another
 * plugin, so it sees what Tidemark's publication might leave out.
 */
@NullMarked
package dev.tidemark.checker.source;

import org.jspecify.annotations.NullMarked;

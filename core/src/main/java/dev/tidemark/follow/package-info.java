/** Following: the relay reads the source's log once, and appends it to the journal by shard. */
@NullMarked
package dev.tidemark.follow;

import org.jspecify.annotations.NullMarked;

/** The merge: a single-threaded state machine that turns one shard's journal into output. */
@NullMarked
package dev.tidemark.merger;

import org.jspecify.annotations.NullMarked;

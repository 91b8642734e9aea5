/** Merging: each shard's merger joins its journal with the staged chunks, and emits the result. */
@NullMarked
package dev.tidemark.merge;

import org.jspecify.annotations.NullMarked;

/** Turns what a lane emits into records of its format, and reads such records back. */
@NullMarked
package dev.tidemark.output.encoding;

import org.jspecify.annotations.NullMarked;

/** Runs the tidemark command. It signals only processes that it has started. */
@NullMarked
package dev.tidemark.acceptance.process;

import org.jspecify.annotations.NullMarked;

/** A trial's consumers beside the checker's. */
@NullMarked
package dev.tidemark.acceptance.consumer;

import org.jspecify.annotations.NullMarked;

/** Runs Tidemark under load and faults, through its commands and signals to its own children. */
@NullMarked
package dev.tidemark.acceptance.trial;

import org.jspecify.annotations.NullMarked;

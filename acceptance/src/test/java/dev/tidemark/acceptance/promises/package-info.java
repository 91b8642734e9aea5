/**
 * Judges a trial. The checker has judged its output, and this package adds what only a trial can
 * see: harm to the source, lag, exit codes, leaks, and whether the trial itself was sound.
 */
@NullMarked
package dev.tidemark.acceptance.promises;

import org.jspecify.annotations.NullMarked;

/**
 * What writers sent, and what a trial saw. Plain values, so that a test can plant faults in them.
 */
@NullMarked
package dev.tidemark.acceptance.history;

import org.jspecify.annotations.NullMarked;

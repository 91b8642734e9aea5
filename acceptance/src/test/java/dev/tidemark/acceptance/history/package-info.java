/**
 * What writers sent and consumers received. Plain values, so that a test can plant faults in them.
 */
@NullMarked
package dev.tidemark.acceptance.history;

import org.jspecify.annotations.NullMarked;

/**
 * Judges the evidence: at every position from disk, or by sums once the source has stopped.
 *
 * <p>The rules use only what a consumer is promised, and know nothing of chunks or marks. Tables
 * are judged one at a time, so memory follows the largest table's distinct rows and not the length
 * of the run.
 */
@NullMarked
package dev.tidemark.checker.rules;

import org.jspecify.annotations.NullMarked;

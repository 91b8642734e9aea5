/**
 * Decides what is read next, and where.
 *
 * <p>A planner stores no list of chunks. What is left to read is the merger's uncovered part, less
 * what tasks under way will cover, so its state follows the number of readers and not the size of a
 * table. A shard's next planner starts from the same view, and adopts the tasks that readers
 * report.
 *
 * <p>Nothing here can make the output wrong: a planner only causes marks, and a merger ignores
 * those that were overtaken.
 */
@NullMarked
package dev.tidemark.copy.planner;

import org.jspecify.annotations.NullMarked;

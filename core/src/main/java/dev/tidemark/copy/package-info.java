/**
 * Copying: planners cut tables into tasks, and readers read them between two marks and stage the
 * rows. This package joins the two on one node.
 */
@NullMarked
package dev.tidemark.copy;

import org.jspecify.annotations.NullMarked;

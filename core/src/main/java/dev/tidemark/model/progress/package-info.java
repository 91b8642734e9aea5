/** How far each table's committed output has come: the content of the progress topic. */
@NullMarked
package dev.tidemark.model.progress;

import org.jspecify.annotations.NullMarked;

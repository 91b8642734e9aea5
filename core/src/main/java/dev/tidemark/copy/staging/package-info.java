/** Where a chunk's rows wait between the reader and the merger. */
@NullMarked
package dev.tidemark.copy.staging;

import org.jspecify.annotations.NullMarked;

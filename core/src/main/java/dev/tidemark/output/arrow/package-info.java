/**
 * The arrow format. Each record is a whole Arrow IPC stream, so it can be read with no other. The
 * bytes are written here and not by Arrow's library, which would copy every cell through memory
 * outside the heap; tests read them with that library.
 */
@NullMarked
package dev.tidemark.output.arrow;

import org.jspecify.annotations.NullMarked;

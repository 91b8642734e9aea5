/**
 * The json format, and the JSON that the debezium format shares with it. Cells are copied from the
 * image to the record as bytes, and back, so a decoded image is the one that was encoded.
 */
@NullMarked
package dev.tidemark.output.json;

import org.jspecify.annotations.NullMarked;

/**
 * The debezium format: Debezium's envelope and default value encodings. Some of those lose detail,
 * such as a decimal's trailing zeros. A record then also carries the source's text for the cell, so
 * that repair and verify always get the exact image back.
 */
@NullMarked
package dev.tidemark.output.debezium;

import org.jspecify.annotations.NullMarked;

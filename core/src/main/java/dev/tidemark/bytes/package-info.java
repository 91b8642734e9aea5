/**
 * Byte ranges, and the reading and writing of stored formats. Every read is checked against its
 * bounds, so damage raises {@link dev.tidemark.bytes.DamagedDataException} and is never taken for
 * data.
 */
@NullMarked
package dev.tidemark.bytes;

import org.jspecify.annotations.NullMarked;

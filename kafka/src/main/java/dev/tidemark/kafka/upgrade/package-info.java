/** Reads and rewrites, for {@link dev.tidemark.upgrade}, the topics of an earlier release. */
@NullMarked
package dev.tidemark.kafka.upgrade;

import org.jspecify.annotations.NullMarked;

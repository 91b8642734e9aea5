/**
 * The whole job in a minute, on real processes: a copy of the three hard cases under writes, the
 * death of a node, and a check of the output at every position.
 */
@NullMarked
package dev.tidemark.demo;

import org.jspecify.annotations.NullMarked;

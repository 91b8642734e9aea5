/**
 * The geometry of a copy. A table is a plane: the values of its chunk columns along one axis and
 * the row hash along the other. A chunk is a rectangle in it, and the covered part is a union of
 * chunks. Every possible row lies in exactly one point of the plane, found from its image alone.
 */
@NullMarked
package dev.tidemark.model.chunk;

import org.jspecify.annotations.NullMarked;

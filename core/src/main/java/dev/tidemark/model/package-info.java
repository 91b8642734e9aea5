/** The values that the roles exchange. They do no I/O, except that rows may spill to disk. */
@NullMarked
package dev.tidemark.model;

import org.jspecify.annotations.NullMarked;

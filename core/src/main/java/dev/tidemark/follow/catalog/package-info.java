/** The rules by which all readers of the catalog agree on its tables. */
@NullMarked
package dev.tidemark.follow.catalog;

import org.jspecify.annotations.NullMarked;

/** The two databases, as an application and its administrator use them. */
@NullMarked
package dev.tidemark.acceptance.source;

import org.jspecify.annotations.NullMarked;

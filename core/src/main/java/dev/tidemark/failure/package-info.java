/**
 * Tells the failures that pass from bugs. Whatever is not known to pass is taken for a bug and
 * stops the node, because trying it again would hide it and could go on for ever.
 */
@NullMarked
package dev.tidemark.failure;

import org.jspecify.annotations.NullMarked;

/**
 * Consumers to copy from. The fraud consumer saves its offsets in the same atomic step as the
 * effects of the changes before it, so a crash at any moment neither loses nor repeats one.
 */
@NullMarked
package dev.tidemark.examples;

import org.jspecify.annotations.NullMarked;

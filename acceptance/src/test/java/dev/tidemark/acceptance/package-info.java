/**
 * Tests the documented promises from outside. Package {@code trial} runs the product and fills in a
 * {@code history}, and {@code promises} judges that history. All of it follows from the docs, and
 * none from the service's code, so the two cannot share a misreading.
 */
@NullMarked
package dev.tidemark.acceptance;

import org.jspecify.annotations.NullMarked;

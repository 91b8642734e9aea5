/**
 * Tests the documented promises from outside. Package {@code trial} runs the product and fills in a
 * {@code history}, the checker judges the output, and {@code promises} judges the rest. All of it
 * follows from the docs, and none from the service's code, so the two cannot share a misreading.
 */
@NullMarked
package dev.tidemark.acceptance;

import org.jspecify.annotations.NullMarked;

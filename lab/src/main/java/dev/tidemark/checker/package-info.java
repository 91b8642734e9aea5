/**
 * An independent judge of a pipeline. It shares no code with the merge, the sources or the formats,
 * so one mistake cannot be made on both sides.
 *
 * <pre>
 * the source's log ─► source ─► evidence ◄─ consumer ◄─ Kafka (both isolation levels)
 *                                  │
 *                                rules ─► Verdict
 * </pre>
 *
 * <p>{@link dev.tidemark.checker.Checker} puts these packages together in one process, and {@code
 * audit} across several.
 */
@NullMarked
package dev.tidemark.checker;

import org.jspecify.annotations.NullMarked;

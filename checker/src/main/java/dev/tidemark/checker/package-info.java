/**
 * An independent judge of a pipeline. Its module depends on no other of Tidemark's, so one mistake
 * cannot be made on both sides.
 *
 * <pre>
 * the source's log ─► source ─► evidence ◄─ consumer ◄─ Kafka (both isolation levels)
 *                                  │
 *                                rules ─► Verdict
 * </pre>
 *
 * <p>{@link dev.tidemark.checker.Checker} puts these packages together.
 */
@NullMarked
package dev.tidemark.checker;

import org.jspecify.annotations.NullMarked;

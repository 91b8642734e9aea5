/**
 * An independent judge of a pipeline. It shares no code with the merge, the sources or the formats,
 * so one mistake cannot be made on both sides.
 *
 * <pre>
 * source ─► SourceLog ─► Evidence ◄─ Consumers ◄─ Kafka (both isolation levels)
 *                           │
 *          LaneRules, ClaimRules, ResendRules, Replay ─► Verdict
 * </pre>
 *
 * Rows are reduced to 64-bit identities and spooled to disk, and tables are judged one at a time,
 * so memory follows the largest table's distinct rows and not the length of the run.
 */
@NullMarked
package dev.tidemark.checker;

import org.jspecify.annotations.NullMarked;

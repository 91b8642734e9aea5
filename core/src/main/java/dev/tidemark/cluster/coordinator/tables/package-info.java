/**
 * Keeps the captured tables the same as the source's included ones.
 *
 * <pre>
 * source's list + config + progress ─► Need ─► MarkChooser ─► DecisionWriter ─► route, topic, mark
 * </pre>
 *
 * <p>{@link dev.tidemark.cluster.coordinator.tables.TableReconciler} is the entry. A mark names the
 * generation that it was based on, so one that comes late or twice has no effect.
 *
 * <p>A table that goes takes its rows back, so nothing here remembers departed rows. Where a start
 * would harm what a topic holds, it is refused: see {@code TopicKeys} and {@code LeftRows}.
 */
@NullMarked
package dev.tidemark.cluster.coordinator.tables;

import org.jspecify.annotations.NullMarked;

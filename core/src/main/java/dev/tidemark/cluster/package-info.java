/**
 * Who is alive, who leads and who does what. Nothing here can change the output: a wrong guess
 * leads to two nodes doing the same work, which fencing and marks make harmless. So failure is
 * declared after about a second.
 *
 * <pre>
 * every node ── beats ──► coordinator ── cluster states ──► every node
 * </pre>
 *
 * <p>A node writes one stream and reads one, and neither grows with the cluster. No clock is
 * compared with another. Silence is measured by a {@link dev.tidemark.cluster.RoundTripClock},
 * which stands still while a node cannot hear its own writes, so trouble in Kafka moves no roles.
 *
 * <p>{@link dev.tidemark.cluster.Membership} is the entry. It does no I/O and is told the time.
 */
@NullMarked
package dev.tidemark.cluster;

import org.jspecify.annotations.NullMarked;

/**
 * Reads the source's log once and appends it to the journal, by shard. It decodes no rows and waits
 * for no merger.
 *
 * <p>A relay keeps no state of its own. It starts at the position that the source has as confirmed
 * and sends everything again from there; mergers drop the repeats. It confirms a position only when
 * every shard durably holds a batch that reaches it. So a relay that starts beyond a merger's
 * cursor proves that log was lost, and the merger declares the gap by itself. A position that was
 * confirmed beyond its cursor proves that Kafka has gone back in time.
 */
@NullMarked
package dev.tidemark.follow.relay;

import org.jspecify.annotations.NullMarked;

/**
 * What Tidemark needs from the server and makes in it: the checks, the DBA's script, the event
 * triggers, the publication and the slot.
 *
 * <p>A table is published only while that can break none of its writes.
 */
@NullMarked
package dev.tidemark.source.postgres.setup;

import org.jspecify.annotations.NullMarked;

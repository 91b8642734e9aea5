/**
 * The coordinator's duties towards the source: keeping the set of captured tables, writing
 * heartbeat marks, and protecting the application's writers. Each has a connection of its own, so
 * that none waits for another.
 *
 * <p>They keep no state that a successor would need. Each compares what is with what should be and
 * writes marks that name what they were based on, so two coordinators at once do no harm.
 */
@NullMarked
package dev.tidemark.cluster.coordinator;

import org.jspecify.annotations.NullMarked;

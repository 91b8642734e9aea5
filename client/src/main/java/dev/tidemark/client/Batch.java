package dev.tidemark.client;

import java.util.List;
import java.util.Optional;

/**
 * Changes in the order of the source's log. A transaction may span batches.
 *
 * @param cut present if these changes, with all before them, end at a consistent cut
 */
public record Batch(List<Change> changes, Optional<Cut> cut) {}

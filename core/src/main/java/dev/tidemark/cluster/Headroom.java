package dev.tidemark.cluster;

import org.jspecify.annotations.Nullable;

/**
 * How much more log the source will keep before it discards some that the relay still needs.
 *
 * @param millis how long that lasts at the log's recent rate; null while there is no rate
 * @param heldBy a transaction that has long kept the source from letting go of log; or null
 */
public record Headroom(long bytes, @Nullable Long millis, @Nullable String heldBy) {}

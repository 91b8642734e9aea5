package dev.tidemark.merge.delivery;

/**
 * A track's parked records. They are all of its own that the shard's partition of parked records
 * has from the offset {@code from} on, and below {@code end}.
 *
 * @param reason why its topic last refused the first of them
 */
public record Backlog(long from, long end, long bytes, String reason) {}

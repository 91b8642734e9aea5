package dev.tidemark.journal;

import java.util.List;

/**
 * All of one shard's entries after {@code from} and up to {@code to}.
 *
 * @param epoch rises when the source is restored or replaced
 * @param floor no relay will ever again send a commit at or below this position
 * @param stamp identifies the transaction at {@code to}, so that a relay can tell whether the
 *     source still has the same history; zero if unknown
 */
public record Batch(
    int epoch, long floor, Cursor from, Cursor to, long stamp, List<Entry> entries) {}

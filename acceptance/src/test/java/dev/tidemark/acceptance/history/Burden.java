package dev.tidemark.acceptance.history;

import java.util.Set;

/**
 * The worst that PostgreSQL's own views showed of Tidemark's role, over so many samples.
 *
 * @param publishingMillis the longest that one transaction held the lock for publishing a table
 */
public record Burden(
    long samples,
    int connections,
    long blockedMillis,
    long publishingMillis,
    Set<String> lockModes) {}

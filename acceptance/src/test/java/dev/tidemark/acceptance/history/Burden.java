package dev.tidemark.acceptance.history;

import java.util.Set;

/** The worst that PostgreSQL's own views showed of Tidemark's role, over so many samples. */
public record Burden(long samples, int connections, long blockedMillis, Set<String> lockModes) {}

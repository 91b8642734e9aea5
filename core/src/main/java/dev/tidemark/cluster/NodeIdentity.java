package dev.tidemark.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A node. No two runs of a process share an id.
 *
 * @param http the URL of its status page, if it serves one
 */
public record NodeIdentity(String id, String host, long pid, @Nullable String http) {}

package dev.tidemark.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A node. No two runs of a process share an id.
 *
 * @param http the URL of its status page, if it serves one
 * @param exclusions a hash of all the {@code exclude_columns} in its config
 */
public record NodeIdentity(
    String id,
    String host,
    long pid,
    @Nullable String http,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int exclusions) {
  /** One that excludes no column. */
  public NodeIdentity(String id, String host, long pid, @Nullable String http) {
    this(id, host, pid, http, 0);
  }
}

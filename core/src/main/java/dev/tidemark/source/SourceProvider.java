package dev.tidemark.source;

import java.util.Optional;

/**
 * One kind of database. Each is found on the class path, through {@link java.util.ServiceLoader}.
 */
public interface SourceProvider {
  boolean accepts(String url);

  /** Connects to nothing. Throws {@link IllegalArgumentException} if a URL is malformed. */
  Source open(SourceOptions options);

  /** For a URL that it accepts; empty if JDBC cannot reach this kind. Throws as above. */
  default Optional<JdbcAccess> jdbc(String url, String pipeline) {
    return Optional.empty();
  }
}

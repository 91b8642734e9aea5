package dev.tidemark.source;

/**
 * One kind of database. Each is found on the class path, through {@link java.util.ServiceLoader}.
 */
public interface SourceProvider {
  boolean accepts(String url);

  /** Connects to nothing. Throws {@link IllegalArgumentException} if a URL is malformed. */
  Source open(SourceOptions options);
}

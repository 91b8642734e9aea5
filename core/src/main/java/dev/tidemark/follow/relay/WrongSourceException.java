package dev.tidemark.follow.relay;

import dev.tidemark.failure.Retryable;

/** The pipeline's name is bound to another database. */
public final class WrongSourceException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public WrongSourceException(String bound, String found) {
    super(
        "this name already captures the database at %s, and %s is another one; choose another name, or run tidemark destroy first, with the old source.url"
            .formatted(bound, found));
  }
}

package dev.tidemark.source;

import dev.tidemark.failure.Retryable;

/** A table cannot be captured as it is. The message names the cause and the remedy. */
public final class TableException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public TableException(String message) {
    super(message);
  }
}

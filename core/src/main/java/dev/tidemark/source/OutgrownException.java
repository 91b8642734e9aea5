package dev.tidemark.source;

import dev.tidemark.failure.Retryable;

/** The log's next change is too large for this node's heap. A larger node could go on. */
public final class OutgrownException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public OutgrownException(String message) {
    super(message);
  }
}

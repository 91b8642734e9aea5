package dev.tidemark.failure;

/** Something is too large for this process's heap. A larger node could go on. */
public final class OutgrownException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public OutgrownException(String message) {
    super(message);
  }
}

package dev.tidemark.bytes;

import dev.tidemark.failure.Retryable;

/** Stored or received bytes are not what was written. The message never holds their content. */
public final class DamagedDataException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public DamagedDataException(String message) {
    super(message);
  }

  public DamagedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}

package dev.tidemark.source;

import dev.tidemark.failure.Retryable;
import org.jspecify.annotations.Nullable;

/** A passing failure. The connection is spent; try again on a new one. */
public final class SourceException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  private final boolean crowded;

  public SourceException(String message) {
    this(message, null, false);
  }

  public SourceException(String message, Throwable cause) {
    this(message, cause, false);
  }

  private SourceException(String message, @Nullable Throwable cause, boolean crowded) {
    super(message, cause);
    this.crowded = crowded;
  }

  public static SourceException crowded(String message, @Nullable Throwable cause) {
    return new SourceException(message, cause, true);
  }

  /** Whether the source did answer, and had no place for another connection. */
  public boolean isCrowded() {
    return crowded;
  }
}

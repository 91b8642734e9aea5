package dev.tidemark.load;

import org.jspecify.annotations.Nullable;

/** The source could not be reached, or refused something other than a transaction of the load. */
public final class LoadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  LoadException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}

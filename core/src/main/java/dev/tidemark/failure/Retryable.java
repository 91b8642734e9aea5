package dev.tidemark.failure;

import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;

/** Marks an exception that the world outside causes, so that another attempt may succeed. */
public interface Retryable {
  static boolean isRetryable(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof Retryable || cause instanceof UncheckedIOException;
  }
}

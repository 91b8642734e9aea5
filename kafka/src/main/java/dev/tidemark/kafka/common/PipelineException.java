package dev.tidemark.kafka.common;

import dev.tidemark.failure.Retryable;
import java.security.UnrecoverableKeyException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;

/** Kafka did not do what was asked. The message is one line for an operator. */
public sealed class PipelineException extends RuntimeException implements Retryable
    permits RefusedWriteException {
  private static final long serialVersionUID = 1;

  public PipelineException(String message) {
    super(message);
  }

  public PipelineException(String message, Throwable cause) {
    super(message, cause);
  }

  /** The same failure, with what explains it. */
  public PipelineException because(String reason) {
    PipelineException explained = new PipelineException(getMessage() + ": " + reason);
    explained.initCause(getCause());
    return explained;
  }

  /** Whether Kafka was silent or not ready, as opposed to having said no. */
  public boolean isPassing() {
    return getCause() instanceof RetriableException
        || getCause() instanceof java.util.concurrent.TimeoutException;
  }

  /**
   * Words a failure of Kafka's clients, where {@code what} completes "cannot ...". Anything else,
   * such as a bug in an encoder, keeps its type, so that it is not taken for a passing failure.
   */
  public static RuntimeException of(String what, Throwable failure) {
    Throwable cause = failure;
    while ((cause instanceof ExecutionException || cause instanceof CompletionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return switch (cause) {
      case InterruptedException _ -> {
        Thread.currentThread().interrupt();
        yield new PipelineException("interrupted while waiting for Kafka", cause);
      }
      case org.apache.kafka.common.errors.TimeoutException _,
          java.util.concurrent.TimeoutException _ ->
          new PipelineException("cannot " + what + ": Kafka does not answer", cause);
      case KafkaException _ -> new PipelineException("cannot " + what + ": " + root(cause), cause);
      case RuntimeException other -> other;
      case Error error -> throw error;
      default -> new PipelineException("cannot " + what + ": " + cause, cause);
    };
  }

  private static String root(Throwable failure) {
    Throwable cause = failure.getCause();
    // For a key store's wrong password, the root cause speaks only of bad padding. The exception
    // one level above it names the password, so the search stops there.
    return cause != null && !(cause instanceof UnrecoverableKeyException)
        ? root(cause)
        : String.valueOf(failure.getMessage());
  }
}

package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Waits for calls to Kafka, which all have a time limit. An interrupt ends the wait. {@code what}
 * is for errors.
 */
public final class Futures {
  private Futures() {}

  public static <T> T await(String what, Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException | InterruptedException e) {
      throw PipelineException.of(what, e);
    }
  }

  public static void pause(String what, Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw PipelineException.of(what, e);
    }
  }

  /** Kafka's answer if it says no, and would say so again. Throws on a failure that may pass. */
  public static Optional<ApiException> refusal(String what, Future<?> result) {
    try {
      result.get();
      return Optional.empty();
    } catch (ExecutionException | InterruptedException e) {
      if (e.getCause() instanceof ApiException refusal
          && !(refusal instanceof RetriableException)) {
        return Optional.of(refusal);
      }
      throw PipelineException.of(what, e);
    }
  }

  /** False on success. Throws on a failure of any other kind. */
  public static boolean failsWith(
      Class<? extends Exception> expected, String what, Future<?> result) {
    try {
      result.get();
      return false;
    } catch (ExecutionException | InterruptedException e) {
      if (expected.isInstance(e.getCause())) {
        return true;
      }
      throw PipelineException.of(what, e);
    }
  }
}

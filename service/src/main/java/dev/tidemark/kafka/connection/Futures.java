package dev.tidemark.kafka.connection;

import dev.tidemark.kafka.PipelineException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for the admin client, whose calls all have a time limit. {@code what} is for errors. */
public final class Futures {
  private Futures() {}

  public static <T> T await(String what, Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException | InterruptedException e) {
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

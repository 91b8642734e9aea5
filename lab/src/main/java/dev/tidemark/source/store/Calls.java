package dev.tidemark.source.store;

import dev.tidemark.source.SourceException;
import dev.tidemark.store.protocol.StoreException;
import java.util.function.Supplier;

/** Turns the client's failures into the source's. */
final class Calls {
  private Calls() {}

  static <T> T get(Supplier<T> call) {
    try {
      return call.get();
    } catch (StoreException e) {
      throw new SourceException(String.valueOf(e.getMessage()), e);
    }
  }

  static void run(Runnable call) {
    get(() -> {
      call.run();
      return true;
    });
  }
}

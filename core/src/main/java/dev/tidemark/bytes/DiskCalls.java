package dev.tidemark.bytes;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The calls of all {@link SpillFile}s that are waiting for their disk. A disk that hangs reports no
 * error, and nothing can end such a call, so another thread has to notice it.
 */
public final class DiskCalls {
  private static final Set<Object> UNDER_WAY = ConcurrentHashMap.newKeySet();

  interface Call<T> {
    T make() throws IOException;
  }

  private DiskCalls() {}

  /** An object for each, which is the same for as long as that call lasts. */
  public static Set<Object> underWay() {
    return Set.copyOf(UNDER_WAY);
  }

  static <T> T make(Call<T> call) throws IOException {
    Object own = new Object();
    UNDER_WAY.add(own);
    try {
      return call.make();
    } finally {
      UNDER_WAY.remove(own);
    }
  }
}

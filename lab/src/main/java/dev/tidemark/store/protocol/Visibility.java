package dev.tidemark.store.protocol;

import java.util.Collections;
import java.util.List;

/**
 * The commits that a read sees: every transaction below {@code end} that is not running.
 *
 * @param running in rising order
 */
public record Visibility(long end, List<Long> running) {
  public boolean sees(long txid) {
    return txid < end && Collections.binarySearch(running, txid) < 0;
  }

  /** Whether this sees all that the other does. */
  public boolean covers(Visibility other) {
    return end >= other.end && running.stream().noneMatch(other::sees);
  }
}

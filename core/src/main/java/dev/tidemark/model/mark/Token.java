package dev.tidemark.model.mark;

import java.util.Collections;
import java.util.List;

/**
 * Which commits a read saw: every transaction below {@code end}, except those still running.
 * Transaction ids have 64 bits and are handed out in rising order, no later than a transaction's
 * first write. A token taken later sees all that an earlier one saw.
 *
 * @param running in rising order
 */
public record Token(long end, List<Long> running) {
  public boolean sees(long txid) {
    return txid < end && Collections.binarySearch(running, txid) < 0;
  }

  public boolean seesAllBelow(long txid) {
    return (running.isEmpty() ? end : running.getFirst()) >= txid;
  }
}

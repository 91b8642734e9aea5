package dev.tidemark.kafka.staging;

import dev.tidemark.model.mark.RunAddress;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The indexes of runs that this node has lately fetched, as every fold of a scan needs all of them.
 * An address holds its block's hash, so an entry is never stale. Safe to share between threads.
 */
final class RunIndexCache {
  private static final int ENTRY_BYTES = 100;

  private final Map<RunAddress, byte[]> indexes = new LinkedHashMap<>();
  private final long maxBytes;
  private long bytes;

  RunIndexCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  Optional<byte[]> get(RunAddress address, Function<RunAddress, Optional<byte[]>> fetch) {
    return find(address).or(() -> fetch.apply(address).map(index -> keep(address, index)));
  }

  private synchronized Optional<byte[]> find(RunAddress address) {
    return Optional.ofNullable(indexes.get(address));
  }

  private synchronized byte[] keep(RunAddress address, byte[] index) {
    if (indexes.putIfAbsent(address, index) == null) {
      bytes += ENTRY_BYTES + index.length;
    }
    for (Iterator<byte[]> oldest = indexes.values().iterator(); bytes > maxBytes; oldest.remove()) {
      bytes -= ENTRY_BYTES + oldest.next().length;
    }
    return index;
  }
}

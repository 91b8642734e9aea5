package dev.tidemark.model.chunk;

import dev.tidemark.model.row.RowHasher;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** A set of hashes, as rising edges: in from the first, out from the second, and so on. */
record HashSpans(List<Long> edges) {
  static final HashSpans NONE = new HashSpans(List.of());
  static final HashSpans ALL = new HashSpans(List.of(0L, RowHasher.LIMIT));

  boolean contains(long hash) {
    return edgesUpTo(hash) % 2 == 1;
  }

  boolean overlaps(long from, long to) {
    return contains(from) || edgesUpTo(to - 1) > edgesUpTo(from);
  }

  /** Adds a span that is wholly outside the set, or takes away one that is wholly inside. */
  HashSpans toggle(long from, long to) {
    TreeSet<Long> result = new TreeSet<>(edges);
    for (long edge : new long[] {from, to}) {
      if (!result.remove(edge)) {
        result.add(edge);
      }
    }
    return new HashSpans(List.copyOf(result));
  }

  HashSpans complement() {
    return equals(NONE) ? ALL : toggle(0, RowHasher.LIMIT);
  }

  void addChunks(Range range, List<Chunk> chunks) {
    for (int index = 0; index < edges.size(); index += 2) {
      chunks.add(new Chunk(range, edges.get(index), edges.get(index + 1)));
    }
  }

  private int edgesUpTo(long hash) {
    int found = Collections.binarySearch(edges, hash);
    return found >= 0 ? found + 1 : -found - 1;
  }
}

package dev.tidemark.model.chunk;

import dev.tidemark.model.row.RowHasher;

/**
 * The rows in a range of values whose hash is at least {@code fromHash} and below {@code toHash}.
 */
public record Chunk(Range range, long fromHash, long toHash) {
  public static Chunk of(Range range) {
    return new Chunk(range, 0, RowHasher.LIMIT);
  }

  public boolean hasHash(long hash) {
    return fromHash <= hash && hash < toHash;
  }
}

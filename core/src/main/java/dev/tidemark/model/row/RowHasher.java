package dev.tidemark.model.row;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.Slice;
import java.util.List;

/**
 * Places a row on the hash axis, by its key if the table has one and else by its whole image.
 * Hashes lie in {@code [0, LIMIT)}. They decide the order of a chunk's rows and each row's lane, so
 * this function is part of the stored format.
 */
public final class RowHasher {
  public static final int BITS = 62;
  public static final long LIMIT = 1L << BITS;

  private static final Hasher64 XXH3 = Hashing.xxh3_64();

  private final int[] keyColumns;

  public RowHasher(List<Integer> keyColumns) {
    this.keyColumns = keyColumns.stream().mapToInt(Integer::intValue).toArray();
  }

  public long hash(Slice image) {
    long hash = keyColumns.length == 0 ? hashOf(image) : 0;
    for (int column : keyColumns) {
      Slice cell = Image.cell(image, column);
      hash = hash * 0x9E3779B97F4A7C15L + (cell == null ? 0 : hashOf(cell));
    }
    return hash >>> (Long.SIZE - BITS);
  }

  /** Uses the low bits, so that every bucket of the hash axis feeds all lanes evenly. */
  public static int lane(long hash, int lanes) {
    return (int) (hash % lanes);
  }

  private static long hashOf(Slice bytes) {
    return XXH3.hashBytesToLong(bytes.array(), bytes.offset(), bytes.length());
  }
}

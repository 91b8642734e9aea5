package dev.tidemark.model.row;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.Slice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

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

  private final BitSet decimals = new BitSet();

  public RowHasher(List<Integer> keyColumns) {
    this(keyColumns, _ -> false);
  }

  /** In the columns for which {@code isDecimal} holds, 1, 1.0 and 1.00 hash alike. */
  public RowHasher(List<Integer> keyColumns, IntPredicate isDecimal) {
    this.keyColumns = keyColumns.stream().mapToInt(Integer::intValue).toArray();
    Arrays.stream(this.keyColumns).filter(isDecimal).forEach(decimals::set);
  }

  public long hash(Slice image) {
    long hash = keyColumns.length == 0 ? hashOf(image) : 0;
    for (int column : keyColumns) {
      Slice cell = cell(image, column);
      hash = hash * 0x9E3779B97F4A7C15L + (cell == null ? 0 : hashOf(cell));
    }
    return hash >>> (Long.SIZE - BITS);
  }

  /** A key's column as it is hashed. */
  public @Nullable Slice cell(Slice image, int column) {
    Slice cell = Image.cell(image, column);
    return cell != null && decimals.get(column) ? withoutTrailingZeros(cell) : cell;
  }

  /** Uses the low bits, so that every bucket of the hash axis feeds all lanes evenly. */
  public static int lane(long hash, int lanes) {
    return (int) (hash % lanes);
  }

  private static Slice withoutTrailingZeros(Slice number) {
    int point = number.offset();
    while (point < number.end() && number.array()[point] != '.') {
      point++;
    }
    int end = number.end();
    while (end > point && (end == point + 1 || number.array()[end - 1] == '0')) {
      end--;
    }
    return new Slice(number.array(), number.offset(), end - number.offset());
  }

  private static long hashOf(Slice bytes) {
    return XXH3.hashBytesToLong(bytes.array(), bytes.offset(), bytes.length());
  }
}

package dev.tidemark.model.row;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Slice;
import java.util.HexFormat;

/**
 * Sums up a multiset whatever its order: the number of rows, and the sum of the images' XXH3-128
 * hashes, each half modulo 2^64.
 *
 * @param alterations how often the rows were altered between one image and the next. Unless that is
 *     zero, the sum proves only that records are whole, and says nothing of the present rows.
 */
public record Digest(
    long rows,
    long high,
    long low,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        int alterations) {
  public static final Digest EMPTY = new Digest(0, 0, 0);

  private static final Hasher128 XXH3 = Hashing.xxh3_128();

  public Digest(long rows, long high, long low) {
    this(rows, high, low, 0);
  }

  /** Of the rows that the cursor has yet to give. */
  public static Digest of(RowCursor rows) {
    Digest sum = EMPTY;
    while (rows.next()) {
      sum = sum.plus(rows.image(), rows.count());
    }
    return sum;
  }

  public Digest plus(Slice image, long count) {
    HashValue128 hash = XXH3.hashBytesTo128Bits(image.array(), image.offset(), image.length());
    return new Digest(
        rows + count,
        high + count * hash.getMostSignificantBits(),
        low + count * hash.getLeastSignificantBits(),
        alterations);
  }

  public Digest plus(Digest other) {
    return new Digest(
        rows + other.rows, high + other.high, low + other.low, alterations + other.alterations);
  }

  /** Of the sums alone. */
  public Digest minus(Digest other) {
    return new Digest(rows - other.rows, high - other.high, low - other.low);
  }

  public Digest altered() {
    return new Digest(rows, high, low, alterations + 1);
  }

  /** A row that goes in another shape than it came in leaves a rest in the sum. */
  public boolean holdsNoRows() {
    return rows == 0 && (alterations > 0 || equals(EMPTY));
  }

  /**
   * Whether the images that were read back are those that this has summed. If they were altered
   * before they were summed, only their number can tell.
   */
  public boolean hasSumOf(Digest found) {
    return rows == found.rows
        && (found.alterations > 0 || (high == found.high && low == found.low));
  }

  public String hex() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}

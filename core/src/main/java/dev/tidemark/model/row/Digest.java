package dev.tidemark.model.row;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.Slice;
import java.util.HexFormat;

/**
 * Sums up a multiset whatever its order: the number of rows, and the sum of the images' XXH3-128
 * hashes, each half modulo 2^64.
 */
public record Digest(long rows, long high, long low) {
  public static final Digest EMPTY = new Digest(0, 0, 0);

  private static final Hasher128 XXH3 = Hashing.xxh3_128();

  public Digest plus(Slice image, long count) {
    HashValue128 hash = XXH3.hashBytesTo128Bits(image.array(), image.offset(), image.length());
    return new Digest(
        rows + count,
        high + count * hash.getMostSignificantBits(),
        low + count * hash.getLeastSignificantBits());
  }

  public Digest plus(Digest other) {
    return new Digest(rows + other.rows, high + other.high, low + other.low);
  }

  public String hex() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}

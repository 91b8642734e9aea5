package dev.tidemark.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A range of a byte array, compared by content as unsigned bytes. It does not copy the array. */
@SuppressWarnings("ArrayRecordComponent")
public record Slice(byte[] array, int offset, int length) implements Comparable<Slice> {
  public static Slice of(byte[] array) {
    return new Slice(array, 0, array.length);
  }

  public static Slice utf8(String text) {
    return of(text.getBytes(UTF_8));
  }

  public int end() {
    return offset + length;
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, offset, end());
  }

  public String text() {
    return new String(array, offset, length, UTF_8);
  }

  @Override
  public int compareTo(Slice other) {
    return Arrays.compareUnsigned(array, offset, end(), other.array, other.offset, other.end());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Slice that
        && Arrays.equals(array, offset, end(), that.array, that.offset, that.end());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(Hashing.xxh3_64().hashBytesToLong(array, offset, length));
  }

  /** Gives the length only, so that no row value reaches a log. */
  @Override
  public String toString() {
    return length + " bytes";
  }
}

package dev.tidemark.model.chunk;

import java.util.List;

/**
 * Where a row is stored in the source. A row that is not changed stays on its page for as long as
 * its table keeps the file. Both numbers are unsigned and fit 32 bits.
 */
public record Page(long file, long number) {
  /** Of a row that does not exist, or of which the source has not told. */
  public static final Page UNKNOWN = new Page(0, 0);

  public static Page unpack(long packed) {
    return packed == 0 ? UNKNOWN : new Page(packed >>> Integer.SIZE, packed & 0xFFFF_FFFFL);
  }

  /** The page at which a range begins or ends; {@link #UNKNOWN} for an open bound. */
  public static Page at(List<String> bound) {
    return bound.isEmpty()
        ? UNKNOWN
        : new Page(Long.parseLong(bound.getFirst()), Long.parseLong(bound.getLast()));
  }

  /** Zero for the range of all pages, which is the same in any file. */
  public static long fileOf(Range range) {
    return at(range.from().isEmpty() ? range.to() : range.from()).file();
  }

  public long pack() {
    return file << Integer.SIZE | number;
  }

  public List<String> bound() {
    return List.of(Long.toString(file), Long.toString(number));
  }
}

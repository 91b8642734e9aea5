package dev.tidemark.model.blob;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;

/**
 * A value that is too large for its row, which has a {@link #reference} in its place.
 *
 * @param sha256 of its UTF-8 text, in hexadecimal
 * @param bytes the length of that text
 */
public record Blob(String sha256, long bytes) {
  /** Every piece but the last has this size. Part of the format. */
  public static final int PIECE_BYTES = 512 << 10;

  /** A reference is longer than the hash in it. */
  static final int LEAST_REFERENCE_BYTES = 64;

  private static final Slice PREFIX = Slice.utf8("\0blob:");

  /** A part of a blob's text, whose bytes are valid only during the call that is given it. */
  public record Piece(TableName table, Blob blob, int index, Slice bytes) {}

  /** No text of the source has a zero byte, so no value can pass for a reference. */
  public Slice reference() {
    return Slice.utf8(PREFIX.text() + sha256 + ":" + bytes);
  }

  public static boolean isReference(Slice text) {
    return text.length() > PREFIX.length()
        && new Slice(text.array(), text.offset(), PREFIX.length()).equals(PREFIX);
  }

  public int pieces() {
    return Math.toIntExact(Math.ceilDiv(bytes, PIECE_BYTES));
  }
}

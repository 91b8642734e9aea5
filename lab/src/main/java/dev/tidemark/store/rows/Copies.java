package dev.tidemark.store.rows;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;

/**
 * So many copies of one row, which is the value of every entry. A count of zero hides a generated
 * row.
 *
 * <pre>
 * varint(count) | image
 * </pre>
 */
public record Copies(long count, Slice image) {
  public static final Copies NONE = new Copies(0, Slice.of(new byte[0]));

  static Copies decode(Slice value) {
    ByteReader in = new ByteReader(value);
    return new Copies(in.readVarLong(), in.rest());
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter(image.length() + 10);
    out.writeVarLong(count);
    out.write(image);
    return out.toArray();
  }
}

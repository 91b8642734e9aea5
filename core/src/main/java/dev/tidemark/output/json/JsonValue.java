package dev.tidemark.output.json;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;

/** How one column's values, other than NULL, appear in JSON. */
public interface JsonValue {
  /** Writes the source's text as JSON. Returns whether {@link #read} will give that text back. */
  boolean write(ByteWriter out, byte[] text, int start, int end);

  Slice read(JsonScanner in);
}

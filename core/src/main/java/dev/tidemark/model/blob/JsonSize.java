package dev.tidemark.model.blob;

import dev.tidemark.bytes.Slice;

/** What text takes as JSON. Part of the format, as it decides which rows have blobs. */
public final class JsonSize {
  /** Of a record's values. Leaves room under the topics' limit for the names and a schema. */
  public static final long MAX_BYTES = 94 << 20;

  /** Of a control character. */
  public static final int ESCAPE_BYTES = 6;

  private JsonSize() {}

  public static long of(Slice text) {
    long bytes = 0;
    for (int index = text.offset(); index < text.end(); index++) {
      int next = text.array()[index] & 0xFF;
      bytes +=
          switch (next) {
            case '"', '\\', '\n', '\r', '\t' -> 2;
            default -> next < ' ' ? ESCAPE_BYTES : 1;
          };
    }
    return bytes;
  }
}

package dev.tidemark.merge.merger;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.blob.JsonSize;
import dev.tidemark.model.blob.LargeRow;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an update fits in one record. It counts on no compression, as that is a node's
 * setting and must not decide the output.
 */
final class RecordLimit {
  /** Debezium spells an array's elements out, and may give its text as well. */
  private static final int ARRAY_COPIES = 4;

  /** Images this small fit whatever they hold, also with a key that repeats them. */
  private static final long SAFE_BYTES = LargeRow.SAFE_BYTES / ARRAY_COPIES / 2;

  private RecordLimit() {}

  static boolean admits(Capture capture, @Nullable Slice before, @Nullable Slice after) {
    return before == null
        || after == null
        || before.length() + after.length() <= SAFE_BYTES
        || bytes(capture, before) + bytes(capture, after) <= JsonSize.MAX_BYTES;
  }

  private static long bytes(Capture capture, Slice image) {
    long bytes = 0;
    ByteReader in = new ByteReader(image);
    for (int column = 0; in.hasMore(); column++) {
      Slice cell = in.readSized();
      boolean spelt =
          capture.settings().format() == Format.DEBEZIUM
              && capture.shape().columns().get(column).type().endsWith("[]");
      int copies = (spelt ? ARRAY_COPIES : 1) * (capture.shape().key().contains(column) ? 2 : 1);
      bytes += cell == null ? 0 : copies * JsonSize.of(cell);
    }
    return bytes;
  }
}

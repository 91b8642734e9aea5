package dev.tidemark.merge.merger;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.source.TableException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out of the output a record that Kafka could refuse, which would stop its whole shard. It
 * counts on no compression, as that is a node's setting and must not decide the output.
 */
final class RecordLimit {
  /** Leaves room under the topics' limit for the columns' names and a schema. */
  private static final long MAX_BYTES = 94 << 20;

  /** A control character takes six bytes in JSON. */
  private static final int ESCAPE_BYTES = 6;

  /** Debezium spells an array's elements out, and may give its text as well. */
  private static final int ARRAY_COPIES = 4;

  /** Images this small fit whatever they hold, also with a key that repeats them. */
  private static final long SAFE_BYTES = MAX_BYTES / ESCAPE_BYTES / ARRAY_COPIES / 2;

  private RecordLimit() {}

  static boolean admits(Capture capture, @Nullable Slice before, @Nullable Slice after) {
    return (before == null ? 0 : before.length()) + (after == null ? 0 : after.length())
            <= SAFE_BYTES
        || bytes(capture, before) + bytes(capture, after) <= MAX_BYTES;
  }

  static void check(Capture capture, Segment rows) {
    if (rows.rows().length() > SAFE_BYTES) {
      rows.forEach((image, _) -> {
        if (!admits(capture, null, image)) {
          throw exceeded();
        }
      });
    }
  }

  static TableException exceeded() {
    return new TableException(
        "a row or an update would take over %d MiB as JSON; shorten the row or put its large column in exclude_columns, and run tidemark resnapshot"
            .formatted(MAX_BYTES >> 20));
  }

  private static long bytes(Capture capture, @Nullable Slice image) {
    if (image == null) {
      return 0;
    }
    long bytes = 0;
    ByteReader in = new ByteReader(image);
    for (int column = 0; in.hasMore(); column++) {
      Slice cell = in.readSized();
      boolean spelt =
          capture.settings().format() == Format.DEBEZIUM
              && capture.shape().columns().get(column).type().endsWith("[]");
      int copies = (spelt ? ARRAY_COPIES : 1) * (capture.shape().key().contains(column) ? 2 : 1);
      bytes += cell == null ? 0 : copies * escapedBytes(cell);
    }
    return bytes;
  }

  private static long escapedBytes(Slice text) {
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

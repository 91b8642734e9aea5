package dev.tidemark.merge.merger;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.Utf8;
import dev.tidemark.model.row.Segment;
import dev.tidemark.source.TableException;
import org.jspecify.annotations.Nullable;

/**
 * Finds bytes that are no UTF-8, which would make a record unreadable in every format. PostgreSQL
 * 14 prints a {@code "char"} as its bare byte, also inside other types. A cast puts that byte into
 * text, where it outlasts an upgrade. So no type and no version can be trusted.
 */
final class RawCharacters {
  private RawCharacters() {}

  static boolean occurIn(@Nullable Slice image) {
    // The length of a short cell passes for ASCII too, so most rows need not be taken apart.
    if (image == null || Utf8.isAscii(image)) {
      return false;
    }
    for (ByteReader in = new ByteReader(image); in.hasMore(); ) {
      Slice cell = in.readSized();
      if (cell != null && !Utf8.isValid(cell)) {
        return true;
      }
    }
    return false;
  }

  static void check(Segment rows) {
    rows.forEach((image, _) -> {
      if (occurIn(image)) {
        throw found();
      }
    });
  }

  static TableException found() {
    return new TableException(
        "a value is not valid UTF-8, as when PostgreSQL 14 prints a \"char\" above 127; change the value or exclude its column, and run tidemark resnapshot");
  }
}

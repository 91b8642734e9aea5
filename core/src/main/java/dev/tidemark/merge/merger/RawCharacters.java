package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.TableException;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL 14 prints a {@code "char"} as its bare byte, which above 127 is no UTF-8 and would
 * make a record unreadable in every format. Later versions escape it.
 */
final class RawCharacters {
  private RawCharacters() {}

  static boolean mayOccurIn(Shape shape) {
    return shape.columns().stream().anyMatch(RawCharacters::isOneByte);
  }

  static boolean occurIn(Shape shape, @Nullable Slice image) {
    for (int column = 0; image != null && column < shape.columns().size(); column++) {
      Slice cell = isOneByte(shape.columns().get(column)) ? Image.cell(image, column) : null;
      if (cell != null && cell.text().chars().anyMatch(next -> next > Byte.MAX_VALUE)) {
        return true;
      }
    }
    return false;
  }

  static void check(Shape shape, Segment rows) {
    rows.forEach((image, _) -> {
      if (occurIn(shape, image)) {
        throw found();
      }
    });
  }

  static TableException found() {
    return new TableException(
        "a \"char\" column holds a byte above 127, which PostgreSQL 14 does not print as text; change the value, exclude the column or upgrade PostgreSQL, and run tidemark resnapshot");
  }

  private static boolean isOneByte(Column column) {
    return column.type().startsWith("\"char\"");
  }
}

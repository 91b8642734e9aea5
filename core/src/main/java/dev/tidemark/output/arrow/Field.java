package dev.tidemark.output.arrow;

import dev.tidemark.model.table.Column;
import java.util.List;
import java.util.stream.Stream;

/** A column of the arrow format. */
record Field(String name, Type type, boolean nullable, List<Field> children) {
  /** With each type's number in Arrow's schema, and how many buffers a column of it has. */
  enum Type {
    INT64(2, 2),
    UTF8(5, 3),
    BOOL(6, 2),
    STRUCT(13, 1);

    final int code;
    final int buffers;

    Type(int code, int buffers) {
      this.code = code;
      this.buffers = buffers;
    }
  }

  static List<Field> ofRecord(List<Column> columns) {
    List<Field> cells = columns.stream().map(Field::of).toList();
    return List.of(
        new Field("seq", Type.INT64, false, List.of()),
        new Field("pos", Type.INT64, false, List.of()),
        new Field("op", Type.UTF8, false, List.of()),
        new Field("count", Type.INT64, false, List.of()),
        new Field("before", Type.STRUCT, true, cells),
        new Field("after", Type.STRUCT, true, cells),
        new Field("txid", Type.INT64, true, List.of()),
        new Field("ts", Type.INT64, true, List.of()),
        new Field("origin", Type.UTF8, true, List.of()),
        new Field("last", Type.BOOL, false, List.of()),
        new Field("exact", Type.BOOL, false, List.of()));
  }

  /** Each field and then its children: the order of a batch's columns. */
  static List<Field> flatten(List<Field> fields) {
    return fields.stream()
        .flatMap(field -> Stream.concat(Stream.of(field), field.children().stream()))
        .toList();
  }

  private static Field of(Column column) {
    Type type =
        switch (column.kind()) {
          case INTEGER -> Type.INT64;
          case BOOLEAN -> Type.BOOL;
          case TEXT -> Type.UTF8;
        };
    return new Field(column.name(), type, true, List.of());
  }
}

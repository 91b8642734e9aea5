package dev.tidemark.output;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.table.Column;

/** The values of the json format: JSON's own integers and booleans, and text for the rest. */
record PlainValue(Column.Kind kind) implements JsonObjects.Value {
  @Override
  public void write(ByteWriter out, Cells cells, int column) {
    int start = cells.start(column);
    if (kind == Column.Kind.TEXT) {
      JsonText.write(out, cells.array(), start, start + cells.length(column));
    } else if (kind == Column.Kind.INTEGER) {
      out.write(cells.array(), start, cells.length(column));
    } else {
      out.write(cells.isTrue(column) ? JsonText.TRUE : JsonText.FALSE);
    }
  }

  @Override
  public Slice read(JsonScanner in) {
    return switch (kind) {
      case TEXT -> in.string();
      case INTEGER -> in.bare();
      case BOOLEAN -> ImageBuilder.text(in.bool());
    };
  }
}

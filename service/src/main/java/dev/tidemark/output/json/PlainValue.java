package dev.tidemark.output.json;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.ImageBuilder;
import dev.tidemark.table.Column;

/** The values of the json format: JSON's own integers and booleans, and text for the rest. */
public record PlainValue(Column.Kind kind) implements JsonValue {
  @Override
  public boolean write(ByteWriter out, byte[] text, int start, int end) {
    if (kind == Column.Kind.TEXT) {
      JsonText.write(out, text, start, end);
    } else if (kind == Column.Kind.INTEGER) {
      out.write(text, start, end - start);
    } else {
      out.write(text[start] == 't' ? JsonText.TRUE : JsonText.FALSE);
    }
    return true;
  }

  @Override
  public Slice read(JsonScanner in) {
    return switch (kind) {
      case TEXT -> in.string();
      case INTEGER -> in.any();
      case BOOLEAN -> ImageBuilder.text(in.bool());
    };
  }
}

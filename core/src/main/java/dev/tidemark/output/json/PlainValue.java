package dev.tidemark.output.json;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Column;
import dev.tidemark.output.ImageBuilder;
import java.util.List;
import java.util.stream.Stream;

/** The values of the json format: JSON's own integers and booleans, and text for the rest. */
public record PlainValue(Column.Kind kind) implements JsonValue {
  private static final List<PlainValue> BY_KIND =
      Stream.of(Column.Kind.values()).map(PlainValue::new).toList();

  @SuppressWarnings("EnumOrdinal")
  static PlainValue of(Column column) {
    return BY_KIND.get(column.kind().ordinal());
  }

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

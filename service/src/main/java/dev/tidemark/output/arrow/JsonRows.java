package dev.tidemark.output.arrow;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.output.json.JsonText;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** Shows an arrow record's rows as text, for people. */
final class JsonRows {
  private JsonRows() {}

  static List<String> of(ByteReader in) {
    List<Field> fields = Messages.readSchema(Messages.next(in));
    Messages.Layout layout = Messages.readBatch(Messages.next(in));
    List<Vector> vectors = List.of(Vector.readAll(Field.flatten(fields), layout, in));
    return IntStream.range(0, layout.rows())
        .mapToObj(row -> object(fields, vectors, row, false))
        .toList();
  }

  /** The json format shows a null cell or image, and leaves out its other null members. */
  private static String object(List<Field> fields, List<Vector> vectors, int row, boolean isImage) {
    StringJoiner members = new StringJoiner(",", "{", "}");
    int index = 0;
    for (Field field : fields) {
      List<Vector> own = vectors.subList(index, index + 1 + field.children().size());
      index += own.size();
      boolean present = own.getFirst().isPresent(row);
      if (present || isImage || field.type() == Field.Type.STRUCT) {
        members.add(
            JsonText.quote(field.name()) + ":" + (present ? value(field, own, row) : "null"));
      }
    }
    return members.toString();
  }

  private static String value(Field field, List<Vector> own, int row) {
    return switch (field.type()) {
      case INT64 -> String.valueOf(own.getFirst().longAt(row));
      case BOOL -> String.valueOf(own.getFirst().boolAt(row));
      case UTF8 -> JsonText.quote(own.getFirst().textAt(row).text());
      case STRUCT -> object(field.children(), own.subList(1, own.size()), row, true);
    };
  }
}

package dev.tidemark.output.arrow;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonText;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Shows an arrow record's rows as text, for people. */
final class JsonRows {
  /** {@code label} is the quoted name and its colon. */
  private record Member(Slice label, Field.Type type, Vector vector, List<Member> children) {}

  private static final Slice ALTER = Slice.utf8("\"alter\":");

  private JsonRows() {}

  static List<String> of(ByteReader in) {
    List<Field> fields = Messages.readSchema(Messages.next(in));
    Messages.Layout layout = Messages.readBatch(Messages.next(in));
    List<Member> members =
        members(fields, List.of(Vector.readAll(Field.flatten(fields), layout, in)).iterator());
    if (members.getLast().label().equals(ALTER)) {
      // The json format has them right after the images.
      int afterImages = fields.stream().map(Field::name).toList().indexOf("after") + 1;
      members.add(afterImages, members.removeLast());
    }
    List<String> lines = new ArrayList<>();
    ByteWriter out = new ByteWriter(512);
    for (int row = 0; row < layout.rows(); row++) {
      out.setLength(0);
      writeObject(out, members, row, false);
      lines.add(out.slice().text());
    }
    return lines;
  }

  private static List<Member> members(List<Field> fields, Iterator<Vector> vectors) {
    List<Member> members = new ArrayList<>();
    for (Field field : fields) {
      Slice label = Slice.utf8(JsonText.quote(field.name()) + ":");
      members.add(
          new Member(label, field.type(), vectors.next(), members(field.children(), vectors)));
    }
    return members;
  }

  /** The json format shows a null cell or image, and leaves out its other null members. */
  private static void writeObject(ByteWriter out, List<Member> members, int row, boolean isImage) {
    out.writeByte('{');
    int start = out.length();
    for (Member member : members) {
      if (isImage || member.type() == Field.Type.STRUCT || member.vector().isPresent(row)) {
        if (out.length() > start) {
          out.writeByte(',');
        }
        if (!isImage && member.label().equals(ALTER)) {
          // Its text is an object with the members that a json record has as its own.
          Slice text = member.vector().textAt(row);
          out.write(new Slice(text.array(), text.offset() + 1, text.length() - 2));
        } else {
          out.write(member.label());
          writeValue(out, member, row);
        }
      }
    }
    out.writeByte('}');
  }

  private static void writeValue(ByteWriter out, Member member, int row) {
    Vector vector = member.vector();
    if (!vector.isPresent(row)) {
      out.write(JsonText.NULL);
      return;
    }
    switch (member.type()) {
      case INT64 -> Decimal.write(out, vector.longAt(row));
      case BOOL -> out.write(vector.boolAt(row) ? JsonText.TRUE : JsonText.FALSE);
      case UTF8 -> JsonText.write(out, vector.textAt(row));
      case STRUCT -> writeObject(out, member.children(), row, true);
    }
  }
}

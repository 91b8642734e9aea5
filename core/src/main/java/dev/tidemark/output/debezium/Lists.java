package dev.tidemark.output.debezium;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.JsonValue;

/** Debezium's encoding of arrays, which has only one dimension. */
final class Lists {
  private Lists() {}

  static Encoding of(Encoding element, char delimiter) {
    return Encoding.plain("array", new Items(element.value(), delimiter))
        .with(",\"items\":{" + element.type() + ",\"optional\":true}")
        .orNull();
  }

  /**
   * The source's text is like {@code {1,NULL,"a \"b\""}}, after any bounds such as {@code [0:2]=}.
   * Only an item that holds the type's own delimiter is quoted, so a bare one may hold commas.
   */
  private record Items(JsonValue element, char delimiter) implements JsonValue {
    private static final Slice NULL = Slice.utf8("NULL");

    /** It is never exact, as the bounds are lost. */
    @Override
    public boolean write(ByteWriter out, byte[] text, int start, int end) {
      int brace = start;
      while (brace < end && text[brace] != '{') {
        brace++;
      }
      if (brace + 1 >= end || text[brace + 1] == '{' || text[end - 1] != '}') {
        out.write(JsonText.NULL);
      } else {
        writeItems(out, text, brace + 1, end - 1);
      }
      return false;
    }

    @Override
    public Slice read(JsonScanner in) {
      throw new DamagedDataException("a record lacks the text of an array");
    }

    private void writeItems(ByteWriter out, byte[] text, int first, int end) {
      ByteWriter item = new ByteWriter(32);
      out.writeByte('[');
      for (int at = first; at < end; at++) {
        if (at > first) {
          out.writeByte(',');
        }
        boolean quoted = text[at] == '"';
        item.setLength(0);
        for (at += quoted ? 1 : 0; at < end && text[at] != (quoted ? '"' : delimiter); at++) {
          at += text[at] == '\\' ? 1 : 0;
          item.writeByte(text[at]);
        }
        at += quoted ? 1 : 0;
        if (!quoted && item.slice().equals(NULL)) {
          out.write(JsonText.NULL);
        } else {
          element.write(out, item.array(), 0, item.length());
        }
        out.shed();
      }
      out.writeByte(']');
    }
  }
}

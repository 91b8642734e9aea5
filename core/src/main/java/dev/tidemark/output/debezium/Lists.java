package dev.tidemark.output.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.JsonValue;

/** Debezium's encoding of arrays, which has only one dimension. */
final class Lists {
  private Lists() {}

  static Encoding of(Encoding element, char delimiter) {
    return Encoding.plain(
            "array", new Converted(text -> toJson(text, delimiter, element.value()), null))
        .with(",\"items\":{" + element.type() + ",\"optional\":true}")
        .orNull();
  }

  /**
   * The source's text is like {@code {1,NULL,"a \"b\""}}, after any bounds such as {@code [0:2]=}.
   * Only an item that holds the type's own delimiter is quoted, so a bare one may hold commas.
   */
  private static String toJson(String text, char delimiter, JsonValue element) {
    ByteWriter out = new ByteWriter(text.length() + 16);
    out.writeByte('[');
    int first = text.indexOf('{') + 1;
    int end = text.length() - 1;
    if (first == 0 || text.startsWith("{", first) || !text.endsWith("}")) {
      throw new IllegalArgumentException("not an array of one dimension");
    }
    for (int at = first; at < end; at++) {
      if (at > first) {
        out.writeByte(',');
      }
      boolean quoted = text.charAt(at) == '"';
      StringBuilder item = new StringBuilder();
      for (at += quoted ? 1 : 0; at < end && text.charAt(at) != (quoted ? '"' : delimiter); at++) {
        at += text.charAt(at) == '\\' ? 1 : 0;
        item.append(text.charAt(at));
      }
      at += quoted ? 1 : 0;
      if (!quoted && "NULL".contentEquals(item)) {
        out.write(JsonText.NULL);
      } else {
        byte[] bytes = item.toString().getBytes(UTF_8);
        element.write(out, bytes, 0, bytes.length);
      }
    }
    out.writeByte(']');
    return out.slice().text();
  }
}

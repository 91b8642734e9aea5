package dev.tidemark.output.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.JsonValue;
import java.time.DateTimeException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value that Debezium shows in another form than the source's text. A value counts as exact only
 * if converting it back gives the same text, so no encoding has to be trusted on that.
 *
 * @param toJson gives the JSON for the source's text; may throw if there is none
 * @param toText undoes it; null if that is never possible
 */
record Converted(Function<String, String> toJson, @Nullable Function<String, String> toText)
    implements JsonValue {
  @Override
  public boolean write(ByteWriter out, byte[] text, int start, int end) {
    String source = new String(text, start, end - start, UTF_8);
    String json = attempt(toJson, source);
    out.write(json == null ? JsonText.NULL : Slice.utf8(json));
    return json != null && toText != null && source.equals(attempt(toText, json));
  }

  @Override
  public Slice read(JsonScanner in) {
    String text = toText == null ? null : attempt(toText, in.any().text());
    JsonScanner.require(text != null);
    return Slice.utf8(requireNonNull(text));
  }

  static String unquote(String json) {
    return new JsonScanner(Slice.utf8(json)).string().text();
  }

  private static @Nullable String attempt(Function<String, String> conversion, String input) {
    try {
      return conversion.apply(input);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      return null;
    }
  }
}

package dev.tidemark.output.debezium;

import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.JsonValue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How Debezium shows one type.
 *
 * @param type the Kafka Connect type, as the first members of a JSON object
 * @param mayBeNull whether some value that is not NULL has no encoding
 */
record Encoding(String type, boolean mayBeNull, JsonValue value) {
  static Encoding plain(String type, JsonValue value) {
    return new Encoding("\"type\":\"" + type + "\"", false, value);
  }

  static Encoding named(String type, String name, JsonValue value) {
    return plain(type, value).with(",\"name\":\"" + name + "\",\"version\":1");
  }

  Encoding with(String members) {
    return new Encoding(type + members, mayBeNull, value);
  }

  /** {@code pairs} are names and values in turn. */
  Encoding withParameters(String... pairs) {
    return with(
        IntStream.range(0, pairs.length / 2)
            .mapToObj(
                pair -> JsonText.quote(pairs[2 * pair]) + ":" + JsonText.quote(pairs[2 * pair + 1]))
            .collect(Collectors.joining(",", ",\"parameters\":{", "}")));
  }

  Encoding orNull() {
    return new Encoding(type, true, value);
  }

  /** Its Kafka Connect schema as a struct's field. */
  String field(String name, boolean optional) {
    return "{%s,\"optional\":%s,\"field\":%s}"
        .formatted(type, optional || mayBeNull, JsonText.quote(name));
  }
}

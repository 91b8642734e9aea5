package dev.tidemark.output.debezium;

import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.JsonValue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How Debezium shows one type.
 *
 * @param type the Kafka Connect type, as the first members of a JSON object
 * @param keyType the same, less what can change while rows stay as they are
 * @param mayBeNull whether some value that is not NULL has no encoding
 */
record Encoding(String type, String keyType, boolean mayBeNull, JsonValue value) {
  static Encoding plain(String type, JsonValue value) {
    String member = "\"type\":\"" + type + "\"";
    return new Encoding(member, member, false, value);
  }

  static Encoding named(String type, String name, JsonValue value) {
    return plain(type, value).with(",\"name\":\"" + name + "\",\"version\":1");
  }

  Encoding with(String members) {
    return new Encoding(type + members, keyType + members, mayBeNull, value);
  }

  /** {@code pairs} are names and values in turn. */
  Encoding withParameters(String... pairs) {
    return with(
        IntStream.range(0, pairs.length / 2)
            .mapToObj(
                pair -> JsonText.quote(pairs[2 * pair]) + ":" + JsonText.quote(pairs[2 * pair + 1]))
            .collect(Collectors.joining(",", ",\"parameters\":{", "}")));
  }

  Encoding inKeysAs(Encoding plainer) {
    return new Encoding(type, plainer.type, mayBeNull, value);
  }

  /** A Kafka key's bytes include its schema, so a row would otherwise get a new key. */
  Encoding inKey() {
    return new Encoding(keyType, keyType, mayBeNull, value);
  }

  Encoding orNull() {
    return new Encoding(type, keyType, true, value);
  }

  /** Its Kafka Connect schema as a struct's field. */
  String field(String name, boolean optional) {
    return "{%s,\"optional\":%s,\"field\":%s}"
        .formatted(type, optional || mayBeNull, JsonText.quote(name));
  }
}

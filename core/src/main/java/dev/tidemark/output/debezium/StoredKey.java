package dev.tidemark.output.debezium;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.json.JsonScanner;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;

/**
 * A row that is known only by its Kafka key, as its table has other columns or another key by now.
 * Its delete has that very key, and only the key's columns in {@code before}. It travels as an
 * image with more cells than the table has columns.
 *
 * @param opening what precedes the payload in its delete: a schema, or nothing
 */
public record StoredKey(Slice key, Slice opening) {
  /** From a record that {@linkplain DebeziumCodec#leavesRow leaves a row}. */
  public static StoredKey of(Slice key, Slice value) {
    JsonScanner in = new JsonScanner(value);
    return new StoredKey(
        key,
        in.take(EnvelopeFields.SCHEMA)
            ? DebeziumCodec.opening(withOnlyTheKey(in.any(), key))
            : Slice.utf8(""));
  }

  /** A sink that marks deleted rows would write NULL to every other column that is declared. */
  private static String withOnlyTheKey(Slice schema, Slice key) {
    JsonNode members = JsonMapper.shared().readTree(DebeziumCodec.bareKey(key).toArray());
    JsonNode envelope = JsonMapper.shared().readTree(schema.toArray());
    for (JsonNode field : envelope.path("fields")) {
      if (List.of("before", "after").contains(field.path("field").asString())) {
        ((ArrayNode) field.get("fields"))
            .removeIf(column -> !members.has(column.path("field").asString()));
      }
    }
    return envelope.toString();
  }

  /** Null for the image of an ordinary row. */
  public static @Nullable StoredKey in(Slice image, Shape shape) {
    int columns = shape.columns().size();
    Slice key = Image.cell(image, columns);
    return key == null ? null : new StoredKey(key, requireNonNull(Image.cell(image, columns + 1)));
  }

  /** Each column has the key's hash, so that such rows spread over the chunks. */
  public Slice image(Shape shape) {
    ByteWriter image = new ByteWriter(key.length() + opening.length() + 64);
    Slice hash = Slice.utf8(Integer.toHexString(key.text().hashCode()));
    shape.columns().forEach(_ -> image.writeSized(hash));
    image.writeSized(key);
    image.writeSized(opening);
    return image.slice();
  }
}

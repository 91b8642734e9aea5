package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.json.JsonMapper;

/** Reads the json format with a stock parser. */
final class JsonFormat {
  /** The default pool of buffers is one queue, over which the decoding threads would fight. */
  static final JsonMapper PARSERS =
      new JsonMapper(
          JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build());

  private final List<String> keyColumns;
  private final Images images;
  private long key = RowIdentity.NONE;

  private JsonFormat(List<String> keyColumns, Images images) {
    this.images = images;
    this.keyColumns = keyColumns;
  }

  static Decoded decode(byte @Nullable [] key, byte[] value, Columns columns, Images images) {
    JsonFormat format = new JsonFormat(columns.key(), images);
    Fields fields = new Fields();
    try (JsonParser in = PARSERS.createParser(value)) {
      Malformed.unless(in.nextToken() == JsonToken.START_OBJECT, "it is no JSON object");
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        in.nextToken();
        switch (name) {
          case "seq" -> fields.seq = in.getLongValue();
          case "pos" -> fields.pos = in.getLongValue();
          case "op" -> fields.op = in.getString();
          case "count" -> fields.count = in.getLongValue();
          case "before" -> fields.before = format.row(in);
          case "after" -> fields.after = format.row(in);
          case "txid" -> fields.txid = in.getLongValue();
          case "ts" -> fields.commitMicros = in.getLongValue();
          case "origin" -> fields.origin = in.getString();
          case "last" -> fields.last = in.getBooleanValue();
          case "exact" -> fields.exact = in.getBooleanValue();
          default -> in.skipChildren();
        }
      }
    }
    boolean keyFits = format.key == (key == null ? RowIdentity.NONE : key(key));
    Alter alter = fields.op.equals("alter") ? Alter.of(PARSERS.readTree(value)) : null;
    return new Decoded(
        "json",
        List.of(fields.toReceived()),
        images.values(),
        keyFits,
        false,
        images.spelt(),
        alter);
  }

  /** The identity of a Kafka key, which is a row of the key's columns. */
  private static long key(byte[] key) {
    try (JsonParser in = PARSERS.createParser(key)) {
      in.nextToken();
      return new JsonFormat(List.of(), new Images(false, _ -> {})).row(in).identity();
    }
  }

  /** The key is that of the last row read, so it is the after-image's if there is one. */
  private Images.Image row(JsonParser in) {
    if (in.currentToken() == JsonToken.VALUE_NULL) {
      return Images.Image.NONE;
    }
    Malformed.unless(in.currentToken() == JsonToken.START_OBJECT, "a row is no JSON object");

    long keyCells = 0;
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      long cell =
          switch (in.nextToken()) {
            case VALUE_NULL -> {
              images.addNull();
              yield 0;
            }
            case VALUE_TRUE -> images.add(name, "boolean", "t");
            case VALUE_FALSE -> images.add(name, "boolean", "f");
            case VALUE_NUMBER_INT -> images.add(name, "integer", in.getString());
            case VALUE_STRING -> images.add(name, "text", in.getString());
            default -> throw new Malformed("a value is no string, integer, boolean or null");
          };
      keyCells += keyColumns.contains(name) ? cell : 0;
    }
    key = keyColumns.isEmpty() ? RowIdentity.NONE : RowIdentity.row(keyCells);
    return images.finish();
  }
}

package dev.tidemark.checker.consumer;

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
  private long key = RowIdentity.NONE;

  private JsonFormat(List<String> keyColumns) {
    this.keyColumns = keyColumns;
  }

  static Decoded decode(byte @Nullable [] key, byte[] value, Columns columns) {
    JsonFormat format = new JsonFormat(columns.key());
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
    return new Decoded(List.of(fields.toReceived()), keyFits, false);
  }

  /** The identity of a Kafka key, which is a row of the key's columns. */
  private static long key(byte[] key) {
    try (JsonParser in = PARSERS.createParser(key)) {
      in.nextToken();
      return new JsonFormat(List.of()).row(in);
    }
  }

  /** The key is that of the last row read, so it is the after-image's if there is one. */
  private long row(JsonParser in) {
    if (in.currentToken() == JsonToken.VALUE_NULL) {
      return RowIdentity.NONE;
    }
    Malformed.unless(in.currentToken() == JsonToken.START_OBJECT, "a row is no JSON object");
    long cells = 0;
    long keyCells = 0;
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      String text =
          switch (in.nextToken()) {
            case VALUE_NULL -> null;
            case VALUE_TRUE -> "t";
            case VALUE_FALSE -> "f";
            case VALUE_STRING, VALUE_NUMBER_INT -> in.getString();
            default -> throw new Malformed("a value is no string, integer, boolean or null");
          };
      long cell = text == null ? 0 : RowIdentity.cell(RowIdentity.column(name), text);
      cells += cell;
      keyCells += keyColumns.contains(name) ? cell : 0;
    }
    key = keyColumns.isEmpty() ? RowIdentity.NONE : RowIdentity.row(keyCells);
    return RowIdentity.row(cells);
  }
}

package dev.tidemark.output.debezium;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import java.util.HashMap;
import java.util.Map;

/** The members of an envelope that are both written and read back, with their punctuation. */
final class EnvelopeFields {
  static final Slice SCHEMA = Slice.utf8("{\"schema\":");
  static final Slice PAYLOAD = Slice.utf8(",\"payload\":");
  static final Slice BEFORE = Slice.utf8("{\"before\":");
  static final Slice AFTER = Slice.utf8(",\"after\":");
  static final Slice SOURCE = Slice.utf8(",\"source\":");
  static final Slice OP = Slice.utf8("},\"transaction\":null,\"op\":\"");
  static final Slice TS_MS = Slice.utf8(",\"ts_ms\":");
  static final Slice TS_US = Slice.utf8(",\"ts_us\":");
  static final Slice TS_NS = Slice.utf8(",\"ts_ns\":");
  static final Slice TXID = Slice.utf8(",\"txId\":");
  static final Slice LSN = Slice.utf8(",\"lsn\":");
  static final Slice SEQ = Slice.utf8(",\"seq\":");
  static final Slice ORIGIN = Slice.utf8(",\"tidemark_origin\":");
  static final Slice LANE_CHANGE = Slice.utf8(",\"lane_change\":true");
  static final Slice KEY_CHANGE = Slice.utf8(",\"key_change\":true");
  static final Slice BEFORE_TYPES = Slice.utf8(",\"before_types\":");
  static final Slice BEFORE_TEXT = Slice.utf8(",\"before_text\":");
  static final Slice AFTER_TEXT = Slice.utf8(",\"after_text\":");

  private EnvelopeFields() {}

  /** Reads an object with a string for some columns, and gives those by their places. */
  static Map<Integer, Slice> readTexts(JsonScanner in, Map<Slice, Integer> places) {
    Map<Integer, Slice> texts = new HashMap<>();
    in.expect('{');
    do {
      Integer column = places.get(in.string());
      JsonScanner.require(column != null);
      in.expect(':');
      texts.put(requireNonNull(column), in.string());
    } while (in.take(','));
    in.expect('}');
    return texts;
  }

  /** A scanner that has passed over the schema, if there is one. */
  static JsonScanner payload(Slice json) {
    JsonScanner in = new JsonScanner(json);
    if (in.take(SCHEMA)) {
      in.any();
      in.expect(PAYLOAD);
    }
    return in;
  }
}

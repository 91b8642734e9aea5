package dev.tidemark.output.debezium;

import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import org.jspecify.annotations.Nullable;

/** What a consumer that goes by key sees in a record, whichever table it is of. */
public final class KeyedView {
  /** A bare key can begin with a column that is named schema, too. */
  private static final Slice WRAPPED =
      Slice.utf8(EnvelopeFields.SCHEMA.text() + "{\"type\":\"struct\"");

  private KeyedView() {}

  /** A Kafka key without its schema, which names the table. */
  public static Slice bareKey(Slice key) {
    return payload(key);
  }

  /** Whether a record with this value removes its key. */
  public static boolean removes(@Nullable Slice value) {
    if (value == null) {
      return true;
    }
    JsonScanner in = new JsonScanner(payload(value));
    in.expect(EnvelopeFields.BEFORE);
    in.any();
    in.expect(EnvelopeFields.AFTER);
    return in.take(JsonText.NULL);
  }

  private static Slice payload(Slice json) {
    if (!new JsonScanner(json).take(WRAPPED)) {
      return json;
    }
    JsonScanner in = new JsonScanner(json);
    in.expect(EnvelopeFields.SCHEMA);
    in.any();
    in.expect(EnvelopeFields.PAYLOAD);
    return in.any();
  }
}

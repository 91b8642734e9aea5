package dev.tidemark.output.encoding;

import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.SinkKey;
import dev.tidemark.output.Codec;
import dev.tidemark.output.arrow.ArrowCodec;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.output.json.JsonCodec;

/** Chooses the codec of a format. */
public final class Codecs {
  private Codecs() {}

  public static Codec of(Capture capture) {
    return switch (capture.settings().format()) {
      case JSON -> new JsonCodec(capture.shape());
      case ARROW -> new ArrowCodec(capture.shape());
      case DEBEZIUM -> new DebeziumCodec(capture);
    };
  }

  /** Whether a row that was emitted under {@code old} would look otherwise under {@code next}. */
  public static boolean changesValues(Capture old, Capture next) {
    return old.settings().format() != next.settings().format()
        || (old.settings().plainKeys() != next.settings().plainKeys()
            && !DebeziumCodec.typesWithTextInKeys(old)
                .equals(DebeziumCodec.typesWithTextInKeys(next)))
        || (old.settings().decimalStrings() != next.settings().decimalStrings()
            && DebeziumCodec.hasDecimals(old.shape()));
  }

  /**
   * Whether records under {@code next} would fail to replace those under {@code old} by their keys,
   * although the rows are the same. A key's bytes can include its schema.
   */
  public static boolean changesKeys(Capture old, Capture next) {
    return !next.hasLanesOf(old) || changesKeyBytes(old, next);
  }

  /** The same, for rows that are known to keep their lanes. */
  public static boolean changesKeyBytes(Capture old, Capture next) {
    if (!old.sinkKey().map(SinkKey::columns).equals(next.sinkKey().map(SinkKey::columns))) {
      return true;
    }
    return (old.isCompacted() || next.isCompacted())
        ? !DebeziumCodec.haveSameKeys(old, next)
        : old.sinkKey().isPresent() && !DebeziumCodec.haveSameKeySchemas(old, next);
  }

  /** The codec of the early topic, whatever the table's format. */
  public static Codec early(Shape shape) {
    return new JsonCodec(shape);
  }
}

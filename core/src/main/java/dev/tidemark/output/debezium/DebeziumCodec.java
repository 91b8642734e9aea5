package dev.tidemark.output.debezium;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.FormerValue;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.IntegerType;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Cells;
import dev.tidemark.output.Change;
import dev.tidemark.output.Codec;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.RecordSink;
import dev.tidemark.output.json.JsonObjects;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The debezium format. See docs/formats.md. A change of key and a tombstone add records under the
 * same seq, which the header {@code part} tells apart. Segments must have one copy in each entry.
 */
public final class DebeziumCodec implements Codec {
  public static final Slice PART = Slice.utf8("part");

  /** The header of a record whose table has lost its key, so that other rows may share it. */
  public static final Slice FORMER_KEY = Slice.utf8("former_key");

  private static final Slice NEW_KEY = Slice.utf8("__debezium.newkey");
  private static final Slice OLD_KEY = Slice.utf8("__debezium.oldkey");
  private static final Slice SNAPSHOT = Slice.utf8(",\"snapshot\":\"incremental\"");
  private static final Slice STREAMED = Slice.utf8(",\"snapshot\":\"false\"");
  private static final Slice LAST = Slice.utf8(",\"last\":true");
  private static final Slice EXACT = Slice.utf8(",\"exact\":true");
  private static final Slice EMPTY = Slice.utf8("");

  /** A bare key can begin with a column that is named schema, too. */
  private static final Slice WRAPPED =
      Slice.utf8(EnvelopeFields.SCHEMA.text() + "{\"type\":\"struct\"");

  private final Shape shape;
  private final Settings settings;
  private final List<Encoding> encodings;
  private final List<JsonValue> values;
  private final RowForm present;
  private final Map<FormerTypes, RowForm> formerForms = new ConcurrentHashMap<>();
  private final JsonObjects key;
  private final AmbiguousKeys ambiguousKeys;
  private final WidenedKeys widenedKeys;
  private final boolean compacted;
  private final boolean tombstones;
  private final ConnectSchemas schemas;
  private final Slice keyOpening;
  private final Map<KeySchema, Slice> otherKeyOpenings = new ConcurrentHashMap<>();
  private final Slice keyQualifier;
  private final Slice laneChangeOpening;
  private final Slice sourceOpening;

  /** What a key's values decide of its schema. */
  private record KeySchema(List<AmbiguousKeys.Member> texts, Map<Integer, IntegerType> integers) {}

  /**
   * How a row is written under some types.
   *
   * @param opening what precedes the payload of a record with such a {@code before}
   * @param member as {@link FormerTypes#member}
   */
  private record RowForm(List<JsonValue> values, JsonObjects row, Slice opening, Slice member) {}

  public DebeziumCodec(Capture capture) {
    shape = capture.shape();
    settings = capture.settings();
    encodings =
        shape.columns().stream()
            .map(column -> Encodings.of(column, settings.decimalStrings(), settings.keyPrecision()))
            .toList();
    values = encodings.stream().map(Encoding::value).toList();
    key = new JsonObjects(shape, shape.key(), values);
    ambiguousKeys = new AmbiguousKeys(shape, settings);
    widenedKeys = new WidenedKeys(shape, settings);
    compacted = capture.isCompacted();
    tombstones = compacted || settings.tombstones();
    schemas = new ConnectSchemas(capture, encodings);
    keyOpening =
        settings.debeziumSchemas() ? opening(schemas.key(List.of(), widenedKeys.first())) : EMPTY;
    keyQualifier = Slice.utf8(schemas.qualifier());
    Slice valueOpening = settings.debeziumSchemas() ? opening(schemas.envelope(false)) : EMPTY;
    present = new RowForm(values, JsonObjects.ofAll(shape, values), valueOpening, EMPTY);
    laneChangeOpening = settings.debeziumSchemas() ? opening(schemas.envelope(true)) : EMPTY;
    sourceOpening =
        Slice.utf8(
            ("{\"version\":\"tidemark-1\",\"connector\":\"postgresql\",\"name\":%1$s,\"db\":%1$s,"
                    + "\"schema\":%2$s,\"table\":%3$s,\"sequence\":null,\"xmin\":null,"
                    + "\"origin\":null,\"origin_lsn\":null")
                .formatted(
                    JsonText.quote(Objects.requireNonNull(capture.settings().pipeline())),
                    JsonText.quote(capture.name().schema()),
                    JsonText.quote(capture.name().table())));
  }

  @Override
  public void changes(List<Change> run, RecordFlags ending, RecordSink sink) {
    // In this format each change is a run of its own.
    Slice otherHalf = run.size() == 1 ? run.getFirst().otherHalf() : null;
    Change.forEach(run, ending, new Writer(sink, otherHalf)::write);
  }

  @Override
  public void rows(CopiedRows copied, RecordFlags ending, RecordSink sink) {
    copied.forEach(ending, new Writer(sink, null)::write);
  }

  @Override
  public Consumer<Slice> decoder(Consumer<OutputRow> sink) {
    return new DebeziumDecoder(
        shape, types -> formOf(types).row(), sourceOpening, !compacted, sink);
  }

  /** As {@link #decoder}, but each half of a change of key stands by itself. */
  public Consumer<Slice> recordDecoder(Consumer<OutputRow> sink) {
    return new DebeziumDecoder(shape, types -> formOf(types).row(), sourceOpening, false, sink);
  }

  /** Whether the value can be decoded by itself, if only as one half of a change of key. */
  public boolean isEnvelope(Slice value) {
    try {
      recordDecoder(_ -> {}).accept(value);
      return true;
    } catch (DamagedDataException e) {
      return false;
    }
  }

  /** Gives a row's Kafka key. For one thread. */
  public UnaryOperator<Slice> keys() {
    Cells cells = new Cells(values.size());
    return image -> keyOf(image, cells);
  }

  /** Whether the value is an envelope, of any columns, that leaves a row under its key. */
  public static boolean leavesRow(Slice value) {
    return Sides.of(value).filter(Sides::after).isPresent();
  }

  /** A Kafka key without its schema. */
  public static Slice bareKey(Slice key) {
    return new JsonScanner(key).take(WRAPPED) ? EnvelopeFields.payload(key).any() : key;
  }

  /** Whether a row has the same Kafka key under both captures, given the same key columns. */
  public static boolean haveSameKeys(Capture one, Capture other) {
    return one.settings().decimalStrings() == other.settings().decimalStrings()
        && haveSameKeySchemas(one, other);
  }

  public static boolean haveSameKeySchemas(Capture one, Capture other) {
    return one.qualifiesKeys() == other.qualifiesKeys()
        && new DebeziumCodec(one).keyOpening.equals(new DebeziumCodec(other).keyOpening);
  }

  /** Whether {@link Settings#keyPrecision} changes the keys of such a table. */
  public static boolean needsKeyPrecision(Shape shape, Settings settings) {
    boolean strings = settings.decimalStrings();
    return settings.debeziumSchemas()
        && shape.key().stream()
            .map(shape.columns()::get)
            .anyMatch(column ->
                !Encodings.of(column, strings, false)
                    .keyType()
                    .equals(Encodings.of(column, strings, true).keyType()));
  }

  /** Whether a Kafka key's schema gives some decimal a precision. */
  public static boolean hasPrecision(Slice key) {
    return key.text().contains(JsonText.quote(Numbers.PRECISION));
  }

  /** The types of the key's columns whose text a Kafka key may have as a further member. */
  public static List<String> typesWithTextInKeys(Capture capture) {
    return new AmbiguousKeys(capture.shape(), capture.settings())
        .columns().stream().map(column -> capture.shape().columns().get(column).type()).toList();
  }

  /** Whether {@code decimal_strings} decides how any of its columns is written. */
  public static boolean hasDecimals(Shape shape) {
    return shape.columns().stream()
        .anyMatch(column ->
            !Encodings.of(column, true).type().equals(Encodings.of(column, false).type()));
  }

  private RowForm formOf(FormerTypes types) {
    return types.isEmpty() ? present : formerForms.computeIfAbsent(types, this::formerForm);
  }

  private RowForm formerForm(FormerTypes types) {
    List<Encoding> former = types.encodings(encodings, settings.decimalStrings());
    List<JsonValue> written = former.stream().map(Encoding::value).toList();
    return new RowForm(
        written,
        JsonObjects.ofAll(shape, written),
        settings.debeziumSchemas() ? opening(schemas.envelopeAfter(former)) : EMPTY,
        types.member(shape));
  }

  private Slice keyOf(Slice image, Cells cells) {
    ByteWriter out = new ByteWriter(keyOpening.length() + 32);
    cells.split(image);
    writeKey(out, cells);
    return out.slice();
  }

  /** From the image that was split last. */
  private void writeKey(ByteWriter out, Cells cells) {
    if (!key.isEmpty()) {
      List<AmbiguousKeys.Member> texts = ambiguousKeys.of(cells);
      out.write(keyOpening.length() == 0 ? keyOpening : keyOpening(texts, widenedKeys.of(cells)));
      key.write(out, cells);
      out.setLength(out.length() - 1);
      out.write(keyQualifier);
      out.writeByte('}');
      for (AmbiguousKeys.Member text : texts) {
        AmbiguousKeys.add(out, text, cells);
      }
      Writer.close(out, keyOpening);
    }
  }

  private Slice keyOpening(List<AmbiguousKeys.Member> texts, Map<Integer, IntegerType> integers) {
    return texts.isEmpty() && integers.equals(widenedKeys.first())
        ? keyOpening
        : otherKeyOpenings.computeIfAbsent(
            new KeySchema(texts, integers), _ -> opening(schemas.key(texts, integers)));
  }

  static Slice opening(String schema) {
    return Slice.utf8(EnvelopeFields.SCHEMA.text() + schema + EnvelopeFields.PAYLOAD.text());
  }

  private final class Writer {
    private final RecordSink sink;
    private final @Nullable Slice otherHalf;
    private final Cells cells = new Cells(values.size());
    private int part;

    // A chunk's records share these, which take longer to write than a row does.
    private final ByteWriter source = new ByteWriter(sourceOpening.length() + 256);
    private final ByteWriter times = new ByteWriter(96);
    private @Nullable OutputRow sharing;

    Writer(RecordSink sink, @Nullable Slice otherHalf) {
      this.sink = sink;
      this.otherHalf = otherHalf;
    }

    void write(OutputRow outputRow, RecordFlags ending) {
      if (outputRow.count() != 1) {
        throw new IllegalStateException("the debezium format has no counts");
      }
      part = 0;
      Slice before = outputRow.before();
      Slice after = outputRow.after();
      if (before != null && after != null && keysDiffer(before, after)) {
        record(outputRow, before, null, RecordFlags.MORE, keyOf(after, cells));
        record(outputRow, null, after, ending, keyOf(before, cells));
      } else {
        record(
            outputRow, before, after, ending, otherHalf == null ? null : keyOf(otherHalf, cells));
      }
    }

    private boolean keysDiffer(Slice before, Slice after) {
      return shape.key().stream()
          .anyMatch(
              column -> !Objects.equals(Image.cell(before, column), Image.cell(after, column)));
    }

    /** {@code otherKey} is that of the other half of a change of key. */
    private void record(
        OutputRow outputRow,
        @Nullable Slice before,
        @Nullable Slice after,
        RecordFlags ending,
        @Nullable Slice otherKey) {
      // Only a row that was read back from the topic can be of an earlier shape.
      Slice readBack = outputRow.origin() != null && outputRow.txid() == 0 ? before : null;
      StoredKey stored = readBack == null ? null : StoredKey.in(readBack, shape);
      FormerTypes former = readBack == null ? FormerTypes.NONE : FormerTypes.in(readBack);
      RowForm form = formOf(former);
      Slice old = before == null || former.isEmpty() ? before : FormerValue.unmarked(before);
      ByteWriter out = sink.value();
      out.write(
          stored != null
              ? stored.opening()
              : otherHalf == null ? form.opening() : laneChangeOpening);
      out.write(EnvelopeFields.BEFORE);
      out.write(stored == null ? EMPTY : bareKey(stored.key()));
      boolean beforeIsExact = stored != null || form.row().write(out, old, cells);
      out.write(EnvelopeFields.AFTER);
      boolean afterIsExact = present.row().write(out, after, cells);
      boolean truncates = outputRow.op() == Op.TRUNCATE;
      if (!truncates) {
        writeKafkaKey(stored);
      }
      writeSource(out, outputRow);
      if (otherKey != null) {
        out.write(EnvelopeFields.KEY_CHANGE);
        out.write(otherHalf == null ? EMPTY : EnvelopeFields.LANE_CHANGE);
      }
      out.write(form.member());
      writeTexts(out, EnvelopeFields.BEFORE_TEXT, form, beforeIsExact ? null : old);
      writeTexts(out, EnvelopeFields.AFTER_TEXT, present, afterIsExact ? null : after);
      out.write(ending == RecordFlags.MORE ? EMPTY : LAST);
      out.write(ending == RecordFlags.EXACT ? EXACT : EMPTY);
      out.write(EnvelopeFields.OP);
      char change = after == null ? 'd' : before == null ? 'c' : 'u';
      out.writeByte(truncates ? 't' : outputRow.op() == Op.READ ? 'r' : change);
      out.writeByte('"');
      out.write(times.slice());
      out.writeByte('}');
      close(out, present.opening());
      finish(outputRow, after == null ? NEW_KEY : OLD_KEY, otherKey);
      if (tombstones && after == null && !truncates && (stored != null || !key.isEmpty())) {
        writeKafkaKey(stored);
        finish(outputRow, NEW_KEY, otherKey);
      }
    }

    private void writeKafkaKey(@Nullable StoredKey stored) {
      if (stored == null) {
        writeKey(sink.key(), cells);
      } else {
        sink.key().write(stored.key());
      }
    }

    /** Lays out the times, and the source up to its seq, unless they are as in the last record. */
    private void share(OutputRow outputRow) {
      if (sharing != null
          && sharing.op() == outputRow.op()
          && sharing.pos() == outputRow.pos()
          && sharing.txid() == outputRow.txid()
          && sharing.commitMicros() == outputRow.commitMicros()) {
        return;
      }
      sharing = outputRow;
      times.setLength(0);
      writeTimes(times, outputRow.commitMicros());
      source.setLength(0);
      source.write(EnvelopeFields.SOURCE);
      source.write(sourceOpening);
      source.write(outputRow.op() == Op.READ ? SNAPSHOT : STREAMED);
      source.write(times.slice());
      source.write(EnvelopeFields.TXID);
      if (outputRow.txid() == 0) {
        source.write(JsonText.NULL);
      } else {
        Decimal.write(source, outputRow.txid());
      }
      source.write(EnvelopeFields.LSN);
      Decimal.write(source, outputRow.pos());
      source.write(EnvelopeFields.SEQ);
    }

    private void writeSource(ByteWriter out, OutputRow outputRow) {
      share(outputRow);
      out.write(source.slice());
      Decimal.write(out, outputRow.seq());
      Change.Origin origin = outputRow.origin();
      if (origin != null) {
        out.write(EnvelopeFields.ORIGIN);
        JsonText.write(out, origin.label());
      }
    }

    /** Writes the source's text for each cell whose encoding cannot be undone. */
    private void writeTexts(ByteWriter out, Slice member, RowForm form, @Nullable Slice image) {
      if (image == null) {
        return;
      }
      cells.split(image);
      out.write(member);
      char separator = '{';
      for (int column = 0; column < values.size(); column++) {
        if (!cells.isNull(column) && !isExact(form, column)) {
          out.writeByte(separator);
          JsonText.write(out, Slice.utf8(shape.columns().get(column).name()));
          out.writeByte(':');
          JsonText.write(out, cells.slice(column));
          separator = ',';
        }
      }
      out.writeByte('}');
    }

    private boolean isExact(RowForm form, int column) {
      Slice text = cells.slice(column);
      ByteWriter scratch = new ByteWriter(64, _ -> {});
      return form.values().get(column).write(scratch, text.array(), text.offset(), text.end());
    }

    private void finish(OutputRow outputRow, Slice keyHeader, @Nullable Slice otherKey) {
      if (otherKey != null) {
        // Kafka Connect reads headers with a converter of their own, which knows no schemas.
        sink.header(keyHeader, bareKey(otherKey));
      }
      if (outputRow.origin() == Change.Origin.DETACHED) {
        EventsGap.writeHeaders(outputRow.pos() - 1, outputRow.pos(), sink);
      }
      sink.header(PART, part++);
      sink.finish(outputRow.seq(), outputRow.pos());
    }

    private static void writeTimes(ByteWriter out, long micros) {
      out.write(EnvelopeFields.TS_MS);
      Decimal.write(out, micros / 1_000);
      out.write(EnvelopeFields.TS_US);
      Decimal.write(out, micros);
      out.write(EnvelopeFields.TS_NS);
      Decimal.write(out, micros * 1_000);
    }

    private static void close(ByteWriter out, Slice opening) {
      if (opening.length() > 0) {
        out.writeByte('}');
      }
    }
  }
}

package dev.tidemark.output.debezium;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.ImageBuilder;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.json.JsonObjects;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads envelopes back. With {@code joinsHalves}, the two halves of a change of key come out as the
 * one update they were. A compacted topic may have lost either, and a half that changes lane stands
 * alone.
 */
final class DebeziumDecoder implements Consumer<Slice> {
  private static final Slice SNAPSHOT = Slice.utf8(",\"snapshot\":");

  private final Function<FormerTypes, JsonObjects> rows;
  private final Slice sourceOpening;
  private final boolean joinsHalves;
  private final Consumer<OutputRow> sink;
  private final Map<Slice, Integer> columnsByName = new HashMap<>();
  private final ImageBuilder image = new ImageBuilder();
  private @Nullable OutputRow firstHalf;

  DebeziumDecoder(
      Shape shape,
      Function<FormerTypes, JsonObjects> rows,
      Slice sourceOpening,
      boolean joinsHalves,
      Consumer<OutputRow> sink) {
    this.rows = rows;
    this.sourceOpening = sourceOpening;
    this.joinsHalves = joinsHalves;
    this.sink = sink;
    shape
        .columns()
        .forEach(column -> columnsByName.put(Slice.utf8(column.name()), columnsByName.size()));
  }

  @Override
  public void accept(Slice value) {
    image.clear();
    JsonScanner in = EnvelopeFields.payload(value);
    Slice beforeJson = member(in, EnvelopeFields.BEFORE);
    Slice afterJson = member(in, EnvelopeFields.AFTER);
    in.expect(EnvelopeFields.SOURCE);
    in.expect(sourceOpening);
    member(in, SNAPSHOT);
    member(in, EnvelopeFields.TS_MS);
    long commitMicros = Decimal.parse(member(in, EnvelopeFields.TS_US));
    member(in, EnvelopeFields.TS_NS);
    in.expect(EnvelopeFields.TXID);
    long txid = in.take(JsonText.NULL) ? 0 : in.number();
    long pos = Decimal.parse(member(in, EnvelopeFields.LSN));
    long seq = Decimal.parse(member(in, EnvelopeFields.SEQ));
    Change.Origin origin =
        in.take(EnvelopeFields.ORIGIN) ? Change.Origin.labelled(in.string()) : null;
    boolean keyChange = in.take(EnvelopeFields.KEY_CHANGE) && !in.take(EnvelopeFields.LANE_CHANGE);
    FormerTypes former = FormerTypes.read(in, columnsByName);
    Slice bare =
        rows.apply(former)
            .read(new JsonScanner(beforeJson), texts(in, EnvelopeFields.BEFORE_TEXT), image);
    Slice before = bare == null ? null : former.marked(bare, columnsByName.size());
    Slice after =
        rows.apply(FormerTypes.NONE)
            .read(new JsonScanner(afterJson), texts(in, EnvelopeFields.AFTER_TEXT), image);
    while (in.take(',')) {
      in.any();
    }
    in.expect(EnvelopeFields.OP);
    boolean truncates = in.take('t');
    JsonScanner.require(truncates == (before == null && after == null));
    Op change = after == null ? Op.DELETE : before == null ? Op.INSERT : Op.UPDATE;
    Op op = truncates ? Op.TRUNCATE : in.take('r') ? Op.READ : change;
    OutputRow outputRow = new OutputRow(seq, pos, op, 1, before, after, txid, commitMicros, origin);
    if (!keyChange || !joinsHalves) {
      sink.accept(outputRow);
    } else if (after == null) {
      firstHalf = outputRow;
    } else {
      JsonScanner.require(firstHalf != null && firstHalf.seq() == seq);
      Slice old = requireNonNull(firstHalf).before();
      sink.accept(new OutputRow(seq, pos, Op.UPDATE, 1, old, after, txid, commitMicros, origin));
    }
  }

  private static Slice member(JsonScanner in, Slice name) {
    in.expect(name);
    return in.any();
  }

  private Map<Integer, Slice> texts(JsonScanner in, Slice member) {
    return in.take(member) ? EnvelopeFields.readTexts(in, columnsByName) : Map.of();
  }
}

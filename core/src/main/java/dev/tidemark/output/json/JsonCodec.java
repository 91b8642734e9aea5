package dev.tidemark.output.json;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.AlterationJson;
import dev.tidemark.output.Cells;
import dev.tidemark.output.Change;
import dev.tidemark.output.Codec;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.ImageBuilder;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.RecordSink;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The json format: one record per row, with a count. See docs/formats.md. */
public final class JsonCodec implements Codec {
  private static final Slice AFTER_SEQ = Slice.utf8("after_seq");
  private static final Slice SEQ = Slice.utf8("{\"seq\":");
  private static final Slice POS = Slice.utf8(",\"pos\":");
  private static final Slice OP = Slice.utf8(",\"op\":");
  private static final Slice COUNT = Slice.utf8(",\"count\":");
  private static final Slice BEFORE = Slice.utf8(",\"before\":");
  private static final Slice AFTER = Slice.utf8(",\"after\":");
  private static final Slice TXID = Slice.utf8(",\"txid\":");
  private static final Slice TS = Slice.utf8(",\"ts\":");
  private static final Slice ORIGIN = Slice.utf8(",\"origin\":");
  private static final Slice MORE = Slice.utf8(",\"last\":false,\"exact\":false}");
  private static final Slice LAST = Slice.utf8(",\"last\":true,\"exact\":false}");
  private static final Slice EXACT = Slice.utf8(",\"last\":true,\"exact\":true}");

  private final Shape shape;
  private final int columns;
  private final JsonObjects row;
  private final JsonObjects key;

  public JsonCodec(Shape shape) {
    List<PlainValue> values = shape.columns().stream().map(PlainValue::of).toList();
    this.shape = shape;
    columns = values.size();
    row = JsonObjects.ofAll(shape, values);
    key = new JsonObjects(shape, shape.key(), values);
  }

  @Override
  public void changes(List<Change> run, RecordFlags ending, RecordSink sink) {
    // An early change is a run of its own.
    Long afterSeq = run.size() == 1 ? run.getFirst().afterSeq() : null;
    if (afterSeq != null) {
      sink.header(AFTER_SEQ, afterSeq);
    }
    Change.forEach(run, ending, new Writer(sink)::write);
  }

  @Override
  public void rows(CopiedRows copied, RecordFlags ending, RecordSink sink) {
    copied.forEach(ending, new Writer(sink)::write);
  }

  private final class Writer {
    private final RecordSink sink;
    private final Cells cells = new Cells(columns);

    /** The members from pos to before, which are the same in nearly all of a chunk's records. */
    private final ByteWriter middle = new ByteWriter(64);

    private @Nullable Op op;
    private long pos;
    private long count;

    Writer(RecordSink sink) {
      this.sink = sink;
    }

    private Slice middleOf(OutputRow outputRow) {
      if (outputRow.op() != op || outputRow.pos() != pos || outputRow.count() != count) {
        op = outputRow.op();
        pos = outputRow.pos();
        count = outputRow.count();
        middle.setLength(0);
        middle.write(POS);
        Decimal.write(middle, pos);
        middle.write(OP);
        JsonText.write(middle, outputRow.op().label());
        middle.write(COUNT);
        Decimal.write(middle, count);
        middle.write(BEFORE);
      }
      return middle.slice();
    }

    void write(OutputRow outputRow, RecordFlags ending) {
      ByteWriter out = sink.value();
      out.write(SEQ);
      Decimal.write(out, outputRow.seq());
      out.write(middleOf(outputRow));
      row.write(out, outputRow.before(), cells);
      out.write(AFTER);
      row.write(out, outputRow.after(), cells);
      if (outputRow.alteration() != null) {
        String members = AlterationJson.write(outputRow.alteration(), shape).toString();
        out.write(Slice.utf8("," + members.substring(1, members.length() - 1)));
      }
      if (outputRow.txid() != 0) {
        out.write(TXID);
        Decimal.write(out, outputRow.txid());
        out.write(TS);
        Decimal.write(out, outputRow.commitMicros());
      }
      Change.Origin origin = outputRow.origin();
      if (origin != null) {
        out.write(ORIGIN);
        JsonText.write(out, origin.label());
      }
      out.write(
          switch (ending) {
            case MORE -> MORE;
            case LAST -> LAST;
            case EXACT -> EXACT;
          });
      if (!key.isEmpty() && (outputRow.before() != null || outputRow.after() != null)) {
        key.write(sink.key(), cells); // The cells are the after-image's, if there is one.
      }
      sink.finish(outputRow.seq(), outputRow.pos());
    }
  }

  @Override
  public Consumer<Slice> decoder(Consumer<OutputRow> sink) {
    ImageBuilder image = new ImageBuilder();
    return value -> sink.accept(read(value, image));
  }

  private OutputRow read(Slice value, ImageBuilder image) {
    JsonScanner in = new JsonScanner(value);
    image.clear();
    in.expect(SEQ);
    long seq = in.number();
    in.expect(POS);
    long pos = in.number();
    in.expect(OP);
    Op op = Op.labelled(in.string());
    in.expect(COUNT);
    long count = in.number();
    in.expect(BEFORE);
    Slice before = row.read(in, Map.of(), image);
    in.expect(AFTER);
    Slice after = row.read(in, Map.of(), image);
    if (op == Op.ALTER) {
      return new OutputRow(
          seq, pos, op, count, before, after, 0, 0, null, AlterationJson.read(value));
    }
    long txid = in.take(TXID) ? in.number() : 0;
    long commitMicros = in.take(TS) ? in.number() : 0;
    Change.Origin origin = in.take(ORIGIN) ? Change.Origin.labelled(in.string()) : null;
    JsonScanner.require(in.take(MORE) || in.take(LAST) || in.take(EXACT));
    return new OutputRow(seq, pos, op, count, before, after, txid, commitMicros, origin);
  }
}

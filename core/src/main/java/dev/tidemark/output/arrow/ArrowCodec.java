package dev.tidemark.output.arrow;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.AlterationJson;
import dev.tidemark.output.Change;
import dev.tidemark.output.Codec;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.ImageBuilder;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.RecordSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The arrow format: one record for each segment or run of changes. See docs/formats.md. */
public final class ArrowCodec implements Codec {
  /** An alter is a batch of its own, with no column of the table and one for its members. */
  private static final List<Field> ALTER =
      Stream.concat(
              Field.ofRecord(List.of()).stream(),
              Stream.of(new Field("alter", Field.Type.UTF8, false, List.of())))
          .toList();

  private static final Slice ALTER_SCHEMA = Messages.schema(ALTER);

  private final Shape shape;
  private final List<Column> columns;
  private final List<Field> flattened;
  private final Slice schema;

  public ArrowCodec(Shape shape) {
    this(shape, shape.columns());
  }

  private ArrowCodec(Shape shape, List<Column> columns) {
    this.shape = shape;
    this.columns = columns;
    List<Field> fields = Field.ofRecord(columns);
    flattened = Field.flatten(fields);
    schema = Messages.schema(fields);
  }

  @Override
  public void changes(List<Change> run, RecordFlags ending, RecordSink sink) {
    Change first = run.getFirst();
    Alteration alteration = first.alteration();
    Vector[] vectors = vectors(alteration == null ? flattened : ALTER, run.size());
    Change.forEach(run, ending, new RowVectors(vectors)::add);
    if (alteration != null) {
      Slice members = Slice.utf8(AlterationJson.write(alteration, shape).toString());
      vectors[RowVectors.FIXED_COLUMNS].setText(
          0, members.array(), members.offset(), members.length());
    }
    sink.value().write(alteration == null ? schema : ALTER_SCHEMA);
    write(run.size(), vectors, first.seq(), run.getLast().seq(), first.pos(), sink);
  }

  @Override
  public void rows(CopiedRows copied, RecordFlags ending, RecordSink sink) {
    int entries = copied.rows().entries();
    Vector[] vectors = vectors(flattened, entries);
    copied.forEach(ending, new RowVectors(vectors)::add);
    sink.value().write(schema);
    write(entries, vectors, copied.firstSeq(), copied.firstSeq() + entries - 1, copied.pos(), sink);
  }

  private static Vector[] vectors(List<Field> flattened, int rows) {
    Vector[] vectors = new Vector[flattened.size()];
    Arrays.setAll(vectors, index -> new Vector(flattened.get(index).type(), rows));
    return vectors;
  }

  private static void write(
      int rows, Vector[] vectors, long firstSeq, long lastSeq, long pos, RecordSink sink) {
    Bodies.write(sink.value(), rows, vectors);
    Messages.writeEnd(sink.value());
    sink.header(RecordSink.LAST_SEQ, lastSeq);
    sink.finish(firstSeq, pos);
  }

  @Override
  public Consumer<Slice> decoder(Consumer<OutputRow> sink) {
    Map<Integer, ArrowCodec> byColumns = new HashMap<>(Map.of(columns.size(), this));
    return value -> guarded(() -> read(new ByteReader(value), byColumns)).forEach(sink);
  }

  /** Gives each row of a record as the json format has it. The record itself names its columns. */
  public static void toJson(Slice value, Consumer<String> lines) {
    guarded(() -> JsonRows.of(new ByteReader(value))).forEach(lines);
  }

  private static <T> T guarded(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (IndexOutOfBoundsException | ArithmeticException | NoSuchElementException e) {
      throw new DamagedDataException("an arrow record points outside itself", e);
    }
  }

  private List<OutputRow> read(ByteReader in, Map<Integer, ArrowCodec> byColumns) {
    Slice foundSchema = Messages.next(in);
    Messages.Layout layout = Messages.readBatch(Messages.next(in));
    if (Messages.next(new ByteReader(ALTER_SCHEMA)).equals(foundSchema)) {
      return List.of(readAlter(Vector.readAll(ALTER, layout, in)));
    }
    ArrowCodec writer =
        byColumns.computeIfAbsent(
            (layout.nullCounts().length - RowVectors.FIXED_COLUMNS) / 2,
            count ->
                new ArrowCodec(
                    shape, columns.subList(0, Objects.checkIndex(count, columns.size()))));
    if (!Messages.next(new ByteReader(writer.schema)).equals(foundSchema)) {
      throw new DamagedDataException("an arrow record does not have its table's shape");
    }
    RowVectors found = new RowVectors(Vector.readAll(writer.flattened, layout, in));
    ImageBuilder image = new ImageBuilder();
    ByteWriter scratch = new ByteWriter(32);
    List<OutputRow> rows = new ArrayList<>();
    for (int row = 0; row < layout.rows(); row++) {
      rows.add(found.get(row, image, scratch));
    }
    return rows;
  }

  private static OutputRow readAlter(Vector[] vectors) {
    OutputRow row = new RowVectors(vectors).get(0, new ImageBuilder(), new ByteWriter(32));
    Alteration alteration = AlterationJson.read(vectors[RowVectors.FIXED_COLUMNS].textAt(0));
    return new OutputRow(
        row.seq(), row.pos(), row.op(), row.count(), null, null, 0, 0, null, alteration);
  }
}

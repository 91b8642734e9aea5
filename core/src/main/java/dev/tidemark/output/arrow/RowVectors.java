package dev.tidemark.output.arrow;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.Cells;
import dev.tidemark.output.Change;
import dev.tidemark.output.ImageBuilder;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one batch, by what they mean. They stand in the order of {@link Field#flatten}.
 */
final class RowVectors {
  /** All but the cells of the two images. */
  static final int FIXED_COLUMNS = 11;

  private static final int SEQ = 0;
  private static final int POS = 1;
  private static final int OP = 2;
  private static final int COUNT = 3;
  private static final int BEFORE = 4;

  private final Vector[] vectors;
  private final int columns;
  private final int after;
  private final int txid;
  private final int ts;
  private final int origin;
  private final int last;
  private final int exact;
  private final Cells cells;
  private int rows;

  RowVectors(Vector[] vectors) {
    this.vectors = vectors;
    columns = (vectors.length - FIXED_COLUMNS) / 2;
    after = BEFORE + 1 + columns;
    txid = after + 1 + columns;
    ts = txid + 1;
    origin = ts + 1;
    last = origin + 1;
    exact = last + 1;
    cells = new Cells(columns);
  }

  void add(OutputRow outputRow, RecordFlags ending) {
    int row = rows++;
    vectors[SEQ].setLong(row, outputRow.seq());
    vectors[POS].setLong(row, outputRow.pos());
    setLabel(OP, row, outputRow.op().label());
    vectors[COUNT].setLong(row, outputRow.count());
    setImage(BEFORE, row, outputRow.before());
    setImage(after, row, outputRow.after());
    if (outputRow.txid() != 0) {
      vectors[txid].setLong(row, outputRow.txid());
      vectors[ts].setLong(row, outputRow.commitMicros());
    }
    Change.Origin why = outputRow.origin();
    if (why != null) {
      setLabel(origin, row, why.label());
    }
    vectors[last].setBool(row, ending != RecordFlags.MORE);
    vectors[exact].setBool(row, ending == RecordFlags.EXACT);
  }

  /** A null number reads as zero, which is what {@link OutputRow} wants. */
  OutputRow get(int row, ImageBuilder image, ByteWriter scratch) {
    return new OutputRow(
        vectors[SEQ].longAt(row),
        vectors[POS].longAt(row),
        Op.labelled(vectors[OP].textAt(row)),
        vectors[COUNT].longAt(row),
        getImage(BEFORE, row, image, scratch),
        getImage(after, row, image, scratch),
        vectors[txid].longAt(row),
        vectors[ts].longAt(row),
        vectors[origin].isPresent(row)
            ? Change.Origin.labelled(vectors[origin].textAt(row))
            : null);
  }

  private void setLabel(int vector, int row, Slice label) {
    vectors[vector].setText(row, label.array(), label.offset(), label.length());
  }

  private void setImage(int struct, int row, @Nullable Slice image) {
    if (image == null) {
      return;
    }
    vectors[struct].setPresent(row);
    cells.split(image);
    for (int column = 0; column < columns; column++) {
      if (!cells.isNull(column)) {
        vectors[struct + 1 + column].setCell(
            row, cells.array(), cells.start(column), cells.length(column));
      }
    }
  }

  private @Nullable Slice getImage(int struct, int row, ImageBuilder image, ByteWriter scratch) {
    if (!vectors[struct].isPresent(row)) {
      return null;
    }
    for (int column = 0; column < columns; column++) {
      image.add(vectors[struct + 1 + column].cellAt(row, scratch));
    }
    return image.finish();
  }
}

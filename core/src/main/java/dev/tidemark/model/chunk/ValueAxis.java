package dev.tidemark.model.chunk;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Finds where one table's rows and bounds lie on the value axis. */
public final class ValueAxis {
  private final List<Column> columns;
  private final List<Integer> chunkColumns;

  public ValueAxis(Shape shape, List<Integer> chunkColumns) {
    this.columns = chunkColumns.stream().map(shape.columns()::get).toList();
    this.chunkColumns = chunkColumns;
  }

  public Point of(Slice image) {
    List<Value> values = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Slice cell = Image.cell(image, chunkColumns.get(index));
      if (cell == null) {
        return Point.BOTTOM;
      }
      values.add(Value.of(columns.get(index), cell));
    }
    return values.isEmpty() ? Point.BOTTOM : Point.of(values);
  }

  public Point from(Range range) {
    return range.from().isEmpty() ? Point.BOTTOM : at(range.from());
  }

  public Point to(Range range) {
    return range.to().isEmpty() ? Point.TOP : at(range.to());
  }

  /** The place of a bound that is not open. */
  public Point at(List<String> bound) {
    List<Value> values = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      values.add(Value.of(columns.get(index), Slice.utf8(bound.get(index))));
    }
    return Point.of(values);
  }

  /** A test of whether an image lies in the range. */
  public Predicate<Slice> within(Range range) {
    if (range.equals(Range.ALL)) {
      return image -> true;
    }
    Point from = from(range);
    Point to = to(range);
    return image -> {
      Point point = of(image);
      return from.compareTo(point) <= 0 && point.compareTo(to) < 0;
    };
  }

  public boolean overlap(Range one, Range other) {
    return from(one).compareTo(to(other)) < 0 && from(other).compareTo(to(one)) < 0;
  }
}

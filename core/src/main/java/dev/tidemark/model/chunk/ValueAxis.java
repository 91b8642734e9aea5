package dev.tidemark.model.chunk;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds where one table's rows and bounds lie on the value axis. In a copy by page, that axis is
 * the pages' numbers, and each image must first be {@linkplain #locate given its page}.
 */
public final class ValueAxis {
  private final List<Column> columns;
  private final List<Integer> chunkColumns;

  private final boolean byPage;

  public ValueAxis(Capture capture) {
    this(capture.shape(), capture.chunkColumns(), capture.byPage());
  }

  public ValueAxis(Shape shape, List<Integer> chunkColumns) {
    this(shape, chunkColumns, false);
  }

  private ValueAxis(Shape shape, List<Integer> chunkColumns, boolean byPage) {
    this.byPage = byPage;
    this.columns = chunkColumns.stream().map(shape.columns()::get).toList();
    this.chunkColumns = chunkColumns;
  }

  /** The image, with whatever else this axis needs to place it. */
  public Slice locate(Slice image, Page page) {
    if (!byPage) {
      return image;
    }
    ByteBuffer located = ByteBuffer.allocate(image.length() + Long.BYTES);
    return Slice.of(
        located.put(image.array(), image.offset(), image.length()).putLong(page.number()).array());
  }

  /** Undoes {@link #locate}. */
  public Slice image(Slice located) {
    return byPage
        ? new Slice(located.array(), located.offset(), located.length() - Long.BYTES)
        : located;
  }

  /** The number that {@link #locate} has given an image of a table that goes by page. */
  public static long pageOf(Slice located) {
    return ByteBuffer.wrap(located.array()).getLong(located.end() - Long.BYTES);
  }

  public Point of(Slice image) {
    if (byPage) {
      return ofPage(pageOf(image));
    }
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
    if (byPage) {
      return ofPage(Page.at(bound).number());
    }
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

  private static Point ofPage(long number) {
    return Point.of(List.of(Value.of(number)));
  }
}

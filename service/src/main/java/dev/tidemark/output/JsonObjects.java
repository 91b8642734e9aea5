package dev.tidemark.output;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.table.Shape;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some of a row's columns as a JSON object. How each value is written is up to the format. */
final class JsonObjects {
  /** How one column's non-null values appear. */
  interface Value {
    void write(ByteWriter out, Cells cells, int column);

    /** Returns the source's text for the value. */
    @Nullable Slice read(JsonScanner in);
  }

  private final int[] columns;
  private final Slice[] names;
  private final Value[] values;

  /** {@code values} has one entry for each column of the shape. */
  JsonObjects(Shape shape, List<Integer> columns, List<? extends Value> values) {
    this.columns = columns.stream().mapToInt(Integer::intValue).toArray();
    this.values = columns.stream().map(values::get).toArray(Value[]::new);
    names = new Slice[columns.size()];
    for (int index = 0; index < names.length; index++) {
      String name = JsonText.quote(shape.columns().get(columns.get(index)).name());
      names[index] = Slice.utf8((index == 0 ? "" : ",") + name + ":");
    }
  }

  static JsonObjects ofAll(Shape shape, List<? extends Value> values) {
    return new JsonObjects(shape, IntStream.range(0, values.size()).boxed().toList(), values);
  }

  boolean isEmpty() {
    return columns.length == 0;
  }

  void write(ByteWriter out, Cells cells) {
    out.writeByte('{');
    for (int index = 0; index < columns.length; index++) {
      out.write(names[index]);
      if (cells.isNull(columns[index])) {
        out.write(JsonText.NULL);
      } else {
        values[index].write(out, cells, columns[index]);
      }
    }
    out.writeByte('}');
  }

  /** Writes the image, or null. Leaves it in {@code cells}. */
  void write(ByteWriter out, @Nullable Slice image, Cells cells) {
    if (image == null) {
      out.write(JsonText.NULL);
    } else {
      cells.split(image);
      write(out, cells);
    }
  }

  /** Reads an object that may lack the last columns, or null. */
  @Nullable Slice read(JsonScanner in, ImageBuilder image) {
    if (in.take(JsonText.NULL)) {
      return null;
    }
    in.expect('{');
    for (int index = 0; !in.take('}'); index++) {
      JsonScanner.require(index < names.length);
      in.expect(names[index]);
      image.add(in.take(JsonText.NULL) ? null : values[index].read(in));
    }
    return image.finish();
  }
}

package dev.tidemark.output.json;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Cells;
import dev.tidemark.output.ImageBuilder;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some of a row's columns as a JSON object. How each value is written is up to the format. */
public final class JsonObjects {
  private final int[] columns;

  /** What precedes each value, end to end, as a node may hold thousands of wide tables' names. */
  private final byte[] names;

  private final int[] nameStarts;
  private final JsonValue[] values;

  /** {@code values} has one entry for each column of the shape. */
  public JsonObjects(Shape shape, List<Integer> columns, List<? extends JsonValue> values) {
    this.columns = columns.stream().mapToInt(Integer::intValue).toArray();
    this.values = columns.stream().map(values::get).toArray(JsonValue[]::new);
    ByteWriter text = new ByteWriter(256);
    nameStarts = new int[columns.size() + 1];
    for (int index = 0; index < columns.size(); index++) {
      String name = JsonText.quote(shape.columns().get(columns.get(index)).name());
      text.write(Slice.utf8((index == 0 ? "" : ",") + name + ":"));
      nameStarts[index + 1] = text.length();
    }
    names = text.toArray();
  }

  public static JsonObjects ofAll(Shape shape, List<? extends JsonValue> values) {
    return new JsonObjects(shape, IntStream.range(0, values.size()).boxed().toList(), values);
  }

  public boolean isEmpty() {
    return columns.length == 0;
  }

  /** Returns whether every value can be read back. */
  public boolean write(ByteWriter out, Cells cells) {
    boolean exact = true;
    out.writeByte('{');
    for (int index = 0; index < columns.length; index++) {
      int column = columns[index];
      out.write(names, nameStarts[index], nameStarts[index + 1] - nameStarts[index]);
      if (cells.isNull(column)) {
        out.write(JsonText.NULL);
      } else {
        int start = cells.start(column);
        exact &= values[index].write(out, cells.array(), start, start + cells.length(column));
      }
    }
    out.writeByte('}');
    return exact;
  }

  /** Writes the image, which it leaves in {@code cells}, or null. */
  public boolean write(ByteWriter out, @Nullable Slice image, Cells cells) {
    if (image == null) {
      out.write(JsonText.NULL);
      return true;
    }
    cells.split(image);
    return write(out, cells);
  }

  /**
   * Reads an object that may lack the last columns, or null.
   *
   * @param known by column, the text to use in place of what is written
   */
  public @Nullable Slice read(JsonScanner in, Map<Integer, Slice> known, ImageBuilder image) {
    if (in.take(JsonText.NULL)) {
      return null;
    }
    in.expect('{');
    for (int index = 0; !in.take('}'); index++) {
      JsonScanner.require(index < columns.length);
      in.expect(new Slice(names, nameStarts[index], nameStarts[index + 1] - nameStarts[index]));
      Slice text = known.isEmpty() ? null : known.get(columns[index]);
      if (text != null) {
        in.any();
      } else if (!in.take(JsonText.NULL)) {
        text = values[index].read(in);
      }
      image.add(text);
    }
    return image.finish();
  }
}

package dev.tidemark.model.row;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes an image with other columns. It has one source for each of those. */
public record Conversion(List<Source> sources) implements UnaryOperator<Slice> {

  /** The cell at this place of the former image, or {@code value} if the place is negative. */
  public record Source(int place, @Nullable Slice value, @Nullable String formerType) {
    private static final Source NULL = new Source(-1, null);

    public Source(int place, @Nullable Slice value) {
      this(place, value, null);
    }

    /** Unless it has one already, the cell becomes a {@link FormerValue} of this type. */
    public Source writtenAs(@Nullable String type) {
      return formerType == null ? new Source(place, value, type) : this;
    }
  }

  @Override
  public Slice apply(Slice image) {
    List<@Nullable Slice> cells = Image.cells(image);
    ByteWriter out = new ByteWriter(image.length() + sources.size());
    int kept = 0;
    for (Source source : sources) {
      Slice cell =
          source.place < 0 || source.place >= cells.size() ? source.value : cells.get(source.place);
      if (cell != null && source.formerType != null && FormerValue.in(cell) == null) {
        cell = new FormerValue(source.formerType, cell).cell();
      }
      out.writeSized(cell);
      kept = cell == null ? kept : out.length();
    }
    return new Slice(out.array(), 0, kept);
  }

  /** Does in one step what {@code first} and then this one do. */
  public Conversion after(Conversion first) {
    return new Conversion(sources.stream().map(first::resolve).toList());
  }

  private Source resolve(Source later) {
    if (later.place < 0) {
      return later;
    }
    return later.place < sources.size()
        ? sources.get(later.place).writtenAs(later.formerType)
        : Source.NULL;
  }
}

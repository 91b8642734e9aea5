package dev.tidemark.source.gate;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a source must do with a row or a definition in its log.
 *
 * @param denied the names of the columns to leave out
 * @param refusal if not null, it must deliver this in its place
 * @param reshapes whether a column that the table had before has just been denied or let in
 */
public record Passage(Set<String> denied, @Nullable String refusal, boolean reshapes) {
  public static final Passage WHOLE = new Passage(Set.of(), null, false);

  static Passage refused(String reason) {
    return new Passage(Set.of(), reason, false);
  }

  /** For a source that has the whole image, of columns with these names. */
  public Slice cut(Slice image, List<String> names) {
    if (denied.isEmpty()) {
      return image;
    }
    ByteReader in = new ByteReader(image);
    ByteWriter out = new ByteWriter(image.length());
    int length = 0;
    for (int place = 0; in.hasMore(); place++) {
      Slice cell = in.readSized();
      if (!denied.contains(names.get(place))) {
        out.writeSized(cell);
        length = cell == null ? length : out.length();
      }
    }
    return new Slice(out.array(), 0, length);
  }
}

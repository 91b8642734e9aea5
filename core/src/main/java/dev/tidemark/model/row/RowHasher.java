package dev.tidemark.model.row;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places a row on the hash axis, which orders a chunk's rows, and in a lane. Hashes lie in {@code
 * [0, LIMIT)}. Both functions are part of the stored format.
 */
public final class RowHasher {
  public static final int BITS = 62;
  public static final long LIMIT = 1L << BITS;

  private static final Hasher64 XXH3 = Hashing.xxh3_64();

  private final Cells axis;

  /** Null if a row's hash on the axis also picks its lane. */
  private final @Nullable Cells lane;

  /** What is hashed of a row. Columns are named by their places in its image. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "of")
  public sealed interface Cells {
    long hash(Slice image);

    /** 1, 1.0 and 1.00 hash alike whatever their type, except in the {@code verbatim} columns. */
    static Cells ofKey(List<Integer> places, Set<Integer> verbatim) {
      return ofKey(places, verbatim, List.of());
    }

    /** Unless {@code spellings} is empty, each cell is hashed as it would be written in its own. */
    static Cells ofKey(List<Integer> places, Set<Integer> verbatim, List<Spelling> spellings) {
      return new Key(places, places.stream().map(verbatim::contains).toList(), spellings);
    }

    /** As the image of a table that has only these of the {@code columns}. */
    static Cells ofImage(List<Integer> places, int columns) {
      return places.equals(IntStream.range(0, columns).boxed().toList())
          ? new Whole()
          : new Part(places);
    }
  }

  /** See {@link Cells#ofKey}. */
  public record Key(
      List<Integer> places,
      List<Boolean> verbatim,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Spelling> spellings)
      implements Cells {
    @Override
    public long hash(Slice image) {
      long hash = 0;
      for (int index = 0; index < places.size(); index++) {
        Slice cell = Image.cell(image, places.get(index));
        hash *= 0x9E3779B97F4A7C15L;
        if (cell != null) {
          cell = spellings.isEmpty() ? cell : spellings.get(index).write(cell);
          hash += hashOf(verbatim.get(index) ? cell : withoutTrailingZeros(cell));
        }
      }
      return hash;
    }
  }

  private record Whole() implements Cells {
    @Override
    public long hash(Slice image) {
      return hashOf(image);
    }
  }

  private record Part(List<Integer> places) implements Cells {
    @Override
    public long hash(Slice image) {
      List<@Nullable Slice> cells = Image.cells(image);
      ByteWriter part = new ByteWriter(image.length() + places.size());
      int kept = 0;
      for (int place : places) {
        Slice cell = place < cells.size() ? cells.get(place) : null;
        part.writeSized(cell);
        kept = cell == null ? kept : part.length();
      }
      return hashOf(new Slice(part.array(), 0, kept));
    }
  }

  public RowHasher(Cells axis, Cells lane) {
    this.axis = axis;
    this.lane = lane.equals(axis) ? null : lane;
  }

  /** By the very bytes of these columns, or of the whole image if there are none. */
  public RowHasher(List<Integer> key) {
    axis = key.isEmpty() ? new Whole() : Cells.ofKey(key, Set.copyOf(key));
    lane = null;
  }

  public long hash(Slice image) {
    return axis.hash(image) >>> (Long.SIZE - BITS);
  }

  public int lane(Slice image, int lanes) {
    return lanes == 1 ? 0 : lane(image, hash(image), lanes);
  }

  /**
   * Uses the low bits, so that every bucket of the axis feeds all lanes evenly.
   *
   * @param hash the row's {@link #hash}
   */
  public int lane(Slice image, long hash, int lanes) {
    if (lanes == 1) {
      return 0;
    }
    return (int) ((lane == null ? hash : lane.hash(image) >>> (Long.SIZE - BITS)) % lanes);
  }

  /** Whether both give the same lane to each row that has no more than this many columns. */
  public boolean hasLanesOf(RowHasher other, int columns) {
    return laneCells(columns).equals(other.laneCells(columns));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowHasher that
        && axis.equals(that.axis)
        && Objects.equals(lane, that.lane);
  }

  @Override
  public int hashCode() {
    return Objects.hash(axis, lane);
  }

  public Cells laneCells() {
    return lane == null ? axis : lane;
  }

  private Cells laneCells(int columns) {
    Cells cells = laneCells();
    return cells instanceof Part(List<Integer> places)
        ? Cells.ofImage(places.stream().filter(place -> place < columns).toList(), columns)
        : cells;
  }

  /** Text that is not digits around a point stays as it is. */
  private static Slice withoutTrailingZeros(Slice text) {
    byte[] bytes = text.array();
    if (text.length() == 0 || bytes[text.end() - 1] != '0') {
      return text;
    }
    int point = -1;
    for (int at = text.offset(); at < text.end(); at++) {
      if (bytes[at] == '.' && point < 0) {
        point = at;
      } else if ((bytes[at] < '0' || bytes[at] > '9') && (bytes[at] != '-' || at > text.offset())) {
        return text;
      }
    }
    int end = text.end();
    while (point >= 0 && end > point && (end == point + 1 || bytes[end - 1] == '0')) {
      end--;
    }
    return new Slice(bytes, text.offset(), end - text.offset());
  }

  private static long hashOf(Slice bytes) {
    return XXH3.hashBytesToLong(bytes.array(), bytes.offset(), bytes.length());
  }
}

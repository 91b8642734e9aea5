package dev.tidemark.model.row;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * A short run of counted rows: the unit in which copied rows travel. It carries its own totals, so
 * a merger passes on a segment that no change touches without reading it. Its bytes never change,
 * so any thread may hold it.
 *
 * <pre>
 * rows = (signed varint count | varint length | image)*
 * </pre>
 *
 * @param entries the number of distinct rows; never zero
 * @param copies the sum of the counts' absolute values
 * @param lastHash the hash of the last row, or {@link #UNORDERED}
 */
public record Segment(Slice rows, int entries, long copies, Digest digest, long lastHash) {
  /** A segment ends with the row that takes it to this size. Part of the stored format. */
  public static final int TARGET_BYTES = 256 << 10;

  /** The rows of its chunk come as they were read, and not in {@link RowCursor} order. */
  public static final long UNORDERED = -1;

  public boolean hasNegativeCounts() {
    return copies != digest.rows();
  }

  public void forEach(ObjLongConsumer<Slice> imageAndCount) {
    forEach(rows, imageAndCount);
  }

  public static void forEach(Slice rows, ObjLongConsumer<Slice> imageAndCount) {
    ByteReader in = new ByteReader(rows);
    while (in.hasMore()) {
      long count = in.readSignedVarLong();
      imageAndCount.accept(in.read(in.readVarLong()), count);
    }
  }

  public static void writeRow(ByteWriter rows, Slice image, long count) {
    rows.writeSignedVarLong(count);
    rows.writeVarLong(image.length());
    rows.write(image);
  }

  /** Packs rows, given in order, into segments. */
  public static final class Builder {
    private final Consumer<Segment> sink;
    private ByteWriter rows = new ByteWriter(1024);
    private int entries;
    private long copies;
    private Digest digest = Digest.EMPTY;
    private long lastHash;

    public Builder(Consumer<Segment> sink) {
      this.sink = sink;
    }

    public void add(long hash, Slice image, long count) {
      writeRow(rows, image, count);
      entries++;
      copies += Math.abs(count);
      digest = digest.plus(image, count);
      lastHash = hash;
      if (rows.length() >= TARGET_BYTES) {
        flush();
      }
    }

    /** Ends the current segment, if it has rows. */
    public void flush() {
      if (entries > 0) {
        boolean large = rows.length() > 4 * TARGET_BYTES;
        Slice bytes = large ? rows.slice() : Slice.of(rows.toArray());
        rows = large ? new ByteWriter(1024) : rows;
        sink.accept(new Segment(bytes, entries, copies, digest, lastHash));
        rows.setLength(0);
        entries = 0;
        copies = 0;
        digest = Digest.EMPTY;
      }
    }
  }
}

package dev.tidemark.follow.journal;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Page;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.source.Description;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link BatchBuilder} wrote. The batch keeps the given bytes, but of its entries only a
 * large image does.
 */
public final class BatchParser {
  private static final Entry COMMIT = new Entry.Commit();

  private BatchParser() {}

  /** Empty for a damaged batch. Only its merger deals with one, so that it stops no other shard. */
  public static Optional<Batch> parseIfIntact(Slice bytes) {
    try {
      return Optional.of(parse(bytes));
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }

  public static Batch parse(Slice bytes) {
    ByteReader in = new ByteReader(Envelope.open("a journal batch", BatchBuilder.VERSION, bytes));
    int version = Envelope.version(bytes);
    boolean hasTimeline = version > 1;
    Batch.Lineage lineage =
        new Batch.Lineage(
            (int) in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            in.readVarLong(),
            hasTimeline ? (int) in.readVarLong() : 0,
            hasTimeline ? in.readVarLong() : 0,
            version > 3 ? in.readVarLong() : 0,
            version > 3 ? in.readVarLong() : 0);
    long floor = in.readVarLong();
    Cursor from = new Cursor(in.readVarLong(), in.readVarLong());
    Cursor to = new Cursor(in.readVarLong(), in.readVarLong());
    long stamp = in.readVarLong();
    LastTransaction previous =
        version > 2 ? new LastTransaction(in.readVarLong(), in.readVarLong()) : null;
    List<Entry> outline = new ArrayList<>();
    IntStream.Builder places = IntStream.builder();
    while (in.hasMore()) {
      int start = in.position();
      Entry entry = entry(in);
      if (Batch.isOutline(entry)) {
        places.add(~outline.size());
        outline.add(entry);
      } else {
        places.add(start);
      }
    }
    List<Entry> entries = new Entries(bytes, places.build().toArray(), outline);
    return new Batch(lineage, floor, from, to, stamp, previous, entries, outline);
  }

  /**
   * Parses a row again each time that it is asked for. Objects for all of a batch's short rows
   * would take several times its size, in every shard at once.
   */
  private static final class Entries extends AbstractList<Entry> {
    private final Slice bytes;

    /** Each entry's index in the array of the bytes, or the complement of that in the outline. */
    private final int[] places;

    private final List<Entry> outline;

    Entries(Slice bytes, int[] places, List<Entry> outline) {
      this.bytes = bytes;
      this.places = places;
      this.outline = outline;
    }

    @Override
    public Entry get(int index) {
      int place = places[index];
      if (place < 0) {
        return outline.get(~place);
      }
      Entry entry = entry(new ByteReader(new Slice(bytes.array(), place, bytes.end() - place)));
      return entry instanceof Entry.Row row
          ? new Entry.Row(
              row.number(),
              row.relation(),
              row.layout(),
              copy(row.before()),
              copy(row.after()),
              row.pages())
          : entry;
    }

    @Override
    public int size() {
      return places.length;
    }
  }

  private static Entry entry(ByteReader in) {
    return switch (in.readByte()) {
      case BatchBuilder.BEGIN ->
          new Entry.Begin(in.readVarLong(), in.readVarLong(), in.readVarLong());
      case BatchBuilder.ROW -> row(in, Pages.UNKNOWN);
      case BatchBuilder.PAGED_ROW -> pagedRow(in);
      case BatchBuilder.SELECTED_ROW -> selectedRow(in);
      case BatchBuilder.TRUNCATE -> new Entry.Truncate(in.readVarLong(), in.readVarLong());
      case BatchBuilder.ALTERED -> altered(in, List.of());
      case BatchBuilder.REDIRECT -> redirect(in);
      case BatchBuilder.MARK -> new Entry.Marked(in.readVarLong(), Mark.decode(sized(in)));
      case BatchBuilder.COMMIT -> COMMIT;
      default -> throw new DamagedDataException("a journal batch has an unknown entry");
    };
  }

  private static Entry pagedRow(ByteReader in) {
    Slice bytes = in.read(2 * Long.BYTES);
    ByteBuffer packed = ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
    Pages pages = new Pages(Page.unpack(packed.getLong()), Page.unpack(packed.getLong()));
    if (in.readByte() != BatchBuilder.ROW) {
      throw new DamagedDataException("a journal batch has pages that no row follows");
    }
    return row(in, pages);
  }

  private static Entry row(ByteReader in, Pages pages) {
    return new Entry.Row(
        in.readVarLong(), in.readVarLong(), in.readInt(), in.readSized(), in.readSized(), pages);
  }

  /**
   * A row may wait for Kafka or for its commit, and counts only as its own bytes meanwhile. A view
   * would keep its whole batch alive. There is no room to copy a large one, and whoever takes that
   * holds the {@link LargeRowLock} until it is sent or on disk.
   */
  private static @Nullable Slice copy(@Nullable Slice image) {
    return image == null || LargeRowLock.isLarge(image.length())
        ? image
        : Slice.of(image.toArray());
  }

  private static Entry selectedRow(ByteReader in) {
    Entry row = row(in, Pages.UNKNOWN);
    for (long left = in.readVarLong(); left > 0; left--) {
      var _ = in.readSized();
      var _ = in.read(2 * Integer.BYTES + 1);
    }
    return row;
  }

  private static Entry redirect(ByteReader in) {
    Redirect[] redirects =
        Envelope.openJson(
            "a redirect", BatchBuilder.DESCRIPTION_VERSION, sized(in), Redirect[].class);
    if (in.readByte() != BatchBuilder.ALTERED) {
      throw new DamagedDataException("a journal batch has a redirect that no alteration follows");
    }
    return altered(in, List.of(redirects));
  }

  private static Entry altered(ByteReader in, List<Redirect> redirects) {
    long number = in.readVarLong();
    long relation = in.readVarLong();
    boolean imagesChanged = in.readByte() != 0;
    Description now =
        Envelope.openJson(
            "a description", BatchBuilder.DESCRIPTION_VERSION, sized(in), Description.class);
    return new Entry.Altered(number, relation, now, imagesChanged, redirects);
  }

  private static Slice sized(ByteReader in) {
    return in.read(in.readVarLong() - 1);
  }
}

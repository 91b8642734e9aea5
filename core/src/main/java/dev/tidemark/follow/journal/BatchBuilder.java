package dev.tidemark.follow.journal;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.source.Description;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's chain of {@link Batch}es, each inside an {@link Envelope}. Numbers are varints
 * unless a width is given.
 *
 * <pre>
 * batch    = lineage | floor | from.pos | from.entries | to.pos | to.entries | stamp
 *            | previous.pos | previous.stamp | entry*
 * lineage  = epoch | boot | compared pos | head pos | head stamp | timeline | fork pos
 *            | opened pos | journaled pos
 * begin    = 1 | pos | txid | commit time
 * row      = 2 | number | relation | layout: 4 | sized before | sized after
 * truncate = 3 | number | relation
 * altered  = 4 | number | relation | images changed | sized description
 * mark     = 5 | number | sized mark
 * commit   = 6
 * selected = 7 | number | relation | layout: 4 | sized before | sized after | count | field*
 * paged    = 8 | old page: 8 | new page: 8 | row
 * redirect = 9 | sized redirects | altered
 * field    = sized name | type id: 4 | modifier: 4 | standing: 1
 * </pre>
 *
 * <p>A selected row with no fields has those of its relation's last one in the same batch.
 *
 * <p>Version 3 had no selected rows, and no opened and no journaled position. Version 2 also had no
 * previous transaction, and version 1 no timeline and no fork position.
 */
public final class BatchBuilder {
  static final int VERSION = 4;
  static final int DESCRIPTION_VERSION = 1;
  static final int BEGIN = 1;
  static final int ROW = 2;
  static final int TRUNCATE = 3;
  static final int ALTERED = 4;
  static final int MARK = 5;
  static final int COMMIT = 6;
  static final int SELECTED_ROW = 7;
  static final int PAGED_ROW = 8;
  static final int REDIRECT = 9;

  private static final int KEPT_BUFFER_BYTES = 256 << 10;

  /** Room for the pages of the change at this address, at this offset of the entries. */
  private record Blank(long address, int offset) {}

  private final List<Blank> blanks = new ArrayList<>();
  private ByteWriter entries = new ByteWriter(1024);
  private @Nullable LastTransaction previous;
  private Entry.@Nullable Begin latest;

  public int bytes() {
    return entries.length();
  }

  public void begin(long pos, long txid, long commitMicros) {
    latest = new Entry.Begin(pos, txid, commitMicros);
    entries.writeByte(BEGIN);
    entries.writeVarLong(pos);
    entries.writeVarLong(txid);
    entries.writeVarLong(commitMicros);
  }

  public void row(
      long number, long relation, int layout, @Nullable Slice before, @Nullable Slice after) {
    start(ROW, number);
    entries.writeVarLong(relation);
    entries.writeInt(layout);
    entries.writeSized(before);
    entries.writeSized(after);
  }

  /** Gives the next row room for its pages. They must be {@linkplain #fillPages filled in}. */
  public void leaveRoomForPages(long address) {
    entries.writeByte(PAGED_ROW);
    blanks.add(new Blank(address, entries.length()));
    entries.writeLong(0);
    entries.writeLong(0);
  }

  /** The addresses of the changes whose pages have yet to be filled in. */
  public Stream<Long> lackingPages() {
    return blanks.stream().map(Blank::address);
  }

  public boolean lacksPages() {
    return !blanks.isEmpty();
  }

  /** Takes one item for each of {@link #lackingPages}. */
  public void fillPages(Iterator<Pages> found) {
    for (Blank blank : blanks) {
      Pages pages = found.next();
      ByteBuffer.wrap(entries.array(), blank.offset(), 2 * Long.BYTES)
          .putLong(pages.before().pack())
          .putLong(pages.after().pack());
    }
    blanks.clear();
  }

  public void truncate(long number, long relation) {
    start(TRUNCATE, number);
    entries.writeVarLong(relation);
  }

  /** For the alteration that is added next. */
  public void redirect(List<Redirect> redirects) {
    if (!redirects.isEmpty()) {
      entries.writeByte(REDIRECT);
      entries.writeSized(Slice.of(Envelope.sealJson(DESCRIPTION_VERSION, redirects)));
    }
  }

  public void altered(long number, long relation, Description now, boolean imagesChanged) {
    start(ALTERED, number);
    entries.writeVarLong(relation);
    entries.writeByte(imagesChanged ? 1 : 0);
    entries.writeSized(Slice.of(Envelope.sealJson(DESCRIPTION_VERSION, now)));
  }

  public void mark(long number, Slice mark) {
    start(MARK, number);
    entries.writeSized(mark);
  }

  public void commit() {
    entries.writeByte(COMMIT);
  }

  /** Returns the batch and starts an empty one. */
  public byte[] finish(Batch.Lineage lineage, long floor, Cursor from, Cursor to, long stamp) {
    ByteWriter header = new ByteWriter(128);
    LongStream.of(
            lineage.epoch(),
            lineage.boot(),
            lineage.comparedPos(),
            lineage.headPos(),
            lineage.headStamp(),
            lineage.timeline(),
            lineage.forkPos(),
            lineage.openedPos(),
            lineage.journaledPos())
        .forEach(header::writeVarLong);
    LongStream.of(floor, from.pos(), from.entries(), to.pos(), to.entries(), stamp)
        .forEach(header::writeVarLong);
    LastTransaction before = previous == null ? LastTransaction.notAfter(from) : previous;
    LongStream.of(before.pos(), before.stamp()).forEach(header::writeVarLong);
    previous = latest == null ? before : LastTransaction.of(latest);
    byte[] batch = Envelope.seal(VERSION, header.slice(), entries.slice());
    if (entries.array().length > KEPT_BUFFER_BYTES) {
      entries = new ByteWriter(1024);
    }
    entries.setLength(0);

    return batch;
  }

  private void start(int tag, long number) {
    entries.writeByte(tag);
    entries.writeVarLong(number);
  }
}

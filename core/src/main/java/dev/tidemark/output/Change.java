package dev.tidemark.output;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Alteration;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a row changed, or the table was emptied or altered, which has neither image. The
 * images' bytes never change, so any thread may hold them.
 *
 * @param txid zero if no source transaction is behind the record. Only the debezium format then
 *     writes {@code commitMicros}, which is that of a mark.
 * @param origin null for a business event
 * @param afterSeq only for an early change: the last record of the lane's own topic before it
 * @param otherHalf only for half of a debezium table's update: the image that is in another lane
 * @param number its place among the table's records at this position; zero in a table of one lane
 */
public record Change(
    long seq,
    long pos,
    @Nullable Slice before,
    @Nullable Slice after,
    long txid,
    long commitMicros,
    @Nullable Origin origin,
    @Nullable Long afterSeq,
    @Nullable Slice otherHalf,
    long number,
    @Nullable Alteration alteration) {

  public Change(
      long seq,
      long pos,
      @Nullable Slice before,
      @Nullable Slice after,
      long txid,
      long commitMicros,
      @Nullable Origin origin) {
    this(seq, pos, before, after, txid, commitMicros, origin, null, null, 0, null);
  }

  /** The record that alters every row of a lane. */
  public static Change altering(long seq, long pos, Alteration alteration) {
    return new Change(seq, pos, null, null, 0, 0, null, null, null, 0, alteration);
  }

  /** Why a record exists that is no business event of its topic. */
  @SuppressWarnings("ImmutableEnumChecker")
  public enum Origin {
    BOUNDARY,
    REPAIR,
    /** Takes back the rows of a table that was dropped or detached while it was live. */
    DROPPED,
    /** As {@link #DROPPED}, where the rows may be partial or out of date. */
    INCOMPLETE,
    /** Takes back the rows of a table that is copied again, here or elsewhere. */
    RECOPY,
    /** Only in records of 0.7.0, where it marks a pair that adds a row and takes it away. */
    PASSING,
    /**
     * An event in the debezium topic of a root that its table has left, and is about to move from.
     */
    DETACHED;

    private static final Origin[] ALL = values();

    private final Slice label = Slice.utf8(name().toLowerCase(Locale.ROOT));

    /** The name that consumers see. */
    public Slice label() {
      return label;
    }

    /** For records that take rows back: of a table that has gone, or else is copied again. */
    public static Origin ofRemoval(boolean gone, boolean whole) {
      return !gone ? RECOPY : whole ? DROPPED : INCOMPLETE;
    }

    public static Origin labelled(Slice label) {
      for (Origin origin : ALL) {
        if (origin.label.equals(label)) {
          return origin;
        }
      }
      throw new DamagedDataException("a record has an unknown origin");
    }
  }

  /** The length of its images together. */
  public long imageBytes() {
    return (long) (before == null ? 0 : before.length())
        + (after == null ? 0 : after.length())
        + (otherHalf == null ? 0 : otherHalf.length());
  }

  public Change following(long tableSeq) {
    return new Change(
        seq,
        pos,
        before,
        after,
        txid,
        commitMicros,
        origin,
        tableSeq,
        otherHalf,
        number,
        alteration);
  }

  public Change withOtherHalf(@Nullable Slice image) {
    return new Change(
        seq, pos, before, after, txid, commitMicros, origin, afterSeq, image, number, alteration);
  }

  public Change numbered(long place) {
    return new Change(
        seq,
        pos,
        before,
        after,
        txid,
        commitMicros,
        origin,
        afterSeq,
        otherHalf,
        place,
        alteration);
  }

  /** Walks changes as rows of output. {@code ending} is the last one's. */
  public static void forEach(
      List<Change> run, RecordFlags ending, BiConsumer<OutputRow, RecordFlags> sink) {
    for (int index = 0; index < run.size(); index++) {
      Change change = run.get(index);
      sink.accept(
          new OutputRow(
              change.seq(),
              change.pos(),
              Op.of(change),
              change.alteration() == null ? 1 : 0,
              change.before(),
              change.after(),
              change.txid(),
              change.commitMicros(),
              change.origin(),
              change.alteration()),
          index == run.size() - 1 ? ending : RecordFlags.MORE);
    }
  }
}

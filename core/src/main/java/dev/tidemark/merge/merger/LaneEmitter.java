package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.blob.LargeRow;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.FormerValue;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import org.jspecify.annotations.Nullable;

/**
 * What one lane has emitted. It numbers records, keeps their digest, and holds back the latest
 * until it is known whether that is the last at its position.
 */
final class LaneEmitter {
  /** Consumers tell this jump from a loss by its size, which docs/formats.md gives. */
  private static final long STRAY_SEQS = 400_000;

  /**
   * @param largeRows whether any row since the first seq has had a blob, or come close to needing
   *     one
   */
  record Saved(
      long seq,
      long earlySeq,
      long firstSeq,
      Digest digest,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean largeRows) {
    static final Saved NEW = new Saved(0, 0, 1, Digest.EMPTY);

    Saved(long seq, long earlySeq, long firstSeq, Digest digest) {
      this(seq, earlySeq, firstSeq, digest, false);
    }
  }

  private final ShardContext shard;
  private final HeldRecord held;
  private long seq;
  private long earlySeq;
  private long firstSeq;
  private Digest digest;
  private boolean largeRows;

  LaneEmitter(ShardContext shard, Saved saved) {
    this.shard = shard;
    held = new HeldRecord((lane, change, ending) -> shard.output.change(lane, change, ending));
    restore(saved);
  }

  Saved save() {
    return new Saved(seq, earlySeq, firstSeq, digest, largeRows);
  }

  /** Goes on from these, as a forgotten table's namesake does. */
  void restore(Saved saved) {
    seq = saved.seq();
    earlySeq = saved.earlySeq();
    firstSeq = saved.firstSeq();
    digest = saved.digest();
    largeRows = saved.largeRows();
  }

  void change(
      Lane lane,
      @Nullable Slice before,
      @Nullable Slice after,
      Change.@Nullable Origin origin,
      @Nullable Slice otherHalf) {
    digest = before == null ? digest : digest.plus(before, -1);
    digest = after == null ? digest : digest.plus(after, 1);
    largeRows = largeRows || (after != null && LargeRow.isNearlyOne(after));
    Change change = inTransaction(take(1), before, after, origin);
    hold(lane, otherHalf == null ? change : change.withOtherHalf(otherHalf));
  }

  /** A repair's replacement of one row by another, which no source transaction made. */
  void correct(Lane lane, Slice before, Slice after) {
    digest = digest.plus(FormerValue.unmarked(before), -1).plus(after, 1);
    largeRows = largeRows || LargeRow.isNearlyOne(after);
    Change change =
        new Change(take(1), shard.pos(), before, after, 0, micros(), Change.Origin.REPAIR);
    hold(lane, change);
  }

  void early(Lane lane, @Nullable Slice before, @Nullable Slice after) {
    Change change = earlyChange(before, after, null);
    shard.output.early(shard.stamp(lane), numbered(lane, change.following(seq)));
  }

  /** A change of the present transaction with the next early seq. */
  Change earlyChange(
      @Nullable Slice before, @Nullable Slice after, Change.@Nullable Origin origin) {
    return inTransaction(takeEarly(), before, after, origin);
  }

  long takeEarly() {
    shard.emitted++;
    return ++earlySeq;
  }

  void rows(Lane lane, Segment rows, Change.@Nullable Origin origin) {
    if (digest.alterations() > 0 && rows.hasNegativeCounts()) {
      rows.forEach((image, count) -> digest = digest.plus(FormerValue.unmarked(image), count));
    } else {
      digest = digest.plus(rows.digest());
    }
    rows.forEach((image, _) -> largeRows = largeRows || LargeRow.isNearlyOne(image));
    boolean counts = lane.capture().settings().format().hasCounts();
    long first = take(counts ? rows.entries() : rows.copies());
    CopiedRows copied =
        new CopiedRows(first, shard.pos(), micros(), rows, origin, shard.number(lane, false));
    Lane present = shard.stamp(lane);
    held.hold(ending -> shard.output.rows(present, copied, ending));
  }

  /** {@code why} is null for the source's own truncate. */
  void truncate(Lane lane, Change.@Nullable Origin why) {
    Change change =
        why == null
            ? inTransaction(take(1), null, null, null)
            : new Change(take(1), shard.pos(), null, null, 0, micros(), why);
    hold(lane, change);
  }

  /**
   * {@code lane} has the new shape. An alteration counts only if there are records for it to alter.
   */
  void alter(Lane lane, Alteration alteration) {
    digest = seq < firstSeq ? digest : digest.altered();
    schema(lane.altered(alteration), null);
    if (lane.capture().settings().format().hasAlter()) {
      hold(lane, Change.altering(take(1), shard.pos(), alteration));
    }
  }

  /** Its records since the first seq have only deleted rows that it never counted. */
  void countNoRows() {
    digest = Digest.EMPTY;
  }

  void countAfresh() {
    largeRows = false;
    digest = Digest.EMPTY;
    firstSeq = seq + 1;
  }

  /**
   * A consumer must be able to find the schema of any record that it gets.
   *
   * @param early the shape of early records, if it is another than that of the table's topic
   */
  void schema(Lane lane, @Nullable Shape early) {
    schema(lane, early, 0);
  }

  /** For records that will follow a jump to this base. */
  void schema(Lane lane, @Nullable Shape early, long base) {
    shard.output.schema(
        shard.stamp(lane).describingEarly(earlySeq + 1, early),
        Math.max(seq, base) + 1,
        shard.pos());
  }

  void raiseSeq(long base) {
    seq = Math.max(seq, base);
  }

  void raiseEarlySeq(long base) {
    earlySeq = Math.max(earlySeq, base);
  }

  /** Stray records may bear the next few seqs, and no consumer must skip the next truncate. */
  void skipStrays() {
    seq += STRAY_SEQS;
  }

  void skipEarlyStrays() {
    earlySeq += STRAY_SEQS;
  }

  void park() {
    held.park(shard.spills);
  }

  void release(RecordFlags ending) {
    held.release(ending);
  }

  private Change numbered(Lane lane, Change change) {
    boolean inserts = change.before() == null && change.after() != null;
    long number = shard.number(lane, inserts);
    return number == 0 ? change : change.numbered(number);
  }

  private void hold(Lane lane, Change change) {
    held.hold(shard.stamp(lane), numbered(lane, change));
  }

  /** A record that no source transaction made has the time of its mark, which a replay repeats. */
  private long micros() {
    return shard.transaction.commitMicros();
  }

  private long take(long count) {
    shard.emitted += count;
    seq += count;
    return seq - count + 1;
  }

  private Change inTransaction(
      long id, @Nullable Slice before, @Nullable Slice after, Change.@Nullable Origin origin) {
    Entry.Begin begin = shard.transaction;
    return new Change(id, begin.pos(), before, after, begin.txid(), begin.commitMicros(), origin);
  }
}

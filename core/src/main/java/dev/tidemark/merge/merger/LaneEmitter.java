package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one lane has emitted. It numbers records, keeps their digest, and holds back the latest
 * until it is known whether that is the last at its position.
 */
final class LaneEmitter {
  /** Faster than any lane emits, and slow enough to stay below 2^53 until the 2090s. */
  private static final long SEQS_PER_MILLI = 4000;

  /** More than a lane sends between two commits. */
  private static final long TAIL_SEQS = 250 * SEQS_PER_MILLI;

  /** Longer than the clock stays near a stored seq, where a jump adds only a part of the time. */
  private static final long NEAR_MILLIS = 2000;

  private static final long JUMP_EPOCH_MILLIS =
      Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

  record Saved(long seq, long earlySeq, long firstSeq, Digest digest) {
    static final Saved NEW = new Saved(0, 0, 1, Digest.EMPTY);
  }

  private final class HeldChange implements Consumer<RecordFlags> {
    private final Lane lane;
    private final Change change;

    HeldChange(Lane lane, Change change) {
      this.lane = shard.stamp(lane);
      this.change = change;
    }

    @Override
    public void accept(RecordFlags ending) {
      shard.output.change(lane, change, ending);
    }
  }

  private final ShardContext shard;
  private long seq;
  private long earlySeq;
  private long firstSeq;
  private Digest digest;
  private @Nullable Consumer<RecordFlags> held;

  LaneEmitter(ShardContext shard, Saved saved) {
    this.shard = shard;
    seq = saved.seq();
    earlySeq = saved.earlySeq();
    firstSeq = saved.firstSeq();
    digest = saved.digest();
  }

  Saved save() {
    return new Saved(seq, earlySeq, firstSeq, digest);
  }

  /** Takes the counts of a report that is ahead of it. */
  void catchUp(LaneProgress reported) {
    earlySeq = Math.max(earlySeq, reported.earlySeq());
    if (reported.seq() > seq) {
      seq = reported.seq();
      firstSeq = reported.firstSeq();
      digest = reported.digest();
    }
  }

  void change(
      Lane lane,
      @Nullable Slice before,
      @Nullable Slice after,
      Change.@Nullable Origin origin,
      @Nullable Slice otherHalf) {
    digest = before == null ? digest : digest.plus(before, -1);
    digest = after == null ? digest : digest.plus(after, 1);
    Change change = inTransaction(take(1), before, after, origin);
    hold(new HeldChange(lane, otherHalf == null ? change : change.withOtherHalf(otherHalf)));
  }

  /** A repair's replacement of one row by another, which no source transaction made. */
  void correct(Lane lane, Slice before, Slice after) {
    digest = digest.plus(before, -1).plus(after, 1);
    Change change = new Change(take(1), shard.pos(), before, after, 0, 0, Change.Origin.REPAIR);
    hold(new HeldChange(lane, change));
  }

  void early(Lane lane, @Nullable Slice before, @Nullable Slice after) {
    shard.emitted++;
    Change change = inTransaction(++earlySeq, before, after, null);
    shard.output.early(shard.stamp(lane), change.following(seq));
  }

  void rows(Lane lane, Segment rows, boolean repair) {
    digest = digest.plus(rows.digest());
    boolean counts = lane.capture().settings().format().hasCounts();
    long first = take(counts ? rows.entries() : rows.copies());
    long pos = shard.pos();
    Lane present = shard.stamp(lane);
    hold(ending -> shard.output.rows(present, first, pos, rows, repair, ending));
  }

  /** {@code bySource} tells the source's own truncate from one that precedes a fresh copy. */
  void truncate(Lane lane, boolean bySource) {
    Change change =
        bySource
            ? inTransaction(take(1), null, null, null)
            : new Change(take(1), shard.pos(), null, null, 0, 0, Change.Origin.REPAIR);
    hold(new HeldChange(lane, change));
    emptied();
  }

  void emptied() {
    digest = Digest.EMPTY;
    firstSeq = seq + 1;
  }

  /** A consumer must be able to find the schema of any record that it gets. */
  void schema(Lane lane) {
    schema(lane, null);
  }

  /** As above, where early records have another shape than those of the table's topic. */
  void schema(Lane lane, @Nullable Shape early) {
    shard.output.withhold();
    shard.output.schema(lane.describingEarly(earlySeq + 1, early), seq + 1, shard.pos());
  }

  /**
   * Moves both seqs past any that may have been sent and cannot be sent again alike, of which
   * {@code unreplayed} are known to be committed.
   */
  void jump(long wallMillis, long unreplayed) {
    jumpTo(beyond(Math.max(seq + unreplayed, shard.seqFloor), wallMillis));
    earlySeq = beyond(Math.max(earlySeq + unreplayed, shard.seqFloor), wallMillis);
  }

  /** Returns whether the base is above its seq, and so both seqs have moved there. */
  boolean rebase(long base) {
    if (base <= seq) {
      return false;
    }
    seq = base;
    earlySeq = Math.max(earlySeq, base);
    return true;
  }

  void jumpTo(long target) {
    // Unless it is committed, a successor with a slower clock would jump below it.
    shard.output.withhold();
    seq = target;
  }

  /**
   * Goes by the time, which nothing else in the merge does, as that holds even if all that was
   * stored is lost. But an earlier jump may have gone by a faster clock. Then the time is added to
   * what is stored, which clears any tail and still gives each try its own seq.
   */
  static long beyond(long stored, long wallMillis) {
    long millis = Math.max(0, wallMillis - JUMP_EPOCH_MILLIS);
    long byTime = millis * SEQS_PER_MILLI;
    return stored > byTime + 4 * TAIL_SEQS
        ? stored + TAIL_SEQS + millis
        : Math.max(byTime, stored + TAIL_SEQS + millis % NEAR_MILLIS);
  }

  /**
   * Moves seq past the next few, which stray records may bear, so that no consumer skips the next
   * truncate. The step is small enough for a later {@link #jump} to clear it. Consumers tell it
   * from a loss by its size, which docs/formats.md gives.
   */
  void skipStrays() {
    seq += 100 * SEQS_PER_MILLI;
  }

  /**
   * A held change is a view of its batch. A transaction can leave one in each of thousands of
   * lanes, each of another batch, so small ones are copied and large ones go to disk.
   */
  void park() {
    if (held instanceof HeldChange heldChange) {
      Lane lane = heldChange.lane;
      Change bare = heldChange.change.withImages(null, null).withOtherHalf(null);
      Supplier<@Nullable Slice> before = shard.spills.park(heldChange.change.before());
      Supplier<@Nullable Slice> after = shard.spills.park(heldChange.change.after());
      Supplier<@Nullable Slice> other = shard.spills.park(heldChange.change.otherHalf());
      held =
          ending ->
              shard.output.change(
                  lane,
                  bare.withImages(before.get(), after.get()).withOtherHalf(other.get()),
                  ending);
    }
  }

  void release(RecordFlags ending) {
    if (held != null) {
      held.accept(ending);
      held = null;
    }
  }

  private void hold(Consumer<RecordFlags> record) {
    release(RecordFlags.MORE);
    held = record;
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

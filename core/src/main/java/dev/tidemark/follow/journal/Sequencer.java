package dev.tidemark.follow.journal;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Turns a shard's batches, with their repeats and holes, into each entry once and in log order. */
public final class Sequencer {
  /** Receives the result. */
  public interface Listener {
    void accept(Entry entry);

    /** The log above {@code from} and up to {@code to} is lost. It may end an open transaction. */
    default void gap(long from, long to) {}

    /** Kafka lacks batches that a relay knows it to have had. */
    default void journalLost() {}

    /** The first batch of an epoch has come, and the log goes on from this position. */
    default void restart(int epoch, long pos) {}
  }

  /** For a merger that has nothing from any run of the source to doubt. No run has this id. */
  public static final long UNKNOWN_BOOT = 0;

  private int epoch;
  private long boot;
  private Cursor cursor;
  private @Nullable LastTransaction last;
  private OtherRuns others;

  public Sequencer(
      int epoch, long boot, Cursor cursor, @Nullable LastTransaction last, OtherRuns others) {
    this.others = others;
    this.last = last;
    this.boot = boot;
    this.epoch = epoch;
    this.cursor = cursor;
  }

  public int epoch() {
    return epoch;
  }

  /** The run of the source from which the entries up to the cursor last came. */
  public long boot() {
    return boot;
  }

  public Cursor cursor() {
    return cursor;
  }

  /** Of the entries up to the cursor; null if none has come since the start or a gap. */
  public @Nullable LastTransaction last() {
    return last;
  }

  public OtherRuns others() {
    return others;
  }

  public void accept(Batch batch, Listener listener) {
    var _ = accept(batch, listener, () -> false);
  }

  /**
   * Returns false if it has stopped short. The same batch must then come next.
   *
   * @param stopsShort is asked between transactions, before one that the batch leaves open
   */
  public boolean accept(Batch batch, Listener listener, BooleanSupplier stopsShort) {
    Batch.Lineage lineage = batch.lineage();
    boolean restarted = boot != UNKNOWN_BOOT && lineage.boot() != boot;
    // A relay that found the journal empty has compared nothing, and the next will trust its
    // batches. Any other batch of another run may only be late.
    boolean blind = restarted && lineage.isBlind();
    boolean begins = lineage.epoch() > epoch || cursor.pos() == 0;
    // It counts even if the source can send those batches again, as its slot has gone back.
    if (lineage.epoch() == epoch && !begins && lacksBatches(lineage)) {
      listener.journalLost();
    }
    if (lineage.epoch() < epoch
        || (lineage.epoch() == epoch && batch.to().compareTo(cursor) <= 0 && !blind)) {
      passOver(lineage, restarted);
      return true;
    }
    boolean unseenFork = !begins && mayHaveMissedAFork(lineage);
    // What landed after the new run's relay had looked at the journal may have been undone.
    long vouchedPos =
        unseenFork ? 0 : restarted ? others.limit(vouchedPos(lineage)) : Long.MAX_VALUE;
    if (begins) {
      begin(batch, listener);
    } else if (batch.from().compareTo(cursor) > 0) {
      if (!skipTo(batch, vouchedPos, listener)) {
        passOver(lineage, restarted);
        return true;
      }
    } else if (unseenFork || (restarted && !agreesWith(batch))) {
      listener.gap(unseenFork ? 0 : others.limit(lineage.comparedPos()), cursor.pos());
      last = null;
      cursor = Cursor.after(cursor.pos());
    }
    others = new OtherRuns(restarted ? boot : others.formerBoot(), null);
    boot = lineage.boot();
    return deliver(batch, listener, stopsShort);
  }

  private boolean deliver(Batch batch, Listener listener, BooleanSupplier stopsShort) {
    long openPos = batch.to().betweenTransactions() ? 0 : batch.to().pos();
    long pos = 0;
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Begin begin) {
        if (begin.pos() == openPos && openPos > cursor.pos() && stopsShort.getAsBoolean()) {
          cursor = Cursor.after(Math.max(pos, cursor.pos()));
          return false;
        }
        pos = begin.pos();
        last = pos > cursor.pos() ? LastTransaction.of(begin) : last;
      }
      if (pos > cursor.pos() || (pos == cursor.pos() && entry.number() > cursor.entries())) {
        listener.accept(entry);
      }
    }
    if (batch.to().compareTo(cursor) > 0) {
      cursor = batch.to();
    }
    return true;
  }

  /** A shard that starts blank is ahead of old batches of any run until it has an entry. */
  private void passOver(Batch.Lineage lineage, boolean restarted) {
    if (restarted && lineage.epoch() == epoch && last != null) {
      others = others.passingOver(lineage.boot(), belowTheFork(lineage, lineage.comparedPos()));
    }
  }

  private static long belowTheFork(Batch.Lineage lineage, long pos) {
    return lineage.forkPos() == 0 ? pos : Math.min(pos, lineage.forkPos());
  }

  /**
   * Only the first relay after a failover says where the two logs part. For a merger that knows no
   * run of the source, that can be anywhere.
   */
  private boolean mayHaveMissedAFork(Batch.Lineage lineage) {
    return boot == UNKNOWN_BOOT && lineage.timeline() > 1;
  }

  /**
   * The head may be of the new run itself, and above what that has in common with the last. Or it
   * may be a late repeat, and below what the slot vouches for.
   */
  private static long vouchedPos(Batch.Lineage lineage) {
    long comparedPos = lineage.comparedPos();
    return comparedPos == 0 ? lineage.headPos() : comparedPos;
  }

  private boolean lacksBatches(Batch.Lineage lineage) {
    return Cursor.after(lineage.journaledPos()).compareTo(cursor) > 0;
  }

  /**
   * A restarted source may have lost commits, so a relay compares its log with the journal. But a
   * write that Kafka has held up can land after that. Then the two logs are compared here.
   */
  private boolean agreesWith(Batch batch) {
    long comparedPos = others.limit(batch.lineage().comparedPos());
    if (cursor.pos() <= comparedPos) {
      return true;
    }
    LastTransaction theirs = batch.lastUpTo(cursor);
    return last != null && theirs != null && last.agreesWith(theirs, comparedPos);
  }

  /**
   * Passes over all that is older than the relay, as that may have been emitted in an earlier
   * epoch. No relay confirms anything before each shard has a batch of its epoch.
   */
  private void begin(Batch first, Listener listener) {
    Batch.Lineage lineage = first.lineage();
    if (lineage.journaledPos() != 0) {
      listener.journalLost();
    }
    epoch = lineage.epoch();
    cursor = Cursor.after(Math.max(first.from().pos(), lineage.openedPos()));
    last = null;
    listener.restart(epoch, cursor.pos());
  }

  /** Moves over what lies before the batch, unless a relay can still send it. */
  private boolean skipTo(Batch batch, long vouchedPos, Listener listener) {
    Batch.Lineage lineage = batch.lineage();
    if (Cursor.after(batch.floor()).compareTo(cursor) <= 0) {
      return false;
    }
    long reached = cursor.betweenTransactions() ? cursor.pos() : cursor.pos() - 1;
    // Once it has entries of this run, it has compared all before them. A fork then concerns only
    // late batches that it has passed over.
    boolean compared = lineage.boot() == boot && last != null;
    listener.gap(
        Math.min(vouchedPos, compared ? reached : belowTheFork(lineage, reached)),
        batch.from().pos());
    cursor = Cursor.after(batch.from().pos());
    last = null;
    return true;
  }
}

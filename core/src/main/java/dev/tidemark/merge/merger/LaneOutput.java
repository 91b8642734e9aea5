package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.merge.merger.LaneOutput.Cause;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import dev.tidemark.source.TableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a lane's topic holds. {@link #empty} is the only way to take its rows back, and takes a
 * {@link Cause}. DDL, gaps and losses are only noted.
 */
final class LaneOutput {
  private static final String UNDELETABLE =
      "its earlier rows cannot be deleted downstream, as its topic no longer has them all and cannot take a truncate; empty the table in every sink, and then run tidemark resnapshot --fresh --emptied";

  private static final String UNGUARDED =
      "its rows are kept, and would go before a new copy is stored; run tidemark resnapshot --delete-rows, and keep the table until it is live";

  /** Why a lane is emptied. */
  sealed interface Cause {
    /** The log has the source's own {@code TRUNCATE}. */
    record Truncate() implements Cause {}

    /** A start mark has brought a capture that cannot go on from the rows. */
    record Start(Capture next) implements Cause {}

    /** The copy that takes the place of the rows is stored. */
    record Replacement(Capture next) implements Cause {}

    /** A retire mark says that the rows go with their table. */
    record Retire() implements Cause {}
  }

  /**
   * @param capture of the topic's latest records; null until the lane has been started
   * @param freshSeq where it last began to count afresh, with earlier rows left standing; or zero
   * @param inherited the capture of its {@link Debt}, until that is paid or forgiven
   * @param first whether no row precedes its fresh seq after all
   * @param keptSeq the first since its rows were disowned, until they are gone or repaired; or zero
   * @param ownSeq the rows of records below this were left by earlier tables; zero if not recorded
   * @param ahead as {@link #isAhead}
   */
  record Saved(
      @Nullable Capture capture,
      Rows rows,
      Count count,
      long freshSeq,
      LaneEmitter.Saved emitter,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Capture inherited,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean first,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Paid paid,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long keptSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ownSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ahead) {
    static final Saved NEW =
        new Saved(
            null,
            Rows.NONE,
            new Count.Exact(),
            0,
            LaneEmitter.Saved.NEW,
            null,
            false,
            null,
            0,
            1,
            false);
  }

  /**
   * The last debt whose deletes have been emitted, from {@code firstSeq} on. They may be parked.
   */
  record Paid(long firstSeq, Abandoned records) {}

  final LaneEmitter emitter;

  private final Returns returns;
  private final int index;
  private @Nullable Lane lane;
  private @Nullable Capture inherited;
  private Rows rows;
  private Count count;
  private long freshSeq;
  private boolean isFirst;
  private @Nullable Paid paid;
  private long keptSeq;
  private long ownSeq;
  private boolean isAhead;

  LaneOutput(ShardContext shard, int index, Saved saved) {
    this.index = index;
    returns = shard.returns;
    emitter = new LaneEmitter(shard, saved.emitter());
    inherited = saved.inherited();
    rows = saved.rows();
    count = saved.count();
    freshSeq = saved.freshSeq();
    isFirst = saved.first();
    paid = saved.paid();
    keptSeq = saved.keptSeq();
    isAhead = saved.ahead();
    ownSeq =
        saved.ownSeq() != 0 ? saved.ownSeq() : Math.max(1, Math.min(freshSeq, counted().fromSeq()));
    Optional.ofNullable(saved.capture()).ifPresent(this::setCapture);
  }

  Saved save() {
    return new Saved(
        lane == null ? null : lane.capture(),
        rows,
        count,
        freshSeq,
        emitter.save(),
        inherited,
        isFirst,
        paid,
        keptSeq,
        ownSeq,
        isAhead);
  }

  /** Until then it may not own its topic. */
  boolean isStarted() {
    return lane != null;
  }

  /** Whether only {@link #openAhead} has started it, and no mark yet. */
  boolean isAhead() {
    return isAhead;
  }

  /** Leaves it as its first start would, had that been cut short at once. */
  void openAhead(Capture table, boolean followsALoss) {
    if (rows != Rows.NONE) {
      leaveForGood();
    } else if (followsALoss) {
      beginAtBase();
    }
    setCapture(table);
    describe(table);
    isAhead = true;
  }

  /** A start mark has looked for rows that its table has left in the topic. */
  void caughtUp() {
    isAhead = false;
  }

  boolean isInherited() {
    return inherited != null;
  }

  /** Whether the latest records were written under {@code on_drop = "keep"}. */
  boolean keepsOnDrop() {
    Capture last = lane == null ? inherited : capture();
    return last != null && last.settings().keepOnDrop();
  }

  /** See {@code LaneProgress#doubted}. */
  boolean isDoubted() {
    Capture last = lane == null ? inherited : capture();
    return last != null
        && !last.settings().format().hasTruncate()
        && switch (count) {
          case Count.Lost lost -> lost.read();
          case Count.GivenUp given -> given.records().partial();
          default -> count instanceof Count.Unreadable;
        };
  }

  /** The rows of its debt are to stay, as those of a dropped table. */
  void forgive(boolean hasNamesake) {
    if (isStarted() && hasTruncate()) {
      // The debt stands, as only its truncate takes the lane beyond the lost history's seqs.
      rows = Rows.DROPPED_IN_DOUBT;
      return;
    }
    if (count instanceof Count.GivenUp given && !isStarted()) {
      returns.forgive(requireNonNull(inherited).placement(), index, emitter.save().seq());
      if (hasNamesake) {
        // The debt has kept it from the base that its creation brought.
        emitter.raiseSeq(given.seqBase());
        emitter.countAfresh();
      }
      count = new Count.Exact();
    } else if (count instanceof Count.GivenUp && !hasTruncate()) {
      // No later mark brings a base to a lane that knows its table.
      remember(0);
      leaveForGood();
      describe(capture());
    }
    inherited = null;
    rows = Rows.DROPPED_IN_DOUBT;
  }

  /**
   * Call before it ceases to count rows that stay, as their table may come back.
   *
   * @param leftPos as in a {@link Stretch}
   */
  void remember(long leftPos) {
    if (!isStarted() || hasTruncate() || isOf(0) || rows == Rows.NONE) {
      return;
    }
    Abandoned counted = counted();
    List<Stretch> records = new ArrayList<>(counted.earlier());
    if (counted.fromSeq() <= emitter.save().seq()) {
      records.add(new Stretch(capture().name(), counted.fromSeq(), emitter.save().seq(), leftPos));
    }
    returns.note(capture(), index, records);
  }

  /** Its table is back, so the rows that it had left become a debt, along with any of its own. */
  void inherit(Capture table, List<Stretch> left) {
    if (count instanceof Count.Unreadable) {
      return;
    }
    count =
        new Count.GivenUp(
            count instanceof Count.GivenUp given ? given.seqBase() : 0, counted().and(left));
    inherited = isStarted() && rows != Rows.NONE ? capture() : table;
    keptSeq = 0;
  }

  /** Below this position no other leaf has been started in the range of the keys that it owes. */
  long debtPos() {
    Abandoned owed = counted();
    return hasOnlyItsDebt()
        ? 0
        : owed.earlier().stream().mapToLong(Stretch::leftPos).min().orElse(0);
  }

  private Abandoned counted() {
    if (count instanceof Count.GivenUp given) {
      return given.records();
    }
    LaneEmitter.Saved emitted = emitter.save();
    long neededSeq =
        emitted.digest().equals(Digest.EMPTY) ? Abandoned.UNREPORTED : emitted.firstSeq();
    return new Abandoned(emitted.firstSeq(), neededSeq, false, 0);
  }

  /** Its debt takes in the rows that earlier tables of its name have left. */
  void oweEarlierRows() {
    if (count instanceof Count.GivenUp(long seqBase, Abandoned own)) {
      count = new Count.GivenUp(seqBase, new Abandoned(1, null, own.partial(), own.reportedSeq()));
    }
  }

  /** The rows of its debt stand as this table's, until a stored copy replaces them. */
  void adopt(Capture table) {
    // Rows with no key can be deleted only in the columns that they were left with, and those with
    // one only by records that count as keyed.
    Capture left = requireNonNull(inherited);
    setCapture(
        (left.shape().key().isEmpty() || table.hasFormerKey())
                && !hasOnlyItsDebt()
                && left.shape().relation() == table.shape().relation()
                && !counted().earlier().isEmpty()
            ? left
            : table);
    rows = Rows.OUTDATED;
    jumpEarly();
  }

  /** Whether it has a debt, and no record since. */
  boolean hasOnlyItsDebt() {
    return inherited != null && freshSeq == 0;
  }

  Lane lane() {
    return requireNonNull(lane);
  }

  Capture capture() {
    return lane().capture();
  }

  /** Whether the topic's latest records are of this relation. */
  boolean isOf(long relation) {
    return lane != null && capture().shape().relation() == relation;
  }

  boolean hasTruncate() {
    return capture().settings().format().hasTruncate();
  }

  Rows rows() {
    return rows;
  }

  Count count() {
    return count;
  }

  long freshSeq() {
    return freshSeq;
  }

  void note(Rows.Fact fact) {
    boolean goes = fact == Rows.Fact.DROP || fact == Rows.Fact.DROP_WHILE_LIVE;
    boolean isMended = keptSeq != 0 && keptSeq <= emitter.save().seq() && keepsOnDrop();
    rows = goes && isMended ? Rows.DROPPED_IN_DOUBT : rows.after(fact);
    if (fact == Rows.Fact.DISOWNED) {
      keptSeq = rows == Rows.OWED && count instanceof Count.Exact ? emitter.save().seq() + 1 : 0;
    }
  }

  /**
   * Zero unless its table has gone in a repair of disowned rows. Then only those from here on stay.
   */
  long keptSeq() {
    return rows.dropped() ? keptSeq : 0;
  }

  /** It equals its table as that was at the end of its copy, and this has become of the rows. */
  void reached(Rows since) {
    rows = since;
    keptSeq = 0;
  }

  void note(Count.Fact fact) {
    // Only records that add up tell disowned rows from later ones.
    rows = keptSeq == 0 ? rows : Rows.OWED;
    keptSeq = 0;
    count = count.after(fact);
  }

  /** Has the next start empty it. Early records may come sooner, so their seq jumps at once. */
  void giveUp(long seqBase, boolean emptied) {
    boolean counted = count instanceof Count.Exact || count instanceof Count.Recalled;
    if (counted && !emptied && isStarted() && !hasTruncate() && capture().shape().key().isEmpty()) {
      note(new Count.Recalled());
      return;
    }
    LaneEmitter.Saved emitted = emitter.save();
    // What a fresh copy has left lies below the first seq, but so do a kept namesake's rows.
    long fromSeq = keepsOnDrop() ? emitted.firstSeq() : 1;
    Long neededSeq = emitted.digest().equals(Digest.EMPTY) ? 0 : emitted.firstSeq();
    Abandoned records = new Abandoned(fromSeq, isStarted() ? neededSeq : null, false, 0);
    note(new Count.Fresh(seqBase > emitted.seq() ? seqBase : 0, records, emptied));
    jumpEarly();
  }

  /**
   * For a lane that is given up. What it has counted since this may never have reached its topic.
   */
  void goByDelivered(Tombstone.Kept delivered) {
    if (isStarted()
        && !isInherited()
        && count instanceof Count.GivenUp(long base, Abandoned counted)) {
      long neededSeq =
          delivered.digest().equals(Digest.EMPTY) ? Abandoned.UNREPORTED : delivered.firstSeq();
      long fromSeq = keepsOnDrop() || capture().shape().key().isEmpty() ? delivered.firstSeq() : 1;
      Abandoned owed =
          paid != null && delivered.firstSeq() <= paid.firstSeq()
              ? paid.records()
              : new Abandoned(fromSeq, neededSeq, false, 0);
      count = new Count.GivenUp(base, owed.notBelow(ownSeq()).orPartial(counted.partial()));
    }
  }

  void jumpEarly() {
    if (count instanceof Count.GivenUp given) {
      emitter.raiseEarlySeq(given.seqBase());
    }
  }

  /** Why it can be neither repaired nor emptied, if that is so. */
  Optional<String> obstacle() {
    return switch (count) {
      case Count.Lost lost -> Optional.of(lost.reason());
      case Count.Unreadable _ when !capture().takesTruncate() || mayFollowKeptRows() ->
          Optional.of(UNDELETABLE);
      // Its deletes would end in the same stop, with no copy to follow them.
      case Count.GivenUp _ when inherited != null && rows == Rows.OUTDATED && isDoubted() ->
          Optional.of(UNDELETABLE);
      default -> Optional.empty();
    };
  }

  /** Debezium's truncate event would take those from a sink too. */
  private boolean mayFollowKeptRows() {
    return !hasTruncate() && keepsOnDrop() && hasEarlierRows();
  }

  /** Whether consumers may hold rows from before its fresh seq. */
  boolean hasEarlierRows() {
    return freshSeq != 0 && !isFirst;
  }

  /** No consumer holds a row under its name, but its seq has jumped. */
  void beginAtBase() {
    leaveForGood();
    isFirst = true;
  }

  /** Whether records of this capture cannot follow without a truncate, as none of its rows show. */
  boolean owesTruncate(Capture next) {
    return freshSeq != 0 && next.settings().format().hasTruncate();
  }

  /**
   * Returns whether it is empty now. If not, its rows must be deleted one by one, after which
   * {@link #retracted} follows. There must be no {@link #obstacle}.
   */
  boolean empty(Cause cause) {
    if (!mayGo(cause)) {
      throw new TableException(UNGUARDED);
    }
    keptSeq = 0;
    boolean clear = rows == Rows.NONE && count instanceof Count.Exact;
    Capture next =
        switch (cause) {
          case Cause.Start start -> start.next();
          case Cause.Replacement replacement -> replacement.next();
          case Cause.Truncate _, Cause.Retire _ -> inherited;
        };
    if (next != null && (!isStarted() || hasOnlyItsDebt() || (clear && owesTruncate(next)))) {
      jumpEarly();
      // A truncate must have a schema, and the lane has none in a format with truncates.
      setCapture(next);
      if (hasTruncate()) {
        jump();
        emitter.schema(lane(), null);
        return truncate(cause instanceof Cause.Truncate);
      }
    }
    if (cause instanceof Cause.Truncate) {
      jump();
      return truncate(true);
    }
    if (clear || !isStarted()) {
      inherited = null;
      return true;
    }
    if (hasTruncate() || count instanceof Count.Unreadable) {
      jump();
      return truncate(false);
    }
    if (count instanceof Count.GivenUp given) {
      Capture debt = inherited;
      leave();
      inherited = debt;
      emitter.schema(lane(), null);

      if (capture().shape().key().isEmpty()
          && given.records().equals(given.records().needingNone())) {
        return empty(cause);
      }
      // A consumer that goes by key would keep the rows that the copy does not bring again.
      rows = Rows.OWED;
      count = given;
    }
    return false;
  }

  /**
   * The one guard on kept rows. They are {@link Rows#OWED} after a logged truncate or rename, a
   * move that emits them again, or an operator's word. Any others go only for a reason that is
   * named here.
   */
  private boolean mayGo(Cause cause) {
    if (!isStarted()
        || !keepsOnDrop()
        || rows == Rows.OWED
        || emitter.save().digest().rows() == 0) {
      return true;
    }
    return switch (cause) {
      case Cause.Truncate _, Cause.Replacement _ -> true;
      case Cause.Retire _ -> false;
      case Cause.Start(Capture next) -> {
        boolean byConfig =
            !next.settings().keepOnDrop()
                || next.settings().format() != capture().settings().format();
        boolean byAFreshCopy = count instanceof Count.GivenUp && !isInherited();
        boolean byANamesake = hasTruncate() && rows.dropped() && !isOf(next.shape().relation());
        yield byConfig || byAFreshCopy || byANamesake;
      }
    };
  }

  /** The deletes that {@link #empty} has called for are out. */
  void retracted() {
    inherited = null;
    if (count instanceof Count.GivenUp given && given.records().partial()) {
      // The deletes are for the sinks that skip a truncate event, which must follow.
      emitter.countAfresh();
      count = new Count.Unreadable();
    } else if (count instanceof Count.GivenUp) {
      LaneEmitter.Saved deletes = emitter.save();
      paid = deletes.seq() < deletes.firstSeq() ? null : new Paid(deletes.firstSeq(), counted());
      // Those of abandoned rows do not add up to nothing.
      leave();
    } else if (emitter.save().digest().equals(Digest.EMPTY)) {
      cleared();
    } else if (keptSeq() != 0) {
      keptSeq = 0;
    } else {
      // Siblings have taken some of its keys, which a consumer of this table alone must drop.
      leave();
      emitter.schema(lane(), null);
    }
  }

  /** Its records add up to nothing, although those of other lanes may not. */
  void foundEmpty() {
    if (count instanceof Count.Exact && emitter.save().digest().equals(Digest.EMPTY)) {
      cleared();
    }
  }

  /** No debt reaches below this, as the kept rows of earlier tables lie there. Zero if none can. */
  long ownSeq() {
    return keepsOnDrop() && ownSeq > 1 ? ownSeq : 0;
  }

  /** As {@link #leave}, for rows whose table has gone. */
  void leaveForGood() {
    leave();
    ownSeq = freshSeq;
    paid = null;
  }

  /** Counts from nothing again, and leaves what was emitted with its consumers. */
  private void leave() {
    if (count instanceof Count.GivenUp given) {
      emitter.raiseSeq(given.seqBase());
    }
    cleared();
    freshSeq = emitter.save().firstSeq();
    isFirst = false;
    if (isStarted()) {
      setCapture(capture());
    }
  }

  /** Records from here on have this capture. The caller tells consumers of any new schema. */
  void setCapture(Capture capture) {
    inherited = inherited == null ? null : capture;
    lane = new Lane(capture, index, capture.settings().format().hasTruncate() ? 0 : freshSeq);
  }

  /** Tells consumers the shape of the topic's records, and that of early ones. */
  void describe(Capture early) {
    Lane own = lane == null ? new Lane(early, index) : lane;
    Shape shape = own.capture().shape();
    boolean alike =
        shape.columns().equals(early.shape().columns()) && shape.key().equals(early.shape().key());
    long base = isInherited() && count instanceof Count.GivenUp given ? given.seqBase() : 0;
    emitter.schema(own, alike ? null : early.shape(), base);
  }

  private void jump() {
    if (count instanceof Count.GivenUp given && given.seqBase() > emitter.save().seq()) {
      emitter.raiseSeq(given.seqBase());
    } else if (!(count instanceof Count.Exact) && hasTruncate()) {
      emitter.skipStrays();
    }
  }

  private boolean truncate(boolean bySource) {
    emitter.truncate(lane(), bySource);
    freshSeq = hasTruncate() ? 0 : freshSeq;
    cleared();
    return true;
  }

  private void cleared() {
    inherited = null;
    keptSeq = 0;
    emitter.countAfresh();
    rows = Rows.NONE;
    count = new Count.Exact();
  }
}

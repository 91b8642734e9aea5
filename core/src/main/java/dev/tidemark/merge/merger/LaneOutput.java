package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Change.Origin;
import dev.tidemark.output.Lane;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a lane's topic holds. {@link #empty} is the only way to take its rows back. DDL, gaps and
 * losses are only noted.
 */
final class LaneOutput {
  private static final String UNDELETABLE =
      "its earlier rows cannot be deleted downstream, as its topic no longer has them all and cannot take a truncate; empty the table in every sink, and then run tidemark resnapshot --fresh --emptied";

  /**
   * @param capture of the topic's latest records; null until the lane has been started
   * @param freshSeq where it last began to count afresh, with earlier rows left standing; or zero
   * @param inherited the capture of its {@link Debt}, until that is paid or forgiven
   * @param first whether no row precedes its fresh seq after all
   * @param ownSeq a release before 0.8.0 has kept the rows of earlier tables below this
   * @param left as {@link #isLeft}
   * @param removal as {@link #removal}; null while the rows stand
   * @param debtRelation as {@link Debt#relation}, while that is inherited
   * @param droppedNames of the columns that its rows have lost, and that a sink may still have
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
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ownSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean left,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Origin removal,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long debtRelation,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<String> droppedNames) {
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
            1,
            false,
            null,
            0,
            List.of());
  }

  /**
   * The last debt whose deletes or truncate event have been emitted, from {@code firstSeq} on. They
   * may be parked.
   */
  record Paid(long firstSeq, Abandoned records) {}

  final LaneEmitter emitter;

  private final int index;
  private final EventsWriter events;
  private final long ownSeq;
  private final long debtRelation;
  private @Nullable Lane lane;
  private @Nullable Capture inherited;
  private Rows rows;
  private Count count;
  private long freshSeq;
  private boolean isFirst;
  private @Nullable Paid paid;
  private boolean isLeft;
  private @Nullable Origin removal;
  private List<String> droppedNames;

  LaneOutput(ShardContext shard, int index, Saved saved, EventsWriter events) {
    this.events = events;
    this.index = index;
    emitter = new LaneEmitter(shard, saved.emitter());
    inherited = saved.inherited();
    rows = saved.rows();
    count = saved.count();
    freshSeq = saved.freshSeq();
    isFirst = saved.first();
    paid = saved.paid();
    ownSeq = Math.max(1, saved.ownSeq());
    isLeft = saved.left();
    removal = saved.removal();
    debtRelation = saved.debtRelation();
    droppedNames = saved.droppedNames();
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
        ownSeq,
        isLeft,
        removal,
        isInherited() ? debtRelation : 0,
        droppedNames);
  }

  /** Whether the lane has a schema for its topic. Before that, the topic may be someone else's. */
  boolean isStarted() {
    return lane != null;
  }

  boolean isInherited() {
    return inherited != null;
  }

  /** The relation whose rows it has or owes; zero if that is not known. */
  long owner() {
    return isInherited() || !isStarted() ? debtRelation : capture().shape().relation();
  }

  /** Whether the latest records were written under {@code on_drop = "ignore"}. */
  boolean ignoresDrops() {
    Capture last = lane == null ? inherited : capture();
    return last != null && last.settings().ignoresDrops();
  }

  /** See {@code LaneProgress#doubted}. */
  boolean isDoubted() {
    Capture last = lane == null ? inherited : capture();
    return last != null
        && !last.settings().format().hasTruncate()
        && switch (count) {
          case Count.Lost lost -> lost.read();
          case Count.GivenUp given ->
              given.records().partial()
                  || (given.records().spares(last) && !emitter.save().digest().holdsNoRows());
          default -> count instanceof Count.Unreadable;
        };
  }

  /** Whether its rows have stayed when their table ceased to be captured. */
  boolean isLeft() {
    return isLeft;
  }

  /**
   * Whether this table would start above rows that no repair can find. A truncate would void them,
   * but in a format with none only an operator may have them deleted.
   */
  boolean isClosedTo(Capture next) {
    return isLeft
        && !(isStarted() ? capture() : next).settings().format().hasTruncate()
        && !(isOf(next.shape().relation()) && rows != Rows.NONE);
  }

  /** Whether the table of its rows is known to have been dropped or detached. */
  boolean hasGone() {
    return isStarted() ? rows.dropped() || (removal != null && removal != Origin.RECOPY) : isLeft;
  }

  /** Whether its debt is of a rename or a truncate, which no ignored drop excuses. */
  boolean owesARecopy() {
    return isInherited() && ignoresDrops() && removal == Origin.RECOPY;
  }

  /** Whether its table went while it was live, and consumers have had every record. */
  boolean isWhole() {
    // They have had them even if the topic no longer has.
    boolean isCounted = count instanceof Count.Exact || count instanceof Count.Unreadable;
    return isCounted && (rows == Rows.DROPPED || removal == Origin.DROPPED);
  }

  /** Whether it counts rows of its own table, and no new copy has begun to take them back. */
  boolean hasUntouchedRows() {
    return isStarted()
        && !isLeft
        && removal != Origin.RECOPY
        && count instanceof Count.Exact
        && !emitter.save().digest().holdsNoRows();
  }

  /** What its deletes say, from the start of a retraction to its end. */
  Origin removal() {
    return requireNonNullElse(removal, Origin.RECOPY);
  }

  /** Its table was dropped or detached before the rows that it owed were deleted. */
  void goneWhileOwed() {
    removal = rows == Rows.OWED ? Origin.ofRemoval(true, isWhole()) : removal;
  }

  /** Its table has gone under {@code on_drop = "ignore"}, so it owes no deletes. */
  void ignoreDrop() {
    rows = rows == Rows.OWED ? Rows.DROPPED_IN_DOUBT : rows;
    removal = null;
    foundEmpty();
    leaveRows();
  }

  /** Any rows stay with their consumers, although no table is behind them any more. */
  void leaveRows() {
    isLeft |= !(count instanceof Count.Exact) || !emitter.save().digest().holdsNoRows();
  }

  /** An earlier table of its name has left rows, which this lane does not count. */
  void findLeftRows() {
    isLeft = true;
  }

  /** The rows that were left are to be deleted before this table is copied afresh. */
  void oweLeftRows(Capture table) {
    isLeft = false;
    if (isStarted()) {
      rows = Rows.OWED;
    } else {
      rows = Rows.NONE;
      inherited = table;
    }
  }

  /** A start has dealt with the rows, and the lane's records go on with this capture. */
  void goOn(Capture next) {
    isLeft = false;
    removal = null;
    setCapture(next);
  }

  /**
   * A copy can end with no record, and a consumer that holds earlier rows must learn of its end.
   */
  void goLive(Shape table) {
    note(Rows.Fact.CONFIRMED);
    if (hasTruncate()) {
      emitter.schema(lane().attached(table.attachment()).goneLive(), null);
    }
  }

  /** The rows of its debt are to stay. */
  void forgive(boolean hasNamesake) {
    if (isStarted()) {
      leave();
      describe(capture());
    } else {
      if (hasNamesake && count instanceof Count.GivenUp given) {
        // The debt has kept it from the base that its creation brought.
        emitter.raiseSeq(given.seqBase());
        emitter.countAfresh();
      }
      count = count instanceof Count.GivenUp ? new Count.Exact() : count;
      inherited = null;
      rows = Rows.DROPPED_IN_DOUBT;
    }
    isLeft = true;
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
    rows = rows.after(fact);
  }

  void note(Count.Fact fact) {
    count = count.after(fact);
  }

  /** Has the next start empty it. Early records may come sooner, so their seq jumps at once. */
  void giveUp(long seqBase, boolean emptied) {
    boolean counted = count instanceof Count.Exact || count instanceof Count.Recalled;
    if (counted
        && !emptied
        && !isUncounted()
        && isStarted()
        && !hasTruncate()
        && capture().shape().key().isEmpty()) {
      note(new Count.Recalled());
      return;
    }
    LaneEmitter.Saved emitted = emitter.save();
    Long neededSeq = emitted.firstSeq();
    if (emitted.digest().holdsNoRows()) {
      neededSeq = isStarted() && !isLeft ? (Long) 0L : null;
    }
    // What an earlier fresh copy has left lies below the first seq.
    Abandoned records = new Abandoned(ownSeq, neededSeq, false, 0);
    note(new Count.Fresh(seqBase > emitted.seq() ? seqBase : 0, records, emptied));
    jumpEarly();
  }

  private boolean isUncounted() {
    return isLeft && rows == Rows.NONE;
  }

  /**
   * For a lane that is given up. What it has counted since this may never have reached its topic.
   */
  void goByDelivered(Tombstone.Kept delivered) {
    if (isStarted()
        && !isInherited()
        && count instanceof Count.GivenUp(long base, Abandoned counted)) {
      long fromSeq = capture().shape().key().isEmpty() ? delivered.firstSeq() : 1;
      Abandoned owed;
      if (paid != null && delivered.firstSeq() <= paid.firstSeq()) {
        owed = paid.records();
      } else if (!delivered.digest().holdsNoRows()) {
        owed = new Abandoned(fromSeq, delivered.firstSeq(), false, 0);
      } else if (emitter.save().seq() > delivered.seq()) {
        owed = Abandoned.afterNoRows(fromSeq, delivered.firstSeq(), delivered.seq());
      } else {
        owed = new Abandoned(fromSeq, 0L, false, 0);
      }
      count = new Count.GivenUp(base, owed.notBelow(ownSeq()).orPartial(counted.partial()));
    }
  }

  /** A fresh copy sends no event again, so an events topic goes on if its seq is known. */
  void jumpEarly() {
    boolean goesOn = isStarted() && !isInherited() && events.hasTopic();
    if (count instanceof Count.GivenUp given
        && !goesOn
        && given.seqBase() > emitter.save().earlySeq()) {
      emitter.raiseEarlySeq(given.seqBase());
      events.noteJump();
    }
  }

  /** Why it can be neither repaired nor emptied, if that is so. */
  Optional<String> obstacle() {
    return switch (count) {
      case Count.Lost lost -> Optional.of(lost.reason());
      case Count.Unreadable _ when !capture().takesTruncate() || followsKeptRows() ->
          Optional.of(UNDELETABLE);
      default -> Optional.empty();
    };
  }

  /** Whether an earlier release has kept rows below its own, which no truncate has voided. */
  boolean followsKeptRows() {
    return isStarted() && !hasTruncate() && ownSeq > 1 && hasEarlierRows();
  }

  /** Whether consumers may hold rows from before its fresh seq. */
  boolean hasEarlierRows() {
    return freshSeq != 0 && !isFirst;
  }

  /** No consumer holds a row under its name, but its seq has jumped. */
  void beginAtBase() {
    leave();
    isFirst = true;
  }

  /** Whether records of this capture cannot follow without a truncate, as none of its rows show. */
  boolean owesTruncate(Capture next) {
    return freshSeq != 0 && next.settings().format().hasTruncate();
  }

  /** Gives its rows the columns of the capture that follows. */
  void alter(Evolution evolution) {
    setCapture(evolution.next());
    if (capture().settings().updatesSinks()) {
      List<String> names = capture().shape().names();
      droppedNames =
          Stream.concat(droppedNames.stream(), evolution.alteration().drop().stream())
              .filter(name -> !names.contains(name))
              .toList();
    }
    if (!evolution.alteration().isEmpty()) {
      emitter.alter(lane(), evolution.alteration());
    }
  }

  /** Those of this shape's columns under whose names a sink may have an earlier one's values. */
  List<String> reusedNames(Shape shape) {
    return droppedNames.isEmpty() || !capture().settings().updatesSinks()
        ? List.of()
        : shape.names().stream().filter(droppedNames::contains).toList();
  }

  /** Passes the source's own {@code TRUNCATE} on, in a format that has truncates. */
  void truncateAsTheSource() {
    jump();
    truncate(null);
  }

  /**
   * Takes its rows back, and returns whether it is empty now. If not, they must be deleted one by
   * one, after which {@link #retracted} follows. There must be no {@link #obstacle}.
   *
   * @param start the capture that is to follow; null if the lane retires
   */
  boolean empty(@Nullable Capture start, Origin why) {
    isLeft = false;
    removal = why;
    boolean clear = rows == Rows.NONE && count instanceof Count.Exact;
    Capture next = start == null ? inherited : start;
    if (next != null && (!isStarted() || hasOnlyItsDebt() || (clear && owesTruncate(next)))) {
      jumpEarly();
      // A truncate must have a schema, and the lane has none in a format with truncates.
      setCapture(next);
      if (hasTruncate()) {
        jump();
        emitter.schema(lane(), null);
        truncate(why);
        return true;
      }
    }
    if (clear || !isStarted()) {
      inherited = null;
      removal = null;
      return true;
    }
    if (hasTruncate() || count instanceof Count.Unreadable) {
      if (!hasTruncate()) {
        // If the event is parked and given up, no deletes can stand in for it.
        paid = new Paid(emitter.save().firstSeq(), new Abandoned(ownSeq, null, true, 0));
      }
      jump();
      truncate(why);
      return true;
    }
    if (count instanceof Count.GivenUp given) {
      Capture debt = inherited;
      leave();
      inherited = debt;
      emitter.schema(lane(), null);

      if (given.records().spares(capture())) {
        return empty(start, why);
      }
      // A consumer that goes by key would keep the rows that the copy does not bring again.
      rows = Rows.OWED;
      count = given;
      removal = why;
    }
    return false;
  }

  /** The deletes that {@link #empty} has called for are out. */
  void retracted() {
    inherited = null;
    if (count instanceof Count.GivenUp given && given.records().partial()) {
      // The deletes are for the sinks that skip a truncate event, which must follow.
      emitter.countAfresh();
      count = new Count.Unreadable();
    } else if (count instanceof Count.GivenUp given) {
      LaneEmitter.Saved deletes = emitter.save();
      paid =
          deletes.seq() < deletes.firstSeq() ? null : new Paid(deletes.firstSeq(), given.records());
      // Those of abandoned rows do not add up to nothing.
      leave();
    } else if (emitter.save().digest().holdsNoRows()) {
      cleared();
    } else {
      // Siblings have taken some of its keys, which a consumer of this table alone must drop.
      leave();
      emitter.schema(lane(), null);
    }
  }

  /** Its records add up to nothing, although those of other lanes may not. */
  void foundEmpty() {
    if (count instanceof Count.Exact && emitter.save().digest().holdsNoRows()) {
      cleared();
    }
  }

  /** No debt reaches below this, as an earlier release has kept rows there. Zero if it has not. */
  long ownSeq() {
    return ownSeq > 1 ? ownSeq : 0;
  }

  /** Counts from nothing again, and leaves what was emitted with its consumers. */
  void leave() {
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
    emitter.schema(own.attached(early.shape().attachment()), alike ? null : early.shape(), base);
  }

  private void jump() {
    if (count instanceof Count.GivenUp given && given.seqBase() > emitter.save().seq()) {
      emitter.raiseSeq(given.seqBase());
    } else if (!(count instanceof Count.Exact) && hasTruncate()) {
      emitter.skipStrays();
    }
  }

  private void truncate(@Nullable Origin why) {
    emitter.truncate(lane(), why);
    freshSeq = hasTruncate() ? 0 : freshSeq;
    cleared();
  }

  private void cleared() {
    inherited = null;
    removal = null;
    emitter.countAfresh();
    droppedNames = List.of();
    rows = Rows.NONE;
    count = new Count.Exact();
  }
}

package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.merge.merger.LaneOutput.Cause;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.output.encoding.Codecs;
import java.util.List;
import java.util.Optional;

/**
 * Obeys a start mark, which settles what becomes of the rows that the lane has emitted. They are
 * left to their consumers, emptied, or repaired.
 *
 * <p>Under {@code on_drop = "keep"} the topic may soon be the only copy of the table. So there the
 * new copy is read and stored first, and only then are the old rows emptied. No other table does
 * that, as it would stage whole tables in Kafka to protect rows that the source still has.
 */
final class LaneStarter {
  static final String SHAPE_CHANGED =
      "its schema changed and on_schema_change is \"stop\"; run tidemark resnapshot to go on";
  private static final String REPLACED =
      "another table has taken its name, and the log does not show whether that was after a swap or a drop; say what becomes of the old table's rows with tidemark resnapshot --delete-rows or --keep-rows";

  private LaneStarter() {}

  static void start(LaneState lane, Mark.Start start) {
    if (start.epoch() == lane.shard.epoch) {
      obey(lane, start);
      takeLaneColumns(lane, start.capture());
    }
  }

  /**
   * The table's other lanes may obey a start that this one does not. Each change is an event of
   * exactly one lane only if all deal the rows out alike.
   */
  private static void takeLaneColumns(LaneState lane, Capture next) {
    if (!lane.follows(next.shape().relation())) {
      return;
    }
    Capture own = lane.table().capture();
    if (own.shape().layout() == next.shape().layout() && !next.hasLanesOf(own)) {
      lane.freeze();
      lane.setTable(
          new Capture(own.shape(), own.placement(), own.settings(), List.of(), next.hashes()));
    }
  }

  private static void obey(LaneState lane, Mark.Start start) {
    if (!LaneLifecycle.heeds(lane, start.basis())
        || !hasWatched(lane, start.relation(), start.describedAfter())) {
      return;
    }
    if (lane.mustFinish()) {
      lane.freeze();
      return;
    }
    LaneOutput output = lane.output;
    // A debt's report has no settings, so the mark may lack a "keep" that only the lane knew of.
    Capture next =
        output.isInherited() && !output.isStarted() && output.keepsOnDrop()
            ? start.capture().keepingOnDrop()
            : start.capture();
    // Without truncates, only a lane with rows of its own has any to delete.
    boolean hadRows = output.rows() != Rows.NONE;
    LaneLifecycle.agreeOnRows(lane, start.written());
    Optional<String> objection = output.obstacle().or(() -> objection(lane, start, hadRows));
    if (objection.isPresent()) {
      lane.stop(objection.get());
      return;
    }
    // A lane that knows no table cannot know what an earlier history has left in its topic.
    long base = lane.placement.baseAfter(start.seqBase());
    // Nor can one whose debt was forgiven while it followed a namesake.
    boolean forgiven = !output.isStarted() && output.rows().dropped();
    boolean rebased = (!lane.hasTable() || forgiven) && base > output.emitter.save().seq();
    if (rebased) {
      output.giveUp(base, false);
    } else if (start.seqBase() > 0
        && lane.hasTable()
        && !output.isStarted()
        && !output.isInherited()
        && output.rows() == Rows.NONE
        && output.count() instanceof Count.Exact
        && !lane.table().capture().settings().format().hasTruncate()) {
      output.beginAtBase();
    }
    lane.setFingerprint(fingerprint(lane, start).orElse(null));
    if (lane.events().following() && !lane.isOf(start.relation())) {
      // The log has misled the lane about which table has its name, and it cannot tell since when.
      lane.note(new Events.Break(0));
    }
    lane.follow(next, new Events.Start(!start.late() && !rebased && lane.generation() == 0));
    lane.setVerdict(Verdict.OPEN);
    if (isDroppedUnseen(lane, start)) {
      output.note(Rows.Fact.DROP);
    }
    if (output.isStarted()
        ? output.rows().dropped() && mayLeaveRows(lane, start)
        : output.rows() != Rows.NONE) {
      if (output.keptSeq() != 0) {
        output.describe(next);
        lane.beginRetraction();
        return;
      }
      output.remember(0);
      output.leaveForGood();
    }
    lane.shard.returns.recall(lane, start);
    lane.shard.returns.welcome(lane, next);
    output.caughtUp();
    if (lane.verdict().question().isPresent()) {
      output.describe(next);
      lane.stop(lane.verdict().question().get());
      return;
    }
    if (output.isInherited() && next.settings().keepOnDrop() && output.rows() != Rows.OWED) {
      output.adopt(next);
    }
    if (output.rows().dropped() && output.isOf(start.relation()) && next.settings().keepOnDrop()) {
      output.note(Rows.Fact.CONFIRMED);
    }
    boolean mustEmpty = mustEmpty(lane, next, hadRows);
    Optional<String> hindrance = output.obstacle().or(() -> lane.shard.returns.question(lane));
    if (hindrance.isPresent()) {
      output.describe(next);
      lane.stop(hindrance.get());
    } else if (mustEmpty && waitsForItsCopy(lane, next)) {
      // With no columns to cut it by, the table is read whole before any of it is offered.
      lane.setTable(next.with(next.shape(), List.of()));
      output.describe(next);
      lane.beginCopy(LaneCopy.Mode.REPLACE, start.estimatedBytes(), start.estimatedRows());
    } else if (mustEmpty && !output.empty(new Cause.Start(next))) {
      output.describe(next);
      lane.beginRetraction();
    } else {
      if (output.rows().dropped()) {
        output.note(output.isOf(start.relation()) ? Rows.Fact.CONFIRMED : Rows.Fact.DISOWNED);
      }
      output.setCapture(next);
      output.describe(next);
      lane.beginCopy(
          output.rows() == Rows.NONE ? LaneCopy.Mode.FRESH : LaneCopy.Mode.REPAIR,
          start.estimatedBytes(),
          start.estimatedRows());
    }
  }

  /** The copy that is to replace the rows has been read. Returns whether they are gone. */
  static boolean replace(LaneState lane) {
    Capture next = requireNonNull(lane.copy()).capture();
    boolean empty = lane.output.empty(new Cause.Replacement(next));
    if (empty) {
      replaced(lane);
    } else {
      if (lane.output.isInherited()) {
        // Should this copy be lost, the rest of the rows wait for the next.
        lane.output.adopt(next);
      }
      lane.beginRetraction();
    }
    return empty;
  }

  /** The old rows are gone, so the copy goes on as a first one does. */
  static void replaced(LaneState lane) {
    Capture next = requireNonNull(lane.copy()).capture();
    lane.output.setCapture(next);
    lane.output.describe(lane.table().capture());
    requireNonNull(lane.copy()).goOnFresh();
  }

  /** Whether the lane would know if the relation had lost its name or its logging meanwhile. */
  static boolean hasWatched(LaneState lane, long relation, long describedAfter) {
    LaneState.Watch watch = lane.watch();
    return describedAfter == 0
        || lane.follows(relation)
        || (watch != null && watch.relation() == relation && watch.pos() <= describedAfter);
  }

  /** What only an operator can settle. */
  private static Optional<String> objection(LaneState lane, Mark.Start start, boolean hadRows) {
    LaneOutput output = lane.output;
    Capture next = start.capture();
    if (output.isStarted()
        && hadRows
        && output.rows() != Rows.DROPPED
        && output.rows() != Rows.OWED
        && mayLeaveRows(lane, start)
        && lane.verdict().question().isPresent()) {
      // A namesake would leave the last table's rows just as a retirement does.
      return lane.verdict().question();
    }
    if (output.isInherited()) {
      return lane.verdict().questionAtStart().filter(_ -> !next.settings().format().hasTruncate());
    }
    if (!output.isStarted() || !output.rows().mayHaveTable()) {
      return Optional.empty();
    }
    if (next.settings().stopOnSchemaChange()
        && !lane.work().approved()
        && !next.shape().continues(output.capture().shape())) {
      return Optional.of(SHAPE_CHANGED);
    }
    // After a drop the rows are to stay, and after a swap they are to go. They may be the only
    // copy,
    // so a resnapshot that was not meant as the answer must not pass for one.
    return start.replacesDropped()
            && hadRows
            && output.rows() != Rows.OWED
            && mayLeaveRows(lane, start)
            && !(lane.work() instanceof Work.Retired)
        ? Optional.of(REPLACED)
        : Optional.empty();
  }

  /** A table that is to stop at a rewrite must also do so at one that the log did not announce. */
  private static Optional<Fingerprint> fingerprint(LaneState lane, Mark.Start start) {
    boolean isNew = lane.work() instanceof Work.Retired && !lane.output.isOf(start.relation());
    return Optional.ofNullable(lane.fingerprint())
        .filter(_ -> start.capture().settings().stopOnSchemaChange() && !lane.work().approved())
        .filter(_ -> lane.output.rows().mayHaveTable() && !isNew)
        .map(Fingerprint::acrossAGap);
  }

  /** A retirement has settled that its rows stay, and with truncates they go in any case. */
  private static boolean isDroppedUnseen(LaneState lane, Mark.Start start) {
    return start.replacesDropped()
        && start.capture().settings().keepOnDrop()
        && lane.output.isStarted()
        && !lane.output.isOf(start.relation())
        && (lane.output.hasTruncate() || lane.work() instanceof Work.Retired);
  }

  /** In a format with truncates, a table's first record voids all that came before. */
  private static boolean mayLeaveRows(LaneState lane, Mark.Start start) {
    return start.capture().settings().keepOnDrop()
        && !lane.output.hasTruncate()
        && !lane.output.isOf(start.relation());
  }

  private static boolean mustEmpty(LaneState lane, Capture next, boolean hadRows) {
    LaneOutput output = lane.output;
    if (!(output.count() instanceof Count.Exact) || output.owesTruncate(next)) {
      return true;
    }
    if (output.rows() == Rows.NONE) {
      return false;
    }
    Capture old = output.capture();
    boolean keeps = next.settings().keepOnDrop();
    boolean unlike =
        !next.shape().continues(old.shape())
            || !next.hasLanesOf(old)
            || Codecs.changesValues(old, next)
            || Codecs.changesKeys(old, next);
    if (!output.hasTruncate()) {
      // Under a former key an empty lane waits too, or lanes would delete and copy in turn.
      return next.hasFormerKey() || (unlike && (hadRows || waitsForItsCopy(lane, next)));
    }
    boolean namesake = output.rows().dropped() && !output.isOf(next.shape().relation());
    // A repair of rows that are all wrong costs twice the records, but it never leaves none.
    return unlike || namesake || (output.rows() != Rows.STANDING && !keeps);
  }

  private static boolean waitsForItsCopy(LaneState lane, Capture next) {
    LaneOutput output = lane.output;
    if (output.isInherited()) {
      return next.settings().keepOnDrop() && output.rows() != Rows.OWED;
    }
    return next.settings().keepOnDrop()
        && output.rows().mayHaveTable()
        && !(output.count() instanceof Count.GivenUp)
        && output.capture().settings().format() == next.settings().format()
        // Only a lone lane knows whether the table has any rows to lose.
        && (lane.placement.lanes() > 1 || output.emitter.save().digest().rows() != 0);
  }
}

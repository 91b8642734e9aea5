package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.output.Change.Origin;
import dev.tidemark.output.encoding.Codecs;
import java.util.List;
import java.util.Optional;

/**
 * Obeys a start mark, which settles what becomes of the rows that the lane has emitted. They are
 * emptied or repaired, or the lane stops.
 */
final class LaneStarter {
  static final String SHAPE_CHANGED =
      "its schema changed and on_schema_change is \"stop\"; run tidemark resnapshot to go on";

  private static final String CLOSED =
      "an earlier table of this name has left rows in its topic; save any that you need, as they are deleted when you run tidemark resnapshot --fresh";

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
    LaneOutput output = lane.output;
    Capture next = start.capture();
    // Without truncates, only a lane with rows of its own has any to delete.
    boolean hadRows = output.rows() != Rows.NONE;
    LaneLifecycle.agreeOnRows(lane, start.written());
    Optional<String> objection = output.obstacle().or(() -> schemaObjection(lane, next));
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
    boolean gone = hasReplacedADroppedTable(output, start);
    Origin why = output.reason(gone);
    if (gone && output.ignoresDrops()) {
      output.ignoreDrop();
    }
    if (output.isClosedTo(next)) {
      output.describe(next);
      lane.stop(CLOSED);
      return;
    }
    if (!output.isStarted() && output.rows() != Rows.NONE) {
      output.leave();
    }
    if (mustEmpty(output, next, hadRows, gone) && !output.empty(next, why)) {
      output.describe(next);
      lane.beginRetraction();
    } else {
      if (output.rows().dropped()) {
        output.note(output.isOf(start.relation()) ? Rows.Fact.CONFIRMED : Rows.Fact.DISOWNED);
      }
      output.goOn(next);
      output.describe(next);
      lane.beginCopy(
          output.rows() == Rows.NONE ? LaneCopy.Mode.FRESH : LaneCopy.Mode.REPAIR,
          start.estimatedBytes(),
          start.estimatedRows());
    }
  }

  /** Whether the lane would know if the relation had lost its name or its logging meanwhile. */
  static boolean hasWatched(LaneState lane, long relation, long describedAfter) {
    LaneState.Watch watch = lane.watch();
    return describedAfter == 0
        || lane.follows(relation)
        || (watch != null && watch.relation() == relation && watch.pos() <= describedAfter);
  }

  /** A table that is to stop at a rewrite must also do so at one that the log did not announce. */
  private static Optional<Fingerprint> fingerprint(LaneState lane, Mark.Start start) {
    boolean isNew = lane.work() instanceof Work.Retired && !lane.output.isOf(start.relation());
    return Optional.ofNullable(lane.fingerprint())
        .filter(_ -> start.capture().settings().stopOnSchemaChange() && !lane.work().approved())
        .filter(_ -> lane.output.rows().mayHaveTable() && !isNew)
        .map(Fingerprint::acrossAGap);
  }

  private static Optional<String> schemaObjection(LaneState lane, Capture next) {
    LaneOutput output = lane.output;
    boolean stops =
        output.isStarted()
            && !output.isInherited()
            && output.rows().mayHaveTable()
            && next.settings().stopOnSchemaChange()
            && !lane.work().approved()
            && !next.shape().continues(output.capture().shape());
    return stops ? Optional.of(SHAPE_CHANGED) : Optional.empty();
  }

  /** After a swap, the log has shown the rows' table leave its name before any drop. */
  private static boolean hasReplacedADroppedTable(LaneOutput output, Mark.Start start) {
    boolean goneInAGap =
        start.replacesDropped() && output.rows().mayHaveTable() && output.rows() != Rows.OWED;
    return !output.isOf(start.relation())
        && !output.owesARecopy()
        && (output.hasGone() || goneInAGap);
  }

  private static boolean mustEmpty(LaneOutput output, Capture next, boolean hadRows, boolean gone) {
    if (!(output.count() instanceof Count.Exact) || output.owesTruncate(next)) {
      return true;
    }
    if (output.rows() == Rows.NONE) {
      return false;
    }
    Capture old = output.capture();
    boolean unlike =
        gone
            || !next.shape().continues(old.shape())
            || !next.hasLanesOf(old)
            || Codecs.changesValues(old, next)
            || Codecs.changesKeys(old, next);
    return output.hasTruncate() ? unlike || output.rows() != Rows.STANDING : unlike && hadRows;
  }
}

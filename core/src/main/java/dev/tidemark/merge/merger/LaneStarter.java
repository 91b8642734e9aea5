package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Change.Origin;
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
    if (start.epoch() != lane.shard.epoch) {
      return;
    }
    if (!start.onlyEvents()) {
      obey(lane, start);
      takeLaneColumns(lane, start.capture());
    } else if (lane.follows(start.relation())) {
      lane.redirectEvents(start.capture().events());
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
    // That setting decides how they deal after DDL.
    Settings settings = own.settings().withEvolves(next.settings().evolves());
    if (own.shape().layout() == next.shape().layout()
        && !(next.hasLanesOf(own)
            && (settings.equals(own.settings()) || own.placement().lanes() == 1))) {
      lane.freeze();
      // Since the start was decided, DDL may have put a namesake in a column's place.
      RowHashes hashes =
          next.hashes() == null ? null : next.hashes().atSamePlaces(next.shape(), own.shape());
      lane.setTable(
          new Capture(own.shape(), own.placement(), settings, List.of(), hashes)
              .withEvents(own.events()));
    }
  }

  private static void obey(LaneState lane, Mark.Start start) {
    if (!LaneLifecycle.heeds(lane, start.basis())
        || !hasWatched(lane, start.relation(), start.describedAfter())) {
      return;
    }
    LaneOutput output = lane.output;
    Capture next = start.capture();

    if (!next.isCopied() && (output.isStarted() || output.isInherited())) {
      // The coordinator had yet to hear of that, and will start the table with a copy.
      return;
    }
    Optional<String> objection = output.obstacle().or(() -> schemaObjection(lane, start));
    if (objection.isPresent()) {
      lane.stop(objection.get());
      return;
    }
    if (!next.isCopied()) {
      follow(lane, start);
      output.describe(next);
      lane.move(new Work.Streaming(Barrier.UNKNOWN));
      return;
    }
    // A start that is turned down must not leave other lanes' rows to pass for this one's.
    boolean hasOwnRows = output.rows() != Rows.NONE;
    LaneLifecycle.agreeOnRows(lane, start.written());
    if (output.isStarted()) {
      lane.explain(causeOf(output.capture(), next));
    }
    follow(lane, start);
    Origin why = leaveEarlierRows(output, start);
    boolean goesOn = output.count() instanceof Count.Exact && !output.owesTruncate(next);
    Optional<Evolution> evolution = Evolution.atStart(output, next);
    Capture emitted =
        evolution.map(Evolution::next).orElse(output.isStarted() ? output.capture() : null);
    // Rows that can be altered stand until a repair has found out which of them differ.
    Rows rows =
        evolution.isPresent() && output.rows() == Rows.OUTDATED ? Rows.STANDING : output.rows();
    StartPlan.Facts facts =
        new StartPlan.Facts(emitted, rows, hasOwnRows, goesOn, output.isClosedTo(next), why);
    StartPlan plan = StartPlan.of(facts, next);
    if (plan instanceof StartPlan.Repair) {
      evolution.ifPresent(output::alter);
    }
    carryOut(lane, plan, start);
  }

  /** For a start that nothing in the log has called for. */
  private static Recopy causeOf(Capture old, Capture next) {
    if (old.shape().relation() != next.shape().relation()) {
      return Recopy.NAME;
    }
    if (old.shape().layout() != next.shape().layout()) {
      return Recopy.SCHEMA;
    }
    return old.settings().equals(next.settings()) ? Recopy.DOUBT : Recopy.CONFIG;
  }

  /** Has the lane take the table's changes, with its seq above any that were lost. */
  private static void follow(LaneState lane, Mark.Start start) {
    boolean rebased = takeBase(lane, start);
    lane.setFingerprint(fingerprint(lane, start).orElse(null));
    if (lane.events().following() && !lane.isOf(start.relation())) {
      // The log has misled the lane about which table has its name, and it cannot tell since when.
      lane.note(new Events.Break(0));
    }
    boolean isFirst = !start.late() && !rebased && lane.generation() == 0;
    lane.follow(start.capture(), new Events.Start(isFirst));
  }

  /** Returns whether the lane has given up whatever an earlier history has left in its topic. */
  private static boolean takeBase(LaneState lane, Mark.Start start) {
    LaneOutput output = lane.output;
    long base = lane.placement.baseAfter(start.seqBase());
    // A lane that knows no table cannot know what that is, nor can one whose debt was forgiven.
    boolean forgiven = !output.isStarted() && output.rows().dropped();
    if ((!lane.hasTable() || forgiven) && base > output.emitter.save().seq()) {
      output.giveUp(base, false);

      return true;
    }
    if (start.seqBase() > 0
        && lane.hasTable()
        && !output.isStarted()
        && !output.isInherited()
        && output.rows() == Rows.NONE
        && output.count() instanceof Count.Exact
        && !lane.table().capture().settings().format().hasTruncate()) {
      output.beginAtBase();
    }
    return false;
  }

  /**
   * Sets aside the rows of an ignored drop, and those that only a tombstone tells of. Returns what
   * the records that take any others back would say.
   */
  private static Origin leaveEarlierRows(LaneOutput output, Mark.Start start) {
    boolean gone = hasReplacedADroppedTable(output, start);
    Origin why = Origin.ofRemoval(gone, output.isWhole());
    if (gone && output.ignoresDrops()) {
      output.ignoreDrop();
    }
    if (!output.isStarted() && output.rows() != Rows.NONE && !output.isClosedTo(start.capture())) {
      output.leave();
    }
    return why;
  }

  private static void carryOut(LaneState lane, StartPlan plan, Mark.Start start) {
    Capture next = start.capture();
    switch (plan) {
      case StartPlan.Stop _ -> {
        lane.output.describe(next);
        lane.stop(CLOSED);
      }
      case StartPlan.Empty(Origin why) -> {
        if (lane.output.empty(next, why)) {
          beginCopy(lane, LaneCopy.Mode.FRESH, start);
        } else {
          lane.output.describe(next);
          lane.beginRetraction();
        }
      }
      case StartPlan.Repair _ -> {
        if (lane.output.rows().dropped()) {
          boolean isBack = lane.output.isOf(start.relation());
          lane.output.note(isBack ? Rows.Fact.CONFIRMED : Rows.Fact.DISOWNED);
        }
        beginCopy(lane, LaneCopy.Mode.REPAIR, start);
      }
      case StartPlan.Copy _ -> beginCopy(lane, LaneCopy.Mode.FRESH, start);
    }
  }

  private static void beginCopy(LaneState lane, LaneCopy.Mode mode, Mark.Start start) {
    lane.output.goOn(start.capture());
    lane.output.describe(start.capture());
    lane.beginCopy(mode, start.estimatedBytes(), start.estimatedRows());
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

  private static Optional<String> schemaObjection(LaneState lane, Mark.Start start) {
    LaneOutput output = lane.output;
    Capture next = start.capture();
    boolean stops =
        output.isStarted()
            && !output.isInherited()
            // A lane that has only paid a debt has its shape from a history that is lost.
            && !output.isOf(0)
            && LaneLifecycle.agreedRows(lane, start.written()).mayHaveTable()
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
}

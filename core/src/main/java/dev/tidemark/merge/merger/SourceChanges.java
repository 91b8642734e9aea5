package dev.tidemark.merge.merger;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.encoding.Codecs;
import dev.tidemark.source.Description;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what truncates and DDL mean for a lane. DDL never takes a row back, but may alter them
 * all.
 */
final class SourceChanges {
  private SourceChanges() {}

  /** For any lane whose table or rows are of this relation. */
  static void truncate(LaneState lane, long relation) {
    LaneOutput output = lane.output;
    LaneCopy copy = lane.copy();
    // Only a read shows that the shape was still right when the generation began.
    boolean confirmed =
        copy == null
            ? lane.isLive()
            : copy.mode() == LaneCopy.Mode.FRESH && output.rows() != Rows.NONE;
    disown(lane, relation);
    if (!lane.follows(relation)) {
      return;
    }
    if (lane.writesEvents()) {
      lane.eventsWriter.truncate();
    }
    lane.holdIfUnconfirmed(relation);
    if (!mayPassTruncateOn(lane, relation)) {
      lane.emitEarly(null, null);
    } else {
      if (output.hasTruncate()) {
        output.truncateAsTheSource();
      }
      if (confirmed && output.hasTruncate()) {
        output.note(Rows.Fact.CONFIRMED);
        lane.move(Work.Step.COMPLETE);
      } else if (lane.mirrorsItsTable()) {
        lane.copyAfterTruncate();
      } else {
        lane.freeze(Recopy.TRUNCATE);
      }
    }
  }

  /** It still knows its table, so later changes are events while it awaits its repair. */
  static void unsent(LaneState lane, Mark.Unsent unsent) {
    if (lane.events().following() && unsent.concerns(lane.table().capture().shape().relation())) {
      lane.announceGap(unsent.above(), lane.shard.pos());
      lane.freeze(Recopy.GAP);
    }
  }

  /**
   * As a gap in the log, but a table that has kept its name goes on having events. The lost DDL may
   * have taken it out of the log, so its gap stays open until its next start.
   */
  static void undecoded(LaneState lane, long above, Set<Mark.Undecoded.Name> ended) {
    boolean goesOn =
        lane.events().following()
            && !ended.contains(
                new Mark.Undecoded.Name(
                    lane.table().capture().shape().relation(), lane.placement.table()));
    lane.interrupt(above);
    lane.announceGap(above, lane.shard.pos());
    if (goesOn) {
      lane.note(new Events.Start(false));
    }
  }

  /** Whether DDL has any bearing on the lane. */
  static boolean concerns(LaneState lane, Entry.Altered altered) {
    LaneState.Watch watch = lane.watch();
    return altered.now().isOf(lane.placement.table())
        || lane.isOf(altered.relation())
        || lane.output.isOf(altered.relation())
        || (watch != null && watch.relation() == altered.relation());
  }

  static void altered(LaneState lane, Entry.Altered altered) {
    long relation = altered.relation();
    boolean hasName = altered.now().isOf(lane.placement.table());
    boolean dropped = altered.now() instanceof Description.Dropped;
    LaneState.Watch watch = lane.watch();
    if (watch != null && watch.relation() == relation) {
      if (lane.events().left(Events.Departure.AWAITED)) {
        // The move's mark ends the former lanes, so it must not be void here.
        lane.setWatch(
            new LaneState.Watch(relation, watch.pos(), altered.now(), altered.redirects()));
        return;
      }
      lane.setWatch(null);
    }
    if (hasName || lane.isOf(relation) || lane.output.isOf(relation)) {
      lane.noteAltered();
    }
    if (lane.output.isOf(relation)) {
      noteDeparture(lane, altered);
    }
    if (hasName) {
      redirectEvents(lane, altered);
      if (outdatesItsApproval(lane, altered)) {
        lane.stop(LaneStarter.SHAPE_CHANGED);
      }
      // Until a move's mark, the name's former lanes answer for it.
      if (!lane.events().left(Events.Departure.AWAITED)) {
        lane.note(new Events.Claim(relation, true));
      }

    } else {
      disown(lane, relation);
    }
    if (lane.follows(relation)) {
      Optional<LaneProgress.Intake> foreseen =
          Optional.ofNullable(LaneReporter.intake(lane))
              .flatMap(old ->
                  altered.now().usableShape().flatMap(now -> old.after(now, lane.placement)));
      followed(lane, altered);
      foreseen.ifPresent(intake -> requireIntake(lane, intake));
    }
    if (altered.now() instanceof Description.Refused refused
        && refused.lacksName()
        && lane.isOf(relation)
        && lane.events().left(Events.Departure.RENAMED)) {
      // No other name's lane can be counted on to take its changes.
      lane.unfollow();
    }
    if (dropped
        && lane.isOf(relation)
        && lane.work().awaitsOperator()
        && lane.output.rows() != Rows.OWED
        && !(lane.output.count() instanceof Count.Lost)) {
      // What the operator was to decide has gone with the table.
      lane.move(Work.Step.REOPEN);
    }
  }

  /** A relay already deals changes out by it, so a lane with another would miss some silently. */
  private static void requireIntake(LaneState lane, LaneProgress.Intake foreseen) {
    if (lane.follows(foreseen.relation()) && !foreseen.equals(LaneReporter.intake(lane))) {
      lane.unfollow();
      if (lane.work().active()) {
        lane.freeze(Recopy.SCHEMA);
      }
    }
  }

  /**
   * A table's events go where its new parents say from here on. Only its first lane heeds that, as
   * a relay with another config may have told the others.
   */
  private static void redirectEvents(LaneState lane, Entry.Altered altered) {
    if (lane.index != 0
        || !lane.isOf(altered.relation())
        || lane.work() instanceof Work.Retired
        || lane.events().left(Events.Departure.MOVED)) {
      return;
    }
    if (altered.now() instanceof Description.Usable(Shape now)
        && !now.parents().equals(lane.table().capture().shape().parents())) {
      lane.eventsWriter.leaveAwaited(true);
      lane.eventsWriter.noteOtherParents();
      altered.redirects().stream()
          .filter(redirect -> redirect.version() == lane.placement.version())
          .forEach(lane.eventsWriter::redirect);
    }
  }

  /** An operator accepts the table as it is at the request, and not what later DDL makes of it. */
  private static boolean outdatesItsApproval(LaneState lane, Entry.Altered altered) {
    LaneOutput output = lane.output;
    return lane.work().approved()
        && output.isStarted()
        && output.rows().mayHaveTable()
        && output.capture().settings().stopOnSchemaChange()
        && altered.now() instanceof Description.Usable(Shape shape)
        && (!lane.isOf(altered.relation())
            || isMigration(lane.table().capture().shape(), shape, altered.imagesChanged()));
  }

  /** An edit of the exclusions is the operator's own, and can reach the log after the request. */
  private static boolean isMigration(Shape before, Shape now, boolean imagesChanged) {
    List<String> captured = before.columns().stream().map(Column::name).toList();
    return Collections.disjoint(captured, now.omitted())
        && (imagesChanged || !now.continues(before));
  }

  /** Notes it if this DDL drops the table of the lane's rows, or takes it out of its root. */
  private static void noteDeparture(LaneState lane, Entry.Altered altered) {
    LaneOutput output = lane.output;
    boolean ends =
        altered.now() instanceof Description.Dropped
            || (!lane.placement.parents().isEmpty()
                && altered.now().usableShape().filter(output.capture()::endsAt).isPresent());
    if (!ends) {
      output.note(Rows.Fact.UNDONE);
      return;
    }
    output.note(lane.isLive() ? Rows.Fact.DROP_WHILE_LIVE : Rows.Fact.DROP);
    if (lane.follows(altered.relation())) {
      output.goneWhileOwed();
    }
  }

  /** A change that the log announced has ended the generation already. This finds any other. */
  static void inspected(LaneState lane, Fingerprint now, Token takenAfter) {
    Fingerprint before = lane.fingerprint();
    if (before != null && before.alteredBy() != 0 && !takenAfter.sees(before.alteredBy())) {
      return;
    }

    lane.setFingerprint(now.withoutEnums());
    boolean current = lane.mirrorsItsTable();
    if (current && before != null && !now.continues(before)) {
      invalidate(lane);
    } else if (current && now.fields().size() > lane.table().capture().shape().columns().size()) {
      lane.freeze(Recopy.SCHEMA);
    } else if (!now.enums().isEmpty()) {
      // Where a new column and a new label overlap, neither's announcement has the other.
      redefine(lane, now.addLabelsTo(lane.table().capture().shape()), current);
    }
  }

  /** Whether it is a leaf that this DDL takes out of its family, whose keys others may then get. */
  static boolean leavesFamily(LaneState lane, Entry.Altered altered) {
    return lane.placement.family()
        && lane.output.isOf(altered.relation())
        && !(lane.work() instanceof Work.Retired)
        && (altered.now() instanceof Description.Dropped
            || altered.now().usableShape().filter(lane.output.capture()::isLeftBy).isPresent());
  }

  /** For the table that the lane follows. */
  static void followed(LaneState lane, Entry.Altered altered) {
    boolean hasName = altered.now().isOf(lane.placement.table());
    Shape known = lane.table().capture().shape();
    switch (altered.now()) {
      // Only a start brings in a column that was withheld. The emitted rows lack its values, so it
      // must not pass for a new one, and it is not for a relay to decide that it may be emitted.
      case Description.Usable(Shape shape) when hasName -> {
        Evolution evolution = Evolution.logged(lane, shape).orElse(null);
        if (evolution == null) {
          reshape(lane, shape.bare(), altered.imagesChanged() || shape.wasWiderThan(known));
        } else if (evolution.alteration().isEmpty()) {
          reshape(lane, shape.bare(), false);
        } else {
          evolution.follow(lane);
        }
      }
      case Description.Refused(_, String reason) when hasName -> {
        if (!lane.work().awaitsOperator()) {
          lane.move(new Work.Failed(reason, true, 0));
        }
        lane.unfollow();
      }
      case Description.Usable _, Description.Refused _ -> {
        lane.explain(Recopy.NAME);
        invalidate(lane);
        if (mayStandForAChange(altered)) {
          lane.unfollow();
        } else {
          lane.note(Events.Simple.RENAME);
        }
      }
      case Description.Dropped _ -> {
        lane.freeze(Recopy.NAME);
        lane.note(Events.Simple.DROP);
      }
    }
  }

  /** A refusal in a change's place can have the name that its table takes only later. */
  private static boolean mayStandForAChange(Entry.Altered altered) {
    return altered.imagesChanged() && altered.now() instanceof Description.Refused;
  }

  /** A failed table's topic stands still, and only a start takes it over from another table. */
  private static boolean mayPassTruncateOn(LaneState lane, long relation) {
    LaneOutput output = lane.output;
    return !(lane.work() instanceof Work.Failed)
        && output.isStarted()
        && !lane.mayHaveLeft(relation)
        && !output.capture().endsAt(lane.table().capture().shape())
        && (output.isOf(relation) || output.rows() == Rows.NONE);
  }

  /** What a table does after it has left the topic says nothing of the rows that it left there. */
  private static void disown(LaneState lane, long relation) {
    if (lane.output.isOf(relation)
        && !(lane.work() instanceof Work.Retired)
        && !lane.output.rows().dropped()) {
      lane.output.note(Rows.Fact.DISOWNED);
    }
  }

  private static void reshape(LaneState lane, Shape logged, boolean imagesChanged) {
    Capture old = lane.table().capture();
    LaneOutput output = lane.output;
    Shape shape = imagesChanged ? logged : logged.withLabelsOf(old.shape().columns());
    // A detached table has other keys, but none of them in this topic.
    Shape attached = old.endsAt(shape) ? shape.withAttachment(old.shape().attachment()) : shape;
    boolean sameRows =
        !imagesChanged
            && shape.continues(old.shape())
            && output.reusedNames(shape).isEmpty()
            && !Codecs.changesKeys(old, old.with(attached, List.of()));
    boolean leaves = output.isStarted() && output.capture().isLeftBy(shape);
    Fingerprint fingerprint = lane.fingerprint();
    if (sameRows && fingerprint != null) {
      lane.setFingerprint(fingerprint.retyped(old.shape(), shape));
    }
    if (!sameRows) {
      invalidate(lane);
    } else if (leaves
        || !lane.mirrorsItsTable()
        || (lane.copy() != null && old.with(shape, old.chunkColumns()).reorders(old))) {
      lane.freeze(Recopy.SCHEMA);
    }
    redefine(lane, shape, sameRows && !leaves);
  }

  private static void redefine(LaneState lane, Shape shape, boolean fitsEmittedRows) {
    Capture old = lane.table().capture();
    LaneOutput output = lane.output;
    boolean hasOtherParents =
        !shape.parents().equals(old.shape().parents())
            || !shape.ancestors().equals(old.shape().ancestors());
    if (!shape.equals(old.shape()) || hasOtherParents) {
      Capture next =
          old.with(
              shape,
              lane.copy() == null || !lane.mirrorsItsTable() ? List.of() : old.chunkColumns());
      lane.setTable(next);
      // The table's topic keeps the old shape for as long as it may have rows of it.
      if (fitsEmittedRows && output.isStarted() && output.capture().shape().equals(old.shape())) {
        output.setCapture(output.capture().with(shape, next.chunkColumns()));
      }
      if (!shape.columns().equals(old.shape().columns())
          || !shape.key().equals(old.shape().key())
          || hasOtherParents) {
        output.describe(next);
      }
    }
  }

  /** Any rows that were emitted of the table are no longer its rows. */
  private static void invalidate(LaneState lane) {
    LaneOutput output = lane.output;
    long relation = lane.table().capture().shape().relation();
    boolean own = output.isOf(relation);
    lane.explain(Recopy.SCHEMA);
    // DDL after a detach takes no rows, as the detach has settled those.
    boolean stops =
        own && !output.rows().dropped() && output.capture().settings().stopOnSchemaChange();
    if (stops && !lane.work().approved()) {
      lane.stop(output.obstacle().orElse(LaneStarter.SHAPE_CHANGED));
      return;
    }
    if (own) {
      output.note(Rows.Fact.REWRITTEN);
    }
    lane.freeze(Recopy.SCHEMA);
  }
}

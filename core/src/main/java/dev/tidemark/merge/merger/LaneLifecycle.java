package dev.tidemark.merge.merger;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.encoding.Codecs;
import dev.tidemark.source.Description;
import java.util.List;

/** Decides what marks, truncates and changes of shape mean for a lane. */
final class LaneLifecycle {
  private static final String SHAPE_CHANGED =
      "its schema changed and on_schema_change is \"stop\"; run tidemark resnapshot to go on";

  private LaneLifecycle() {}

  static void mark(LaneState lane, Mark.ForTable mark) {
    if (lane.awaitsBase() && !(mark instanceof Mark.Pause) && !hasBaseFor(lane, mark)) {
      return;
    }
    LaneCopy copy = lane.copy();
    switch (mark) {
      case Mark.High high -> LaneMerger.high(lane, high);
      case Mark.Low low -> {
        if (copy != null && low.generation() == lane.generation()) {
          copy.windows.open(low.read(), low.range());
        }
      }
      case Mark.Scanned scan -> {
        if (copy != null) {
          copy.windows.scanned(scan);
        }
      }
      case Mark.Fold fold -> {
        if (copy != null) {
          copy.windows.branch(fold.read(), fold.scan());
        }
      }
      case Mark.GiveUp giveUp -> {
        if (copy != null) {
          copy.windows.close(giveUp.read());
        }
      }
      case Mark.Regions regions -> {
        if (copy != null && regions.generation() == lane.generation()) {
          copy.cut(regions.bounds());
        }
      }
      case Mark.Restate _ -> SharedKeys.restate(lane);
      case Mark.KeysChecked checked -> SharedKeys.checked(lane, checked);
      case Mark.Created created -> created(lane, created);
      case Mark.Blocked blocked -> blocked(lane, blocked);
      case Mark.Forget forget -> Tombstones.forget(lane, forget.tombstone());
      case Mark.Revive revive -> Tombstones.revive(lane, revive.tombstone());
      case Mark.Watch watch -> lane.watch(watch.relation());
      case Mark.Start start -> start(lane, start);
      case Mark.Retire retire -> retire(lane, retire);
      case Mark.Refuse refuse -> {
        if (heeds(lane, refuse.basis())) {
          lane.following.doubtVacancy();
          lane.fail(new LaneState.Failure(refuse.reason(), refuse.retry(), refuse.relation()));
        }
      }
      case Mark.Resnapshot _ -> LaneRestarter.resnapshot(lane, false);
      case Mark.FreshCopy fresh -> {
        if (!LaneRestarter.rebase(lane, fresh.seqBase())) {
          LaneRestarter.resnapshot(lane, true);
        }
      }
      case Mark.Pause pause -> {
        lane.paused = pause.paused();
        if (copy != null) {
          copy.setPaused(pause.paused());
        }
      }
      case Mark.Stale stale -> {
        if (isCurrent(lane, stale.generation()) && stale.shape().equals(lane.capture().shape())) {
          if (!stale.lacksOnlyLabels()) {
            // The log did not announce the change, so it may be older than this generation.
            lane.unfollowAbove(lane.generation() - 1);
          }
          lane.freeze();
        }
      }
      case Mark.OutputLost lost -> {
        if (copy != null && isCurrent(lane, lost.generation())) {
          LaneRestarter.outputLost(lane);
        }
      }
    }
  }

  static void truncate(LaneState lane) {
    if (lane.state() == TableState.FAILED || !lane.isKnown()) {
      // A failed table's topic must stand still, and a table that has not started may not own its
      // topic yet. Nor can early hold a truncate. With no place for the event, it becomes a gap.
      lane.announceGap(lane.shard.pos() - 1, lane.shard.pos());
      return;
    }
    LaneCopy copy = lane.copy();
    // Only a read shows that the shape was still right when the generation began.
    boolean confirmed =
        copy == null ? lane.state() == TableState.LIVE : !copy.repair() && lane.isWritten();
    if (lane.canTruncate()) {
      lane.emitSourceTruncate(confirmed);
    }
    if (confirmed && lane.canTruncate()) {
      lane.move(Transition.EMPTY);
    } else if (lane.mirrorsItsTable()) {
      lane.copyAfterTruncate();
    } else {
      lane.freeze();
    }
  }

  static void altered(LaneState lane, Entry.Altered logged) {
    Entry.Altered altered = EditedExclusions.fit(lane, logged);
    boolean hasName = altered.now().isOf(lane.placement.table());
    switch (altered.now()) {
      case Description.Usable(Shape shape) when hasName && !reveals(lane, shape) ->
          reshape(
              lane,
              shape.withPriorColumns(null),
              altered.imagesChanged() || shape.wasWiderThan(lane.capture().shape()));
      case Description.Refused(_, String reason) when hasName -> {
        if (!lane.awaitsOperator()) {
          lane.fail(reason, true);
        }
        lane.unfollow();
      }
      case Description.Usable _, Description.Refused _ -> {
        invalidate(lane);
        lane.vacate();
      }
      case Description.Dropped dropped -> {
        KeptRows.dropped(lane, dropped);
        lane.freeze();
        lane.vacate();
        lane.following.noteDrop();
      }
    }
  }

  /** A change that the log announced has ended the generation already. This finds any other. */
  static void inspected(LaneState lane, Fingerprint now) {
    Fingerprint before = lane.fingerprint;
    lane.fingerprint = now;
    boolean current = lane.mirrorsItsTable();
    if (current && before != null && !now.continues(before)) {
      invalidate(lane);
    } else if (current && now.fields().size() > lane.capture().shape().columns().size()) {
      lane.freeze();
    }
  }

  /** A lane that still holds an earlier table's rows cannot take another's changes yet. */
  private static void created(LaneState lane, Mark.Created created) {
    lane.alteredBy = lane.shard.transaction.txid();
    if (created.namesake() != null) {
      Tombstones.revive(lane, created.namesake());
    }
    if (lane.isFollowing()) {
      lane.freeze();
    }
    lane.unfollow();
    if (!lane.isWritten() && lane.copy() == null && !lane.awaitsOperator()) {
      lane.followCreated(created.capture(), !created.late());
      lane.emitter.schema(lane.lane());
    }
  }

  private static void blocked(LaneState lane, Mark.Blocked blocked) {
    lane.alteredBy = lane.shard.transaction.txid();
    if (blocked.namesake() != null) {
      Tombstones.revive(lane, blocked.namesake());
    }
    lane.unfollow();
    if (!lane.awaitsOperator()) {
      lane.fail(new LaneState.Failure(blocked.reason(), true, blocked.relation()));
    }
  }

  private static void start(LaneState lane, Mark.Start start) {
    if (start.epoch() != lane.shard.epoch
        || !(lane.awaitsBase() ? lane.generation() <= start.basis() : heeds(lane, start.basis()))
        || (start.describedAfter() != 0
            && !lane.hasWatched(start.relation(), start.describedAfter()))) {
      return;
    }
    boolean rebased = hasBaseFor(lane, start);
    if (rebased) {
      lane.assume(start.capture());
      LaneRestarter.rebase(lane, start.seqBase());
    }
    if (stopsBeforeItsTruncate(lane) && mustStop(lane, start)) {
      lane.fail(SHAPE_CHANGED, false);
      return;
    }
    LaneRestarter.resume(lane);
    boolean afterKeptRows = KeptRows.precede(lane, start);
    if (afterKeptRows) {
      KeptRows.leave(lane);
    }
    Capture next = start.capture();
    // A truncate is needed in every lane if any has rows. Without truncates, only a lane with rows
    // of its own has any to delete. So this lane's own answer is kept.
    boolean hadRows = lane.isWritten();
    lane.agreeOnWritten(start.written());
    if (lane.isWritten()) {
      boolean abandoned = lane.debts.abandonedSeq() != 0;
      if (abandoned && lane.capture().shape().columns().isEmpty()) {
        // The lane was salvaged, and schemas is lost too. Its records most likely have the table's
        // present columns.
        lane.setCapture(
            new Capture(next.shape(), lane.placement, lane.capture().settings(), List.of()));
      }
      if (mustStop(lane, start)) {
        lane.fail(SHAPE_CHANGED, false);
        return;
      }
      boolean sameRows = keepsRows(lane, next.shape());
      boolean outdated =
          abandoned
              || (afterKeptRows && lane.canTruncate())
              || !sameRows
              || changesRecords(lane, next);
      if (outdated
          && (sameRows || (hadRows && !lane.canTruncate()))
          && lane.follows(start.relation())
          && lane.next() == null) {
        // While the old records are deleted one by one, changes go on as early events.
        goOnEarlyIn(lane, next.shape());
      }
      if (outdated && (hadRows || lane.canTruncate()) && !empty(lane)) {
        return;
      }
    }
    // After a loss, a table that is new to the shard gets its truncate only once seq has jumped.
    boolean inherited = lane.hasInheritedRows() && (lane.isKnown() || !lane.shard.orphaned);
    if (!lane.isKnown()) {
      // So far it has counted the rows of a kept namesake, if any.
      lane.emitter.emptied();
    }
    lane.follow(next, !start.late() && !rebased);
    lane.useApproval();
    lane.emitter.schema(lane.lane());
    if (inherited && lane.canTruncate()) {
      lane.emitter.truncate(lane.lane(), false);
    }
    lane.beginCopy(
        lane.isWritten() ? LaneCopy.Mode.REPAIR : LaneCopy.Mode.FRESH,
        start.estimatedBytes(),
        start.estimatedRows());
    LaneRestarter.failIfCompactionHidesALoss(lane);
  }

  private static boolean changesRecords(LaneState lane, Capture next) {
    Capture old = lane.capture();
    return Codecs.changesValues(old, next) || Codecs.changesKeys(old, next);
  }

  /** A stop comes before the truncate that a loss or a restore has put off, as no copy follows. */
  private static boolean stopsBeforeItsTruncate(LaneState lane) {
    return lane.owesTruncate
        && lane.isKnown()
        && lane.state() != TableState.RETIRED
        && !lane.capture().shape().columns().isEmpty();
  }

  private static boolean mustStop(LaneState lane, Mark.Start start) {
    return start.capture().settings().stopOnSchemaChange()
        && !lane.isApproved()
        && !keepsRows(lane, start.capture().shape());
  }

  private static boolean keepsRows(LaneState lane, Shape shape) {
    return shape.continues(lane.capture().shape());
  }

  private static void retire(LaneState lane, Mark.Retire retire) {
    // Leaving a table out ends any failure, but what a failed table has emitted is not taken back.
    if (retire.dropped() ? !heeds(lane, retire.basis()) : lane.generation() > retire.basis()) {
      return;
    }
    // The list may be older than the table. An id beyond this mark's is of a former history.
    Token listed = retire.listedAfter();
    if (listed != null
        && lane.alteredBy != 0
        && lane.alteredBy < lane.shard.transaction.txid()
        && !listed.sees(lane.alteredBy)) {
      return;
    }
    lane.agreeOnWritten(retire.written());
    KeptRows.retiring(lane, retire);
    lane.vacate();
    if (KeptRows.outlast(lane, retire) || empty(lane)) {
      lane.move(Transition.RETIRE);
    }
  }

  /**
   * Only a start brings in a column that was withheld. The emitted rows lack its values, so it must
   * not pass for a new one, and it is not for a relay to decide that it may be emitted.
   */
  private static boolean reveals(LaneState lane, Shape shape) {
    LaneState.Next next = lane.next();
    return shape.reveals((next == null ? lane.lane() : next.lane()).capture().shape());
  }

  private static void reshape(LaneState lane, Shape logged, boolean imagesChanged) {
    Capture old = lane.capture();
    boolean sameTypes = !imagesChanged && lane.next() == null;
    Shape shape = sameTypes ? logged.withLabelsOf(old.shape()) : logged;
    boolean sameRows =
        !imagesChanged
            && lane.next() == null
            && keepsRows(lane, shape)
            && !Codecs.changesKeys(old, old.with(shape, List.of()));
    if (sameRows && lane.fingerprint != null) {
      lane.fingerprint = lane.fingerprint.retyped(old.shape(), shape);
    }
    if (!sameRows) {
      invalidate(lane);
    } else if (lane.state() == TableState.PENDING
        || (lane.copy() != null && reorders(old, shape))) {
      lane.freeze();
    }
    // With no rows in the old shape, the new one can serve early changes until the next start.
    boolean hadNext = lane.next() != null;
    lane.clearNext();
    if (!sameRows && lane.isWritten()) {
      goOnEarlyIn(lane, shape);
    } else if (hadNext || !shape.equals(old.shape())) {
      List<Integer> chunkColumns = lane.copy() == null ? List.of() : old.chunkColumns();
      lane.setCapture(old.with(shape, chunkColumns));
      if (hadNext
          || !shape.columns().equals(old.shape().columns())
          || !shape.key().equals(old.shape().key())) {
        lane.emitter.schema(lane.lane());
      }
    }
  }

  /** The table's topic keeps the old shape for as long as it has rows of it. */
  private static void goOnEarlyIn(LaneState lane, Shape shape) {
    lane.setNext(shape);
    lane.emitter.schema(lane.lane(), shape);
  }

  /** Whether bounds chosen under the old shape may cut the table differently now. */
  private static boolean reorders(Capture old, Shape shape) {
    for (int index : old.chunkColumns()) {
      Column column = shape.columns().get(index);
      if (column.order() != old.shape().columns().get(index).order()
          || (column.nullable() && old.chunkColumns().size() > 1)) {
        return true;
      }
    }
    return false;
  }

  /** The rows that were emitted are no longer this table's rows. */
  private static void invalidate(LaneState lane) {
    if (lane.isKnown() && lane.capture().settings().stopOnSchemaChange() && !lane.isApproved()) {
      lane.fail(SHAPE_CHANGED, false);
    } else {
      if (!KeptRows.outlastAChange(lane)) {
        lane.tryToEmpty();
      }
      lane.freeze();
    }
  }

  /** Returns whether the output is empty now. If not, its rows are being deleted one by one. */
  private static boolean empty(LaneState lane) {
    LaneRestarter.resume(lane);
    lane.tryToEmpty();
    if (lane.isWritten()) {
      Capture old = lane.capture();
      lane.dropCopy();
      lane.setCapture(old.with(old.shape(), List.of()));
      if (lane.next() == null && lane.isFollowing()) {
        lane.unfollow();
      }
      lane.beginCopy(LaneCopy.Mode.RETRACT, 0, lane.emitter.save().digest().rows());
      LaneRestarter.failIfCompactionHidesALoss(lane);
    }
    return !lane.isWritten();
  }

  private static boolean hasBaseFor(LaneState lane, Mark.ForTable mark) {
    long base =
        switch (mark) {
          case Mark.Start start -> lane.hasCapture() ? 0 : start.seqBase();
          case Mark.FreshCopy fresh -> fresh.seqBase();
          default -> 0;
        };
    return base > lane.emitter.save().seq();
  }

  private static boolean heeds(LaneState lane, long basis) {
    return lane.generation() <= basis && !lane.awaitsOperator();
  }

  private static boolean isCurrent(LaneState lane, long generation) {
    return lane.isKnown() && lane.generation() == generation;
  }
}

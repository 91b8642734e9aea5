package dev.tidemark.merge.merger;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Tombstone;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides what a mark means for a lane. */
final class LaneLifecycle {
  private LaneLifecycle() {}

  static void mark(LaneState lane, Mark.ForTable mark) {
    LaneState.Watch watched = lane.watch();
    obey(lane, mark);
    if (watched != null && watched.latest() != null && lane.follows(watched.relation())) {
      SourceChanges.altered(
          lane,
          new Entry.Altered(0, watched.relation(), watched.latest(), false, watched.redirects()));
    }
  }

  /** A later placement of its name has got this table, and accounts for the name from here on. */
  static void superseded(LaneState lane, Mark.Created created) {
    if (!lane.events().following() && !lane.events().left(Events.Departure.MOVED)) {
      lane.note(new Events.Birth(created.capture().shape().relation(), false, true));
      lane.note(Events.Simple.MOVE);
      lane.eventsWriter.handOver();
    }
  }

  private static void obey(LaneState lane, Mark.ForTable mark) {
    switch (mark) {
      case Mark.Start start -> LaneStarter.start(lane, start);
      case Mark.High high -> LaneMerger.high(lane, high);
      case Mark.Low low ->
          copyOf(lane, low.generation())
              .ifPresent(copy -> copy.windows.open(low.read(), low.range()));
      case Mark.Scanned scan ->
          Optional.ofNullable(lane.copy()).ifPresent(copy -> copy.windows.scanned(scan));
      case Mark.Stored stored -> LaneMerger.stored(lane, stored.scan());
      case Mark.Unchanged unchanged -> LaneMerger.unchanged(lane, unchanged);
      case Mark.Fold fold ->
          lane.copies().forEach(copy -> copy.windows.branch(fold.read(), fold.scan()));
      case Mark.GiveUp giveUp -> lane.copies().forEach(copy -> copy.windows.close(giveUp.read()));
      case Mark.Regions regions ->
          copyOf(lane, regions.generation()).ifPresent(copy -> copy.cut(regions.bounds()));
      case Mark.Stale stale -> stale(lane, stale);
      case Mark.Rewritten rewritten ->
          copyOf(lane, rewritten.generation()).ifPresent(_ -> lane.freeze());
      case Mark.OutputLost lost ->
          copyOf(lane, lost.generation()).ifPresent(copy -> outputLost(lane, copy));
      case Mark.Created created -> created(lane, created);
      case Mark.Blocked blocked -> blocked(lane, blocked);
      case Mark.Named named -> named(lane, named);
      case Mark.Watch watch -> watch(lane, watch);
      case Mark.Attached attached -> attached(lane, attached);
      case Mark.Refuse refuse -> {
        if (heeds(lane, refuse.basis())) {
          lane.note(new Events.Claim(refuse.relation(), false));
          lane.move(new Work.Failed(refuse.reason(), refuse.retry(), refuse.relation()));
        }
      }
      case Mark.Retire retire -> LaneRetirer.retire(lane, retire);
      case Mark.Forget forget -> Tombstones.forget(lane, forget.tombstone());
      case Mark.Revive revive -> {
        Tombstones.revive(lane, revive.tombstone());
        if (revive.moving()) {
          lane.note(Events.Simple.AWAIT);
        }
      }
      case Mark.Resnapshot _ -> approve(lane);
      case Mark.FreshCopy fresh -> FreshCopies.obey(lane, fresh);
    }
  }

  /**
   * The others say nothing to a new lane. They can come after their lane was forgotten, and one
   * that they brought back would stand for a table whose changes were never seen.
   */
  static boolean makesALane(Mark.ForTable mark) {
    return switch (mark) {
      case Mark.Start _,
          Mark.Created _,
          Mark.Blocked _,
          Mark.Named _,
          Mark.Watch _,
          Mark.Refuse _,
          Mark.Retire _,
          Mark.Revive _,
          Mark.FreshCopy _ ->
          true;

      default -> false;
    };
  }

  /** Whether a mark of the coordinator that was based on this generation still holds. */
  static boolean heeds(LaneState lane, long basis) {
    return lane.generation() <= basis && !lane.work().awaitsOperator();
  }

  /** A gap can hide from one lane the chunk that another has emitted. */
  static void agreeOnRows(LaneState lane, boolean inAnyLane) {
    if (agreedRows(lane, inAnyLane) != lane.output.rows()) {
      lane.output.note(Rows.Fact.WRITTEN);
    }
  }

  /** What {@link #agreeOnRows} would make of them. */
  static Rows agreedRows(LaneState lane, boolean inAnyLane) {
    Rows own = lane.output.rows();
    return inAnyLane && lane.output.isStarted() && lane.placement.lanes() > 1
        ? own.after(Rows.Fact.WRITTEN)
        : own;
  }

  static Optional<LaneCopy> copyOf(LaneState lane, long generation) {
    return lane.copies().filter(copy -> copy.generation() == generation).findFirst();
  }

  /** A leaf that knows its attachment is no longer repaired at each DDL in its family. */
  private static void attached(LaneState lane, Mark.Attached mark) {
    lane.confirmAttachment(mark.relation());
    if (lane.placement.family() && lane.isLive() && lane.follows(mark.relation())) {
      Capture old = lane.table().capture();
      if (old.shape().attachment() == null && old.equals(lane.output.capture())) {
        Capture next = old.with(old.shape().withAttachment(mark.attachment()), old.chunkColumns());
        lane.setTable(next);
        lane.output.setCapture(next);
      }
    }
  }

  private static void stale(LaneState lane, Mark.Stale stale) {
    if (lane.generation() == stale.generation()
        && lane.hasTable()
        && stale.shape().equals(lane.table().capture().shape())) {
      if (!stale.lacksOnlyLabels() && lane.events().following()) {
        // The log did not announce the change, so it may be older than this generation.
        lane.note(new Events.Break(stale.generation() - 1));
      }
      lane.freeze(Recopy.SCHEMA);
    }
  }

  private static void outputLost(LaneState lane, LaneCopy copy) {
    // A repair's own records can have replaced those that it began with. The next counts them.
    boolean compactedAway =
        copy.capture().isCompacted()
            && copy.uncovered().stream().anyMatch(left -> !left.equals(Chunk.of(left.range())));
    // Another lane's repair says nothing of a debt, whose base must stand.
    boolean owed = !copy.repair() && lane.output.count() instanceof Count.GivenUp;
    if (!compactedAway && !owed) {
      lane.output.note(new Count.Unreadable());
    }
    lane.freeze();
    lane.output.obstacle().ifPresent(lane::stop);
  }

  /** Whatever rows the lane holds stay until the start, and the new table's changes are early. */
  private static void created(LaneState lane, Mark.Created created) {
    long relation = created.capture().shape().relation();
    if (!LaneStarter.hasWatched(lane, relation, created.describedAfter())) {
      // The table's former lanes stop here all the same, so the next try announces a gap.
      if (lane.events() instanceof Events.Missing || lane.events().left(Events.Departure.AWAITED)) {
        lane.note(new Events.Break(lane.shard.pos() - 1));
      }
      return;
    }
    takeName(lane, relation, created.afterALoss(), created.namesake());
    if (lane.output.count() instanceof Count.Lost lost) {
      lane.stop(lost.reason());
      if (created.capture().events() == null) {
        lane.note(new Events.Block(relation, false));
        return;
      }
    }
    if (lane.events().following() && !lane.isOf(relation)) {
      // No table takes a name before the last has left it, so the log is wrong about one of them.
      lane.unfollow();
      lane.freeze(Recopy.NAME);
    } else if (!lane.follows(relation)) {
      if (!lane.work().awaitsOperator() && !(lane.work() instanceof Work.Pending)) {
        lane.move(Work.Step.REOPEN);
      }
      lane.follow(created.capture(), new Events.Birth(relation, created.late(), created.renamed()));
      lane.eventsWriter.await(created.awaited());
      lane.output.jumpEarly();
      lane.output.describe(created.capture());
    }
  }

  private static void blocked(LaneState lane, Mark.Blocked blocked) {
    takeName(lane, blocked.relation(), blocked.afterALoss(), blocked.namesake());
    lane.note(new Events.Block(blocked.relation(), blocked.awaitsGrant()));
    if (!lane.work().awaitsOperator()) {
      lane.move(new Work.Failed(blocked.reason(), true, blocked.relation()));
    }
  }

  private static void named(LaneState lane, Mark.Named named) {
    if (lane.alteredBy() != lane.shard.transaction.txid()) {
      takeName(lane, named.relation(), false, named.namesake());
      // A relay that reads the log again may name a placement that was chosen since.
      boolean awaited =
          named.moving()
              && (lane.events() instanceof Events.Unseen
                  || lane.events().left(Events.Departure.AWAITED));
      lane.note(awaited ? Events.Simple.AWAIT : new Events.Claim(named.relation(), false));
    }
    if (lane.work() instanceof Work.Retired && lane.events() instanceof Events.Missing) {
      lane.move(Work.Step.REOPEN);
    }
  }

  private static void takeName(
      LaneState lane, long relation, boolean afterALoss, @Nullable Tombstone namesake) {
    LaneState.Watch watch = lane.watch();
    if (watch != null && watch.relation() != relation) {
      // The watched table has lost its name, even if the log has not shown that.
      lane.setWatch(null);
    }
    // A lane with a debt has heard the rename that came just before.
    if (afterALoss && !lane.events().following() && lane.events().eventsTo(lane.shard.pos()) == 0) {
      lane.note(new Events.Break(0));
    }
    lane.noteAltered();
    if (namesake != null) {
      Tombstones.revive(lane, namesake);
    }
  }

  private static void watch(LaneState lane, Mark.Watch mark) {
    long relation = mark.relation();
    // A watch that comes after its table's drop was decided before it, and so tells nothing new.
    // Nor does one whose list is older than the log's last word on the name.
    if (!(lane.events().left(Events.Departure.DROPPED) && lane.isOf(relation))
        && !lane.events().left(Events.Departure.AWAITED)
        && !isOlderThanItsTable(lane, mark.listedAfter())) {
      lane.note(new Events.Claim(relation, false));
    }
    LaneState.Watch watch = lane.watch();
    if (watch == null || watch.relation() != relation) {
      lane.setWatch(new LaneState.Watch(relation, lane.shard.pos(), null, List.of()));
    }
  }

  static void approve(LaneState lane) {
    if (lane.output.obstacle().isEmpty() && !(lane.work() instanceof Work.Retired)) {
      lane.explain(Recopy.REQUEST);
      lane.move(Work.Step.APPROVE);
    }
  }

  /** A commit is in the log before a list shows it. An id beyond this mark's says nothing. */
  static boolean isOlderThanItsTable(LaneState lane, @Nullable Token list) {
    return list != null
        && lane.alteredBy() != 0
        && lane.alteredBy() < lane.shard.transaction.txid()
        && !list.sees(lane.alteredBy());
  }
}

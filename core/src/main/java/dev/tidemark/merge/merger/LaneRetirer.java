package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.output.Change.Origin;
import java.util.Optional;

/** Obeys a retire mark, as its {@link RetirePlan} says. */
final class LaneRetirer {
  private static final String AWAITS_APPROVAL =
      "it is to be copied again for a new name, topic or attachment, and on_schema_change is \"stop\"; drop it only once it is live again, as its rows are deleted here when you run tidemark resnapshot";

  private LaneRetirer() {}

  static void retire(LaneState lane, Mark.Retire retire) {
    if (!heeds(lane, retire)) {
      return;
    }
    LaneOutput output = lane.output;
    boolean retired = lane.work() instanceof Work.Retired;
    if (!retired) {
      lane.note(retire.moves() ? Events.Simple.MOVE : Events.Simple.RETIRE);
    }
    LaneLifecycle.agreeOnRows(lane, retire.written() && !output.isLeft());
    boolean excluded = retire.cause() == Cause.EXCLUDED;
    switch (RetirePlan.of(facts(lane), retire.cause())) {
      case RetirePlan.Leave _ -> {
        leave(lane, excluded);
        lane.move(new Work.Retired(false, excluded));
      }
      case RetirePlan.Ignore(boolean whole) -> {
        output.ignoreDrop();
        leave(lane, excluded);
        lane.move(new Work.Retired(output.isLeft() && !whole, excluded));
      }
      case RetirePlan.Stop _ -> lane.stop(AWAITS_APPROVAL);
      case RetirePlan.Empty(Origin why) -> {
        empty(lane, why);
        if (lane.work() instanceof Work.Retired && !retire.moves() && output.followsKeptRows()) {
          // Its tombstone cannot say where those rows end, so it closes the name.
          output.findLeftRows();
        }
      }
    }
    if (retire.moves()) {
      lane.eventsWriter.handOver();
    }
    if (retire.moves() && lane.work() instanceof Work.Retired) {
      // The next placement has higher seqs, and may emit in this transaction too.
      output.emitter.release(LaneMerger.ending(lane));
    }
  }

  private static RetirePlan.Facts facts(LaneState lane) {
    LaneOutput output = lane.output;
    return new RetirePlan.Facts(
        output.ignoresDrops(),
        output.isLeft() && !(lane.work() instanceof Work.Retired was && was.excluded()),
        output.hasGone(),
        output.isWhole(),
        lane.owesDeletes(),
        output.owesARecopy(),
        output.hasUntouchedRows()
            && output.capture().settings().stopOnSchemaChange()
            && !lane.work().approved());
  }

  private static boolean heeds(LaneState lane, Mark.Retire retire) {
    return lane.generation() <= retire.basis()
        && !LaneLifecycle.isOlderThanItsTable(lane, retire.listedAfter())
        && (!(lane.work() instanceof Work.Retired retired)
            || (retire.cause().takesRows() && (retire.moves() || retired.excluded())));
  }

  /** A table that is only excluded keeps any debt, which its next start settles. */
  private static void leave(LaneState lane, boolean excluded) {
    if (!lane.output.isInherited()) {
      lane.output.leaveRows();
      jumpToItsBase(lane.output);
    } else if (!excluded) {
      lane.output.forgive(lane.hasTable());
    }
  }

  private static void empty(LaneState lane, Origin why) {
    LaneOutput output = lane.output;
    if (output.isStarted()) {
      output.note(Rows.Fact.DISOWNED);
    }
    Optional<String> obstacle = output.obstacle();
    if (obstacle.isPresent()) {
      lane.stop(obstacle.get());
      return;
    }
    boolean isEmpty = output.empty(null, why);
    if (output.isStarted() && !lane.hasTable()) {
      // A lane that has only inherited its rows takes their table as its own.
      lane.setTable(output.capture());
      lane.shard.mustSave = true;
    }
    if (isEmpty) {
      jumpToItsBase(output);
      lane.move(new Work.Retired(false, false));
    } else {
      lane.beginRetraction();
    }
  }

  /** A lane's tombstone, and its schemas, must lie above any seqs that were lost. */
  private static void jumpToItsBase(LaneOutput output) {
    if (output.count() instanceof Count.GivenUp given
        && given.seqBase() > output.emitter.save().seq()) {
      output.leave();
      if (output.isStarted()) {
        output.describe(output.capture());
      }
    }
  }
}

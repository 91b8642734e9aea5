package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.output.Change.Origin;
import java.util.Optional;

/**
 * Obeys a retire mark. The lane's rows go, unless the mark says that they stay, an earlier table
 * has left them, or their table has gone under {@code on_drop = "ignore"}.
 */
final class LaneRetirer {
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
    boolean gone = hasGone(output, retire);
    Origin why = output.reason(gone);
    boolean ofAnEarlierTable =
        output.isLeft() && !(lane.work() instanceof Work.Retired was && was.excluded());
    boolean ignored = gone && output.ignoresDrops() && !ofAnEarlierTable;
    if (ignored) {
      output.ignoreDrop();
    }
    boolean stays = !retire.empties() || ofAnEarlierTable || ignored;
    if (stays && !lane.owesDeletes()) {
      boolean excluded = !retire.moves() && retire.listedAfter() == null;
      leave(lane, excluded);
      lane.move(new Work.Retired(ignored && output.isLeft() && why != Origin.DROPPED, excluded));
    } else {
      empty(lane, why);
      if (lane.work() instanceof Work.Retired && !retire.moves() && output.followsKeptRows()) {
        // Its tombstone cannot say where those rows end, so it closes the name.
        output.findLeftRows();
      }
    }
    if (retire.moves() && lane.work() instanceof Work.Retired) {
      // The next placement has higher seqs, and may emit in this transaction too.
      output.emitter.release(LaneMerger.ending(lane));
    }
  }

  /**
   * A move may have been decided before a drop that the lane has seen since. But no rows may stay
   * beside a copy in the same topic.
   */
  private static boolean hasGone(LaneOutput output, Mark.Retire retire) {
    if (!retire.empties()) {
      return output.hasGone();
    }
    boolean hasSeenItGo =
        output.reason(true) == Origin.DROPPED && !(retire.withinTopic() && output.ignoresDrops());
    return hasSeenItGo || !(retire.recopy() || output.owesARecopy());
  }

  private static boolean heeds(LaneState lane, Mark.Retire retire) {
    return lane.generation() <= retire.basis()
        && !LaneLifecycle.isOlderThanItsTable(lane, retire.listedAfter())
        && (!(lane.work() instanceof Work.Retired retired)
            || (retire.empties() && (retire.moves() || retired.excluded())));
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

package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import java.util.Optional;

/** Obeys a retire mark. The lane's rows go, or stay, or it stops for a {@link Verdict}. */
final class LaneRetirer {
  private LaneRetirer() {}

  static void retire(LaneState lane, Mark.Retire retire) {
    boolean retired = lane.work() instanceof Work.Retired;
    if (lane.generation() > retire.basis()
        || LaneLifecycle.isOlderThanItsTable(lane, retire.listedAfter())
        || (!retire.empties() && retired)) {
      return;
    }
    if (lane.mustFinish()) {
      if (!retire.empties()) {
        lane.freeze();
        if (retire.moves()) {
          // Its new lanes take the events from here on.
          lane.note(Events.Simple.MOVE);
        }
        return;
      }
      lane.endCopy();
    }
    if (hasOnlyFollowed(lane)) {
      // A detach that the mark tells of is that of an earlier table, under its next name.
      lane.setVerdict(Verdict.SETTLED);
    }
    boolean handsOver = retire.moves() && handsOver(lane);
    if (!retired) {
      lane.note(retire.moves() ? Events.Simple.MOVE : Events.Simple.RETIRE);
    }
    if (keepsItsDebt(lane, retire)) {
      boolean leavesRows =
          retire.listedAfter() != null
              || (retire.moves() && (lane.placement.isTiedLeaf() || lane.output.keepsOnDrop()));
      if ((leavesRows || retire.moves()) && asks(lane, retire)) {
        return;
      }
      if (retire.moves() || retire.listedAfter() != null) {
        lane.output.forgive(lane.hasTable());
      }
      lane.move(new Work.Retired(leavesRows));
    } else {
      settle(lane, retire, handsOver);
    }
    if (retire.moves() && lane.work() instanceof Work.Retired) {
      // The next placement has higher seqs, and may emit in this transaction too.
      lane.output.emitter.release(LaneMerger.ending(lane));
    }
  }

  /** Whether it has never had rows, and the log shows that its table has not left it. */
  private static boolean hasOnlyFollowed(LaneState lane) {
    LaneOutput output = lane.output;
    return lane.verdict() == Verdict.OPEN
        && lane.events().following()
        && lane.isKnownToBeAttached()
        && output.rows() == Rows.NONE
        && !output.isStarted()
        && !output.isInherited();
  }

  /** Across a lost history, nothing tells a kept table's new name from its drop. */
  private static boolean keepsItsDebt(LaneState lane, Mark.Retire retire) {
    LaneOutput output = lane.output;
    return output.isInherited()
        && output.rows() != Rows.OWED
        && lane.verdict() != Verdict.DELETE
        && (!retire.empties()
            || lane.verdict() == Verdict.VANISHED
            || (output.keepsOnDrop() && !output.isStarted() && !retire.moves()));
  }

  private static void settle(LaneState lane, Mark.Retire retire, boolean handsOver) {
    LaneOutput output = lane.output;
    // Another lane may have missed the answer, and this one would then owe deletes at every mark.
    LaneLifecycle.agreeOnRows(lane, retire.written() && lane.verdict() != Verdict.DELETE);
    boolean disowned =
        retire.empties()
            || (retire.rejoins() && output.rows() == Rows.NONE)
            || lane.verdict() == Verdict.DELETE;
    if (disowned && output.isStarted()) {
      output.note(Rows.Fact.DISOWNED);
    }
    boolean kept = !disowned && retire.listedAfter() != null;
    boolean leavesRows =
        kept
            || (!disowned
                && retire.moves()
                && (lane.placement.isTiedLeaf()
                    || retire.rejoins()
                    || (output.keepsOnDrop() && !lane.isLive())));
    if (leavesRows) {
      output.note(lane.isLive() && !retire.rejoins() ? Rows.Fact.DROP_WHILE_LIVE : Rows.Fact.DROP);
    }
    boolean whole = isWhole(lane, handsOver);
    boolean empties = disowned || lane.owesDeletes();
    if (leavesRows && !whole && !empties && asks(lane, retire)) {
      return;
    }
    Optional<String> obstacle = output.obstacle().filter(_ -> empties);
    if (obstacle.isPresent()) {
      lane.stop(obstacle.get());
    } else if (empties && (output.keptSeq() != 0 || !emptyForGood(lane))) {
      lane.dropCopies();
      lane.beginRetraction();
    } else {
      if (kept && output.isStarted()) {
        output.setCapture(output.capture().keepingOnDrop());
      }
      if (output.count() instanceof Count.GivenUp given
          && given.seqBase() > output.emitter.save().seq()) {
        // Its tombstone, and its schemas, must lie above the seqs that were lost.
        output.remember(0);
        output.leaveForGood();
        if (output.isStarted()) {
          output.describe(output.capture());
        }
      }
      lane.move(new Work.Retired(leavesRows && !whole));
    }
  }

  /** Whether the rows equal their table as it went, and it answers for no later table's. */
  static boolean isWhole(LaneState lane, boolean handsOver) {
    return lane.output.rows() == Rows.DROPPED
        && !(lane.output.count() instanceof Count.GivenUp)
        && (handsOver || isOfItsTable(lane));
  }

  /**
   * Whether the table that it follows has never left the root, so a move loses none of its rows.
   */
  private static boolean handsOver(LaneState lane) {
    return lane.events().following()
        && lane.output.isStarted()
        && lane.verdict().question().isEmpty()
        && !lane.hasLostRows()
        && (lane.passedParents().isEmpty()
            || !lane.output.capture().endsAt(lane.table().capture().shape()));
  }

  /** For rows that are not known to equal their table. Returns whether the lane has stopped. */
  private static boolean asks(LaneState lane, Mark.Retire retire) {
    if (retire.moves()
        && !retire.detached()
        && !retire.rejoins()
        && (lane.verdict() == Verdict.DETACHED || lane.verdict() == Verdict.TRUNCATED)
        && !lane.output.keepsOnDrop()) {
      // The config has given the topic up, and nobody has asked to keep these rows.
      return false;
    }

    // The mark speaks of the table as it was last started, whose rows may be gone already.
    boolean emptied =
        lane.output.rows() == Rows.NONE && lane.output.isStarted() && hasANewcomer(lane);
    if (retire.detached() && lane.placement.isTiedLeaf() && !emptied) {
      lane.setVerdict(lane.verdict().afterDetach());
    }
    if (retire.rejoins() && lane.verdict() == Verdict.OPEN) {
      lane.setVerdict(Verdict.EXPOSED);
    }
    lane.verdict().question().ifPresent(lane::stop);
    return lane.verdict().question().isPresent();
  }

  /** Whether another table has taken the name since the last start, or the same in another root. */
  private static boolean hasANewcomer(LaneState lane) {
    return !isOfItsTable(lane)
        || (lane.hasTable() && lane.output.capture().endsAt(lane.table().capture().shape()));
  }

  private static boolean isOfItsTable(LaneState lane) {
    return !lane.hasTable() || lane.output.isOf(lane.table().capture().shape().relation());
  }

  /** A lane that has only inherited its rows takes their table as its own. */
  private static boolean emptyForGood(LaneState lane) {
    boolean isEmpty = lane.output.empty(new LaneOutput.Cause.Retire());
    if (lane.output.isStarted() && !lane.hasTable()) {
      lane.setTable(lane.output.capture());
      lane.shard.mustSave = true;
    }
    return isEmpty;
  }
}

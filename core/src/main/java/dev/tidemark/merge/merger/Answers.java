package dev.tidemark.merge.merger;

/**
 * Obeys an operator's word on whether rows stay. A fault of one shard has only that shard's lanes
 * ask, but the word holds for the whole table, and so for lanes that have retired with their rows.
 */
final class Answers {
  private Answers() {}

  /** {@code askedAt} is as in the mark. */
  static void heed(LaneState lane, boolean keepsRows, long askedAt) {
    if (lane.work().awaitsOperator()) {
      if (lane.shard.returns.heed(lane, keepsRows)) {
        return;
      }
      lane.output.note(keepsRows ? Rows.Fact.DROP : Rows.Fact.DISOWNED);
      if (lane.verdict().question().isPresent()) {
        settle(lane, keepsRows);
        // Rows can stay even if something keeps them from being repaired or deleted.
        lane.move(Work.Step.APPROVE);
      }
    } else if (askedAt != 0 && hasRowsInQuestion(lane, askedAt)) {
      if (!keepsRows) {
        lane.endCopy();
        lane.output.note(Rows.Fact.DISOWNED);
        if (lane.work() instanceof Work.Retired && lane.owesDeletes()) {
          lane.move(Work.Step.REOPEN);
        }
      }
      settle(lane, keepsRows);
    }
  }

  /** It has none if it has gone on with a table that is there, or with one that has come since. */
  private static boolean hasRowsInQuestion(LaneState lane, long askedAt) {
    LaneOutput output = lane.output;
    boolean areItsTables =
        lane.hasTable() && output.isOf(lane.table().capture().shape().relation());
    boolean hasGoneOn =
        areItsTables
            ? (lane.events().following() || lane.debutPos() > askedAt)
            : (lane.events().following() && lane.work().active());
    return (output.isStarted() || output.isInherited())
        && !hasGoneOn
        && lane.verdict() != Verdict.DELETE;
  }

  private static void settle(LaneState lane, boolean keepsRows) {
    if (keepsRows && lane.verdict() == Verdict.VANISHED) {
      // A table that has left its lanes may yet come back to them.
      if (!(lane.events() instanceof Events.Vacant)) {
        lane.shard.returns.dismiss(lane);
      }
      lane.output.forgive(lane.hasTable());
    } else if (!keepsRows && lane.verdict() == Verdict.REPLACED) {
      lane.output.oweEarlierRows();
    }
    lane.setVerdict(keepsRows ? Verdict.SETTLED : Verdict.DELETE);
  }
}

package dev.tidemark.merge.merger;

import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Shape;

/** Stops a lane whose output cannot go on from where it is, and gets it going again. */
final class LaneRestarter {
  private static final String FRESH = "run tidemark resnapshot --fresh";
  private static final String UNREADABLE =
      "what was emitted cannot be read back from its topic, and the debezium format has no truncate; "
          + FRESH;

  private LaneRestarter() {}

  /** The lane writes nothing more, not even a truncate, until {@link #resume}. */
  static void refuse(LaneState lane, String reason) {
    lane.unfollow();
    lane.fail(new LaneState.Failure(reason + ", then " + FRESH, false, 0, true));
  }

  /**
   * Empties a damaged lane where its format allows; else the next repair settles it. Rows that no
   * copy may bring back stay until {@link #resume}.
   *
   * @param isNew whether it is damaged only as it may have been started within an earlier loss
   * @param restoredSeq where it goes on from, if it {@link #jumpsForARestore}
   */
  static void heal(LaneState lane, boolean isNew, long restoredSeq) {
    boolean lost = lane.damage() == LaneState.Damage.LOST;
    if (lane.isKnown() && lane.refusedMillis == 0) {
      if (KeptRows.outlastALoss(lane) || (!lost && mayNeedAnOperator(lane))) {
        lane.noteWritten();
        lane.owesTruncate = true;
        lane.refusedMillis = lost ? lane.shard.wallMillis.getAsLong() : 0;
      } else {
        if (lost) {
          jump(lane, lane.shard.wallMillis.getAsLong(), lane.shard.unreplayedSeqs());
        } else if (jumpsForARestore(lane)) {
          lane.emitter.jumpTo(restoredSeq);
        }
        // Even an empty table needs the record, as only a truncate may move seq or pos like this.
        lane.owesTruncate = false;
        lane.forceTruncate();
        // Such a table most likely has no records. If it has, a fresh copy deletes their keys.
        if (isNew
            && !lane.canTruncate()
            && (lane.hasInheritedRows() || !lane.capture().shape().key().isEmpty())) {
          abandon(lane, lane.emitter.save().firstSeq());
        } else if (lost && lane.state() == TableState.RETIRED && lane.debts.abandonedSeq() != 0) {
          lane.move(Transition.REOPEN);
          abandon(lane, 1);
          lane.emitter.schema(lane.lane());
        }
      }
    } else if (lane.isKnown() && lost) {
      // What is lost may have had the truncate that was put off, so the next jumps further.
      lane.refusedMillis = Math.max(lane.refusedMillis + 1, lane.shard.wallMillis.getAsLong());
    } else if (!lane.isKnown() && lane.emitter.save().seq() > 0) {
      // It goes on from a tombstone, whose records have positions of the earlier history.
      lane.owesTruncate |= !lost;
    }
    if (lane.damage() == LaneState.Damage.RESTORED) {
      lane.following.restored(lane.shard.pos());
    }
    lane.healed();
  }

  /**
   * Only the source can show that Kafka was restored, so a restored source leaves that in doubt.
   * Early's seq stays, as the client of 0.4.0 takes a jump there for lost events.
   */
  static boolean jumpsForARestore(LaneState lane) {
    return lane.damage() == LaneState.Damage.RESTORED && lane.isKnown() && lane.canTruncate();
  }

  /**
   * Whether the lane has rows, and no copy may follow until an operator asks for one. After a loss
   * it must be emptied all the same, as it no longer knows what it has emitted.
   */
  private static boolean mayNeedAnOperator(LaneState lane) {
    return lane.canTruncate()
        && lane.emitter.save().digest().rows() != 0
        && (lane.awaitsOperator() || lane.capture().settings().stopOnSchemaChange());
  }

  /** Any records under its name are a namesake's, so its start needs no operator. */
  static void createdAfterALoss(LaneState lane, Mark.Created created) {
    if (!created.capture().settings().format().hasTruncate()) {
      lane.abandonOutput();
    }
  }

  /**
   * Emits the truncate that was put off, if any. Records that were sent beside a refused one may
   * have been seen, so their seqs are not reused.
   */
  static void resume(LaneState lane) {
    if (lane.refusedMillis != 0) {
      jump(lane, lane.refusedMillis, 0);
    }
    if (lane.refusedMillis != 0 || (lane.owesTruncate && lane.isKnown())) {
      lane.refusedMillis = 0;
      lane.owesTruncate = false;
      lane.forceTruncate();
      lane.shard.resumed = true;
    }
  }

  /** Returns whether the lane has jumped to this base, and has given up all that it emitted. */
  static boolean rebase(LaneState lane, long base) {
    if (!lane.emitter.rebase(base)) {
      return false;
    }
    lane.refusedMillis = 0;
    lane.owesTruncate = !lane.isKnown();
    lane.approveNextStart();
    lane.move(lane.state() == TableState.RETIRED ? Transition.REOPEN : Transition.RESNAPSHOT);
    if (lane.isKnown() && lane.canTruncate()) {
      lane.emitter.schema(lane.lane());
      lane.forceTruncate();
    } else if (lane.isKnown()) {
      abandon(lane, KeptRows.areWanted(lane) ? lane.emitter.save().firstSeq() : 1);
      LaneState.Next next = lane.next();
      lane.emitter.schema(lane.lane(), next == null ? null : next.lane().capture().shape());
    }
    return true;
  }

  static void resnapshot(LaneState lane, boolean fresh) {
    if (!Transition.RESNAPSHOT.leaves(lane.state())) {
      return;
    }
    lane.approveNextStart();
    if (fresh && wouldCancelDeletes(lane)) {
      return;
    }
    lane.move(Transition.RESNAPSHOT);
    // The table may be gone, which only the coordinator's next mark tells.
    if (fresh || !KeptRows.outlastAChange(lane)) {
      resume(lane);
    }
    if (fresh && lane.isKnown() && lane.canTruncate()) {
      truncate(lane);
    } else if (fresh && lane.isWritten()) {
      // An earlier release's fresh copy has left rows below firstSeq, but so has a kept namesake.
      abandon(lane, KeptRows.areWanted(lane) ? lane.emitter.save().firstSeq() : 1);
      if (!lane.isWritten()) {
        // The table may go before its start, and then no other record has the new fresh_seq.
        LaneState.Next next = lane.next();
        lane.emitter.schema(lane.lane(), next == null ? null : next.lane().capture().shape());
      }
    }
  }

  /**
   * Whether it is to delete all its rows, and only its count can tell which. Any table that follows
   * is copied whole anyway. If the deletes fail, so does the lane, and this is false.
   */
  private static boolean wouldCancelDeletes(LaneState lane) {
    LaneCopy copy = lane.copy();
    boolean emptying =
        copy == null
            ? lane.state() == TableState.PENDING && lane.following.isVacant()
            : copy.retracting() && !lane.isFollowing();
    return emptying && lane.isWritten() && !lane.canTruncate() && !mayHaveKey(lane);
  }

  /** A salvaged lane may not know its columns. */
  private static boolean mayHaveKey(LaneState lane) {
    Shape shape = lane.capture().shape();
    return !shape.key().isEmpty() || shape.columns().isEmpty();
  }

  /**
   * A consumer that goes by key would keep the rows that the fresh copy does not bring again. So
   * the lane counts as written until it has deleted whichever keys its topic still shows.
   */
  private static void abandon(LaneState lane, long firstSeq) {
    long owedSeq = lane.debts.abandonedSeq();
    long fromSeq = owedSeq != 0 ? owedSeq : firstSeq;
    lane.abandonOutput();
    if (mayHaveKey(lane)) {
      lane.debts = lane.debts.withAbandonedSeq(fromSeq);
      lane.noteWritten();
    }
  }

  /**
   * The deletes of abandoned rows do not add up to nothing, so the lane counts afresh once more.
   */
  static void retracted(LaneState lane) {
    if (lane.debts.abandonedSeq() != 0) {
      lane.abandonOutput();
    } else {
      lane.noteEmpty();
    }
    lane.move(Transition.FREEZE);
  }

  static void outputLost(LaneState lane) {
    if (lane.canTruncate()) {
      truncate(lane);
      lane.freeze();
    } else if (lane.capture().isCompacted() && hasEmittedChunks(lane)) {
      // The repair's own records can have replaced those that it began with. The next counts them.
      lane.freeze();
    } else {
      lane.fail(UNREADABLE, false);
    }
  }

  /**
   * Call when a repair has begun. In any other topic a reader stops where seq has jumped, but in a
   * compacted one it cannot tell a loss from compaction. Nor does the digest show it: the lost
   * records may have inserted a row that a consumer now holds, and have deleted it again.
   */
  static void failIfCompactionHidesALoss(LaneState lane) {
    if (lane.capture().isCompacted()
        && lane.debts.lostSeq() >= lane.emitter.save().firstSeq()
        && lane.debts.abandonedSeq() == 0) {
      lane.fail(UNREADABLE, false);
    }
  }

  private static void jump(LaneState lane, long wallMillis, long unreplayed) {
    lane.emitter.jump(wallMillis, unreplayed);
    if (!lane.canTruncate()) {
      lane.debts = lane.debts.withLostSeq(lane.emitter.save().seq());
    }
  }

  /** A repair's chunks cut up only the hash axis. */
  private static boolean hasEmittedChunks(LaneState lane) {
    LaneCopy copy = lane.copy();
    return copy != null
        && copy.uncovered().stream().anyMatch(left -> !left.equals(Chunk.of(left.range())));
  }

  private static void truncate(LaneState lane) {
    lane.emitter.skipStrays();
    lane.forceTruncate();
  }
}

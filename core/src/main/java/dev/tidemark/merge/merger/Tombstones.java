package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Trades a dropped table's lane for its {@link Tombstone}, and back. */
final class Tombstones {
  private Tombstones() {}

  /**
   * A lane with no capture goes too, as a late mark for a forgotten table makes one. A consumer
   * that is behind must still learn how far the lane came, and old reports are trimmed, so its last
   * one goes to the schemas topic, which is kept.
   */
  static void forget(LaneState lane, Tombstone tombstone) {
    LaneEmitter.Saved emitted = lane.output.emitter.save();
    boolean idle =
        lane.state() == TableState.RETIRED || !(lane.hasTable() || lane.output.isInherited());
    boolean hasRows = !emitted.digest().holdsNoRows();
    if (!idle
        || lane.output.count() instanceof Count.Lost
        || !tombstone
            .raised(lane.index, emitted.seq(), emitted.earlySeq(), hasRows)
            .equals(tombstone)) {
      return;
    }
    if (lane.output.isStarted()) {
      end(lane, tombstone, lane.output.lane());
    } else if (lane.hasTable() || hasOwnNews(lane, tombstone)) {
      if (lane.output.rows() != Rows.NONE && !hasRows) {
        // A consumer may go by the latest last report alone, and must still find the rows that were
        // left.
        lane.output.emitter.restore(
            new LaneEmitter.Saved(emitted.seq(), emitted.earlySeq(), 1, Digest.EMPTY));
      }
      Shape none = new Shape(lane.placement.table(), 0, 0, List.of(), List.of(), List.of());
      Settings any = Settings.of(Format.JSON);
      end(
          lane,
          tombstone,
          lane.hasTable()
              ? lane.table().early()
              : new Lane(new Capture(none, lane.placement, any, List.of()), lane.index));
    }
    lane.shard.forgotten.add(lane.slot);
  }

  /**
   * Whether it has a gap or left rows to tell of. A lane that a late mark has made lacks the seqs,
   * and must not replace the last report.
   */
  private static boolean hasOwnNews(LaneState lane, Tombstone tombstone) {
    LaneEmitter.Saved emitted = lane.output.emitter.save();
    return lane.state() == TableState.RETIRED
        && (lane.gaps.latest() != null || lane.output.isLeft())
        && lane.index < tombstone.seqs().size()
        && emitted.seq() == tombstone.seqs().get(lane.index)
        && emitted.earlySeq() == tombstone.earlySeqs().get(lane.index);
  }

  private static void end(LaneState lane, Tombstone tombstone, Lane described) {
    ShardContext shard = lane.shard;
    long micros = shard.transaction.commitMicros();
    ShardProgress last =
        ShardProgress.ending(
            shard.index, shard.epoch, shard.pos(), micros, LaneReporter.report(lane));
    lane.output.emitter.schema(
        new Lane(described.capture(), lane.index, described.freshSeq(), last)
            .withRelations(tombstone.relations()),
        null);
  }

  /**
   * Kafka may have lost the records that emptied its topic, and only a lane with a capture can emit
   * those again. Rows that were left may be the only copy, so such a lane is given no means to.
   */
  static void recall(LaneState lane, Lane ended, @Nullable EventsTopic lostEvents) {
    LaneProgress last = requireNonNull(ended.lastReport()).lanes().getFirst();
    if (lane.hasTable() || last.settings() == null || last.leavesRows()) {
      return;
    }
    revive(
        lane,
        Tombstone.of(lane.placement, List.of())
            .raised(lane.index, last.seq(), last.earlySeq(), true));
    lane.output.setCapture(ended.capture());
    lane.setTable(ended.capture().withEvents(lostEvents));
    Damage.oweRowsAgain(lane.output);
  }

  /** Kafka has lost events of it, and only a lane can write the gap record and count that. */
  static void recallForEvents(LaneState lane, Lane ended) {
    LaneProgress last = requireNonNull(ended.lastReport()).lanes().getFirst();
    revive(lane, last.raiseAsEnded(Tombstone.of(lane.placement, List.of())));
    lane.setTable(ended.capture().withEvents(last.events()));
    lane.note(Events.Simple.RETIRE);
    lane.move(new Work.Retired(false, false));
  }

  /** A lane that was not forgotten is at or beyond the tombstone, and stays as it is. */
  static void revive(LaneState lane, Tombstone tombstone) {
    if (!lane.hasTable() && lane.index < tombstone.seqs().size()) {
      LaneEmitter emitter = lane.output.emitter;
      long seq = Math.max(emitter.save().seq(), tombstone.seqs().get(lane.index));
      long earlySeq = Math.max(emitter.save().earlySeq(), tombstone.earlySeqs().get(lane.index));
      if (lane.output.isInherited()) {
        // Its seq jumps as its debt is settled, which no tombstone does.
        emitter.raiseEarlySeq(earlySeq);
        return;
      }
      // Rows that were left stand until this table starts, which it may never do.
      Optional<Tombstone.Kept> left =
          tombstone.leftIn(lane.index).filter(kept -> kept.seq() == seq);
      left.ifPresent(_ -> lane.output.findLeftRows());
      emitter.restore(
          left.map(kept -> new LaneEmitter.Saved(seq, earlySeq, kept.firstSeq(), kept.digest()))
              .orElse(new LaneEmitter.Saved(seq, earlySeq, seq + 1, Digest.EMPTY)));
      if (tombstone.leavesRows()) {
        lane.output.note(Rows.Fact.WRITTEN);
        lane.output.note(Rows.Fact.DROP);
      }
    }
  }
}

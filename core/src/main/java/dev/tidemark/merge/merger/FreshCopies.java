package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Placement;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Obeys an operator's request to emit every row again. */
final class FreshCopies {
  /** Far more than a lane can have sent unawares, and it fits many times below the next base. */
  private static final long FORMER_JUMP = Placement.SEQ_STRIDE / 1000;

  private FreshCopies() {}

  static void obey(LaneState lane, Mark.FreshCopy fresh) {
    if (predatesALoss(lane, fresh)) {
      return;
    }
    LaneOutput output = lane.output;
    if (fresh.emptied() && fresh.seqBase() != 0 && fresh.seqBase() <= output.emitter.save().seq()) {
      // It has obeyed this mark before, and the sinks have what it has emitted since.
      return;
    }
    if (discards(lane, fresh)) {
      abandon(lane, fresh);
      lane.shard.output.discard(lane.placement, lane.index);
      discardEvents(lane, fresh);
    }

    long base = base(output.emitter.save(), fresh);
    boolean retired = lane.work() instanceof Work.Retired;
    boolean reopens = !retired && lane.hasTable() && output.isClosedTo(lane.table().capture());
    boolean hasRecords = output.isStarted() || (output.isInherited() && fresh.emptied());
    if (output.count() instanceof Count.Lost || reopens || (hasRecords && !retired)) {
      // An earlier request's debt reaches further back than any report since.
      boolean owes = output.count() instanceof Count.Lost lost && lost.owed() != null;
      output.giveUp(base, fresh.emptied());
      fresh.delivered().stream()
          .filter(own -> own.lane() == lane.index && !fresh.emptied() && !owes)
          .forEach(output::goByDelivered);
      if (reopens && !(output.count() instanceof Count.Lost)) {
        output.oweLeftRows(lane.table().capture());
      }
    }
    LaneLifecycle.approve(lane);
  }

  /**
   * Records are parked by their table's name, so those of its other placements in the same
   * partitions are given up too. Call it before the lane obeys the mark.
   */
  static void tellOtherPlacements(
      LaneState lane,
      Mark mark,
      Collection<LaneState> all,
      BiConsumer<LaneState, Consumer<LaneState>> apply) {
    if (mark instanceof Mark.FreshCopy fresh && discards(lane, fresh)) {
      all.stream()
          .filter(other -> other.placement.table().equals(lane.placement.table()))
          .filter(other -> other.placement.version() != lane.placement.version())
          .toList()
          .forEach(other -> apply.accept(other, _ -> loseWith(lane, other, fresh)));
    }
  }

  private static void loseWith(LaneState lane, LaneState other, Mark.FreshCopy fresh) {
    boolean sharesPartition =
        other.placement.topic().equals(lane.placement.topic())
            && other.placement.partition(other.index) == lane.placement.partition(lane.index);
    if (sharesPartition && other.output.isStarted()) {
      abandon(other, fresh);
    } else {
      other.announceGap(requireNonNull(fresh.parkedPos()), lane.shard.pos());
    }
    discardEvents(other, fresh);
  }

  private static void discardEvents(LaneState lane, Mark.FreshCopy fresh) {
    EventsTopic events = lane.eventsTopic();
    if (events != null && lane.writesEvents()) {
      lane.shard.output.discard(events.placement(lane.placement), 0);
      lane.announceGap(requireNonNull(fresh.parkedPos()), lane.shard.pos());
    }
  }

  private static void abandon(LaneState lane, Mark.FreshCopy fresh) {
    Damage.abandon(lane, "its parked records were given up", requireNonNull(fresh.parkedPos()));
  }

  private static boolean discards(LaneState lane, Mark.FreshCopy fresh) {
    return fresh.parkedPos() != null
        && fresh.seqBase() > lane.output.emitter.save().seq()
        && !predatesALoss(lane, fresh);
  }

  private static boolean predatesALoss(LaneState lane, Mark.FreshCopy fresh) {
    return lane.output.count() instanceof Count.Lost lost
        && lane.index < fresh.failedAt().size()
        && fresh.failedAt().get(lane.index) < lost.pos();
  }

  private static long base(LaneEmitter.Saved emitted, Mark.FreshCopy fresh) {
    long near = Math.max(emitted.seq(), emitted.earlySeq()) + FORMER_JUMP;
    return fresh.former() ? Math.min(fresh.seqBase(), near) : fresh.seqBase();
  }
}

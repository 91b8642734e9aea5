package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import org.jspecify.annotations.Nullable;

/**
 * Writes a table's events topic, if it has one and this is its first lane. The records take the
 * place of the lane's early ones, and have their seqs. See journal/events-topics.md.
 */
final class EventsWriter {
  /**
   * A gap whose record is yet to be written.
   *
   * @param lost whether the next seqs may have been used for other records
   */
  record Owed(long from, long to, boolean lost) {}

  /**
   * @param handedOver whether its table has moved, and another lane writes the events
   * @param awaited its parents' topic, which lacks its events until it has moved
   */
  record Saved(
      @Nullable Owed owed,
      boolean handedOver,
      @Nullable Lost lost,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventsTopic awaited) {}

  /**
   * A table whose history was lost. It may be gone before a start brings its events topic.
   *
   * @param seqBase the lanes of the next history count from there
   */
  record Lost(Capture table, long seqBase) {
    Lane events() {
      return new Lane(requireNonNull(table.events()).capture(table), 0);
    }

    /** For a table that has no lane. A namesake's first record lies above the base. */
    void announceEnd(ShardContext shard) {
      EventsGap gap = new EventsGap(seqBase, shard.pos(), 0, shard.pos());
      shard.output.gap(shard.stamp(events()), gap, RecordFlags.LAST);
      shard.emitted++;
      shard.mustSave = true;
    }
  }

  private final LaneState lane;
  private final HeldRecord held;
  private @Nullable Owed owed;
  private boolean isHandedOver;
  private @Nullable Lost lost;
  private @Nullable EventsTopic awaited;

  /** Whether the lane's events have become {@link Events.Missing} in the present transaction. */
  private boolean hasStopped;

  EventsWriter(LaneState lane, @Nullable Saved saved) {
    this.lane = lane;
    owed = saved == null ? null : saved.owed();
    isHandedOver = saved != null && saved.handedOver();
    lost = saved == null ? null : saved.lost();
    awaited = saved == null ? null : saved.awaited();
    held = new HeldRecord((to, change, ending) -> lane.shard.output.event(to, change, ending));
  }

  /** Null if there is nothing to save. */
  @Nullable Saved save() {
    return owed == null && !isHandedOver && lost == null && awaited == null
        ? null
        : new Saved(owed, isHandedOver, lost, awaited);
  }

  boolean hasTopic() {
    return lane.eventsTopic() != null;
  }

  boolean isInherited() {
    return lost != null;
  }

  boolean owes() {
    return owed != null;
  }

  /** The table has these parents now, and its events go where they say. */
  void redirect(Redirect parents) {
    if (parents.awaitsMove() && lane.events().following()) {
      await(parents.events());
    } else {
      goTo(parents.events());
    }
  }

  void await(@Nullable EventsTopic topic) {
    awaited = lane.index == 0 ? topic : null;
    lane.shard.mustSave |= awaited != null;
  }

  /**
   * No move will bring the table to the topic that it has awaited, so this lane tells that of the
   * gap. With {@code returns}, its changes then go where they did.
   */
  void leaveAwaited(boolean returns) {
    if (awaited != null) {
      EventsTopic own = lane.eventsTopic();
      goTo(awaited);
      awaited = null;
      if (returns) {
        lane.redirectEvents(own);
      }
    }
  }

  /** Only a start decides whether the table is copied. */
  private void goTo(@Nullable EventsTopic topic) {
    lane.redirectEvents(topic == null ? null : topic.withOnly(!lane.table().capture().isCopied()));
  }

  /** With neither image it is a truncate. */
  void change(@Nullable Slice before, @Nullable Slice after) {
    Lane to = requireNonNull(lane.table().events());
    if (!RecordLimit.admits(to.capture(), before, after)) {
      change(before, null);
      change(null, after);
      return;
    }
    pay(to);
    lane.shard.writtenEvents++;
    held.hold(lane.shard.stamp(to), lane.output.emitter.earlyChange(before, after));
  }

  /** The record waits, as the rest of this transaction can change the lane's topic and its seq. */
  void owe(long from, long to) {
    owe(from, to, false);
  }

  /**
   * Changes under the name may be no events from here on. That can last until an operator acts, so
   * it gets a gap record at the commit, unless the lane follows a table by then.
   */
  void noteStop() {
    lane.touch();
    hasStopped = true;
  }

  /** Aborted records may bear the next seqs, and the lane will not make those records again. */
  void skipStrays() {
    owe(lane.shard.pos(), lane.shard.pos(), true);
  }

  /** Only a gap record may follow a jump of the seq, even if no change is lacking. */
  void noteJump() {
    owe(lane.shard.pos(), lane.shard.pos());
  }

  /** Kafka has lost records of the topic, and none but the gap's may follow that hole. */
  void lose(long to) {
    held.drop();
    owe(0, to, true);
  }

  private void owe(long from, long to, boolean lost) {
    lane.touch();
    owed =
        owed == null
            ? new Owed(from, to, lost)
            : new Owed(Math.min(from, owed.from), Math.max(to, owed.to), lost || owed.lost);
  }

  void park() {
    held.park(lane.shard.spills);
  }

  /** Ends the lane's events at the present position. */
  void release() {
    if (hasStopped && lane.writesEvents() && lane.events() instanceof Events.Missing missing) {
      owe(missing.to(), lane.shard.pos());
    }
    hasStopped = false;
    // Until the lane has a table, nothing says whether that will have an events topic.
    if (owed != null && lane.hasTable()) {
      Lane to = lane.table().events();
      if (to == null || isHandedOver) {
        // A lane that takes up an events topic later announces a gap of its own.
        owed = null;
      } else if (!(lane.work() instanceof Work.Retired)
          || lane.generation() == lane.shard.pos()
          || owed.lost) {
        // Unless it has lost records, an ended table's topic stands still until a namesake comes.
        pay(to);
      }
    } else if (lane.work() instanceof Work.Retired) {
      payForLostHistory();
    }
    lost = lane.hasTable() ? null : lost;
    held.release(RecordFlags.LAST);
  }

  /** The table's next placement may write from this transaction on, and has higher seqs. */
  void handOver() {
    isHandedOver |= lost != null && !lane.hasTable();
    release();
    payForLostHistory();
    isHandedOver |= lane.writesEvents();
  }

  private void payForLostHistory() {
    if (owed != null && lost != null) {
      lane.output.emitter.raiseEarlySeq(lost.seqBase);
      pay(lost.events());
      held.release(RecordFlags.LAST);
      lost = null;
    }
  }

  private void pay(Lane to) {
    if (owed == null) {
      return;
    }
    if (owed.lost) {
      lane.output.emitter.skipEarlyStrays();
    }
    ShardContext shard = lane.shard;
    Lane present = shard.stamp(to);
    EventsGap gap = new EventsGap(lane.output.emitter.takeEarly(), shard.pos(), owed.from, owed.to);
    held.hold(ending -> shard.output.gap(present, gap, ending));
    owed = null;
  }
}

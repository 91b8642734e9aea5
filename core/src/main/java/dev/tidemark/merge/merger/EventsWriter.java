package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.SinkKey;
import dev.tidemark.output.Change;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import java.util.List;
import java.util.Optional;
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
   * @param formerKey that of its events' Kafka keys, while its table has no primary key
   * @param formerRoot the relation under which its table got the topic, if it has other parents now
   */
  record Saved(
      @Nullable Owed owed,
      boolean handedOver,
      @Nullable Lost lost,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventsTopic awaited,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SinkKey formerKey,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long formerRoot) {}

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

  private static final Saved NOTHING = new Saved(null, false, null, null, null, 0);

  private final LaneState lane;
  private final HeldRecord held;
  private @Nullable Owed owed;
  private boolean isHandedOver;
  private @Nullable Lost lost;
  private @Nullable EventsTopic awaited;
  private @Nullable SinkKey formerKey;
  private long formerRoot;

  /** Whether its latest event has gone out before it was known to be the transaction's last. */
  private boolean lacksAnEnd;

  /** Whether the lane's events have become {@link Events.Missing} in the present transaction. */
  private boolean hasStopped;

  EventsWriter(LaneState lane, @Nullable Saved saved) {
    this.lane = lane;
    owed = saved == null ? null : saved.owed();
    isHandedOver = saved != null && saved.handedOver();
    lost = saved == null ? null : saved.lost();
    awaited = saved == null ? null : saved.awaited();
    formerKey = saved == null ? null : saved.formerKey();
    formerRoot = saved == null ? 0 : saved.formerRoot();
    held = new HeldRecord((to, change, ending) -> lane.shard.output.event(to, change, ending));
  }

  /** Null if there is nothing to save. */
  @Nullable Saved save() {
    Saved saved = new Saved(owed, isHandedOver, lost, awaited, formerKey, formerRoot);
    return saved.equals(NOTHING) ? null : saved;
  }

  /**
   * What the events of the lane's next table are encoded by. A sink that goes by key stops for good
   * at a record with none, so they keep their Kafka keys for as long as those columns last.
   */
  Capture encoding(EventsTopic topic, Capture next) {
    Capture events = topic.capture(next);
    if (lane.hasTable()) {
      Lane last = lane.table().events();
      formerKey =
          last != null
                  && next.shape().key().isEmpty()
                  && EventsTopic.areSame(topic, lane.eventsTopic())
              ? last.capture().sinkKey().orElse(formerKey)
              : null;
    }
    return Optional.ofNullable(formerKey)
        .flatMap(key -> key.in(next.shape()))
        .map(keyed -> events.with(keyed, List.of()))
        .orElse(events);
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
      formerRoot = 0;
    }
  }

  /**
   * Call before the lane's table has the parents that DDL has given it, and any {@link #redirect}.
   */
  void noteOtherParents() {
    formerRoot = formerRoot == 0 && isInTopicOfRoot() ? root() : formerRoot;
  }

  /** A mark brings the topic that its table's present parents give it. */
  void noteStart() {
    formerRoot = 0;
  }

  /** Whether a sink of this root's topic may have rows of its table. */
  boolean feeds(String topic) {
    return lane.writesEvents()
        && topic.equals(requireNonNull(lane.eventsTopic()).topic())
        && !(lane.events() instanceof Events.Vacant)
        && !(lane.work() instanceof Work.Retired)
        && !isDetached();
  }

  private boolean isInTopicOfRoot() {
    Lane to = lane.table().events();
    return to != null
        && requireNonNull(lane.eventsTopic()).ofRoot()
        && !to.capture().shape().key().isEmpty();
  }

  /** Whether it still writes to the topic of a root that its table has left. */
  private boolean isDetached() {
    return formerRoot != 0 && formerRoot != root() && isInTopicOfRoot();
  }

  private long root() {
    Attachment leaf = lane.table().capture().shape().attachment();
    return leaf == null ? 0 : leaf.root();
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

  void truncate() {
    if (isDetached()) {
      truncateAsAGap();
    } else if (isInTopicOfRoot()) {
      lane.shard.rootEvents.truncate(lane);
    } else {
      change(null, null);
    }
  }

  /** Unless every partition is empty, a sink cannot be told which rows to delete. */
  void truncateInRoot(boolean isWhole) {
    if (isWhole) {
      change(null, null);
    } else {
      truncateAsAGap();
      lane.gaps.announce(lane.shard.pos() - 1, lane.shard.pos());
      lane.shard.mustSave = true;
    }
  }

  private void truncateAsAGap() {
    Lane to = requireNonNull(lane.table().events());
    long pos = lane.shard.pos();
    pay(to);
    hold(to, new EventsGap(lane.output.emitter.takeEarly(), pos, pos - 1, pos, true));
  }

  /** With neither image it is a truncate. */
  void change(@Nullable Slice before, @Nullable Slice after) {
    Lane to = requireNonNull(lane.table().events());
    if (!RecordLimit.admits(to.capture(), before, after)) {
      change(before, null);
      change(null, after);
      return;
    }
    if (isInTopicOfRoot()) {
      lane.shard.rootEvents.makeWayFor(lane);
    }
    pay(to);
    lane.shard.writtenEvents++;
    lacksAnEnd = false;
    Change.Origin origin = isDetached() ? Change.Origin.DETACHED : null;
    held.hold(lane.shard.stamp(to), lane.output.emitter.earlyChange(before, after, origin));
  }

  /** Another partition's event must follow its latest, so that cannot wait for the commit. */
  void releaseEarly() {
    lacksAnEnd |= held.release(RecordFlags.MORE);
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
    if (lacksAnEnd) {
      // An empty gap ends the table's part of the transaction.
      owe(lane.shard.pos(), lane.shard.pos());
    }
    hasStopped = false;
    lacksAnEnd = false;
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
    hold(to, new EventsGap(lane.output.emitter.takeEarly(), lane.shard.pos(), owed.from, owed.to));
    owed = null;
  }

  private void hold(Lane to, EventsGap gap) {
    Lane present = lane.shard.stamp(to);
    held.hold(ending -> lane.shard.output.gap(present, gap, ending));
    lacksAnEnd = false;
  }
}

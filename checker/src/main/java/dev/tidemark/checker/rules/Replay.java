package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import dev.tidemark.checker.evidence.Timeline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays one table's history and its output side by side, and stops to judge the rows and the events
 * at every position where either moves.
 */
final class Replay {
  private final Evidence.Table table;
  private final Stretch tenure;
  private final Causes causes;
  private final Spool.Reader history;
  private final List<LaneCursor> lanes;
  private final Consumer<String> broken;
  private final List<Stretch> unrecorded;
  private final Set<Stretch> gaps = new LinkedHashSet<>();
  private final RowRules rows;
  private final BusinessEvents events;
  private final @Nullable EventsTopicRules eventsTopic;
  private final boolean compacted;
  private final BitSet live = new BitSet();

  /** Above it even a table that waits or has failed owes an event or a gap for each change. */
  private final long startPos;

  private @Nullable SourceChange nextChange;

  Replay(
      Evidence.Table table,
      Stretch tenure,
      Evidence.Context context,
      Spool.Reader history,
      List<LaneCursor> lanes,
      RowLanes rowLanes,
      @Nullable EventsTopicRules eventsTopic,
      Consumer<String> broken) {
    this.eventsTopic = eventsTopic;
    this.table = table;
    this.tenure = tenure;
    this.history = history;
    this.lanes = lanes;
    this.broken = broken;
    causes = context.causes();
    unrecorded = new ArrayList<>(context.unrecorded());
    // Only a test that writes its own history, or witnesses DDL, knows the very position of each
    // rewrite.
    boolean emptiesByDeletes =
        (causes.complete() || causes.witnessesDdl())
            && lanes.stream().anyMatch(lane -> lane.debezium);
    rows =
        new RowRules(
            lanes.size(),
            rowLanes,
            causes.disturbedFrom(table.name()),
            emptiesByDeletes,
            new Parts(context.chunkBytes()),
            broken);
    events = new BusinessEvents(lanes.size() > 1, new TableOrder(causes.complete()));
    startPos =
        causes.complete()
            ? lanes.stream().mapToLong(LaneCursor::startPos).max().orElseThrow()
            : causes.witnessedPos();
    Evidence.Output asked = context.outputs().get(table.name());
    compacted = asked != null && asked.compacted();
    nextChange = SourceChange.next(history);
  }

  Evidence.Totals run() {
    for (int index = 0; index < lanes.size(); index++) {
      gaps.addAll(lanes.get(index).timeline.gaps());
      skipEarlierEpochs(index);
    }
    long horizon = table.reached().stream().min(Long::compare).orElse(Long.MIN_VALUE);
    for (long pos = nextPos(); pos <= horizon; pos = nextPos()) {
      step(pos);
    }
    step(horizon);
    Evidence.Totals totals =
        rows.totals(eventsTopic == null ? events.owedAndTold() : eventsTopic.matched());
    return table.left() ? new Evidence.Totals(0, 0, totals.events(), 0) : totals;
  }

  /** Output from before a restore still counts as rows, but belongs to another history. */
  private void skipEarlierEpochs(int index) {
    LaneCursor lane = lanes.get(index);
    Report first = lane.timeline.firstOfEpoch();
    if (first == null) {
      return;
    }
    unrecorded.add(new Stretch(Long.MIN_VALUE, first.pos()));
    lane.takeRecords(
        record -> record.seq() <= first.seq(),
        record -> {
          rows.apply(record, index, false);
          rows.forgetPosition();
        });
    lane.takeEarly(record -> record.seq() <= first.earlySeq(), _ -> {});
    if (eventsTopic != null && index == 0) {
      eventsTopic.skipThrough(first.earlySeq());
    }
  }

  private long nextPos() {
    long pos = nextChange == null ? Long.MAX_VALUE : nextChange.pos();
    pos = eventsTopic == null ? pos : Math.min(pos, eventsTopic.nextPos());
    for (LaneCursor lane : lanes) {
      pos = Math.min(pos, lane.nextPos());
    }
    return pos;
  }

  private void step(long pos) {
    boolean own = tenure.from() < pos && pos <= tenure.to();
    boolean emptied = false;
    for (; nextChange != null && nextChange.pos() <= pos; nextChange = SourceChange.next(history)) {
      rows.apply(nextChange);
      emptied |= nextChange.kind() == SourceChange.Kind.TRUNCATE;
      if (own && nextChange.kind() == SourceChange.Kind.WRITE) {
        events.happened(nextChange);
      }
      if (own && eventsTopic != null) {
        eventsTopic.happened(nextChange);
      }
    }
    boolean hidden = causes.declares(Causes.Kind.HIDDEN_DDL, table.name(), pos);
    Timeline.Promise weakest = Timeline.Promise.LIVE;
    boolean owed = true;
    for (int index = 0; index < lanes.size(); index++) {
      Timeline.Phase phase = advance(index, pos, hidden);
      weakest = phase.promise().compareTo(weakest) < 0 ? phase.promise() : weakest;
      live.set(index, phase.promise() == Timeline.Promise.LIVE);
      owed &= phase.owesEvents();
    }
    if (weakest != Timeline.Promise.COPYING || hidden) {
      rows.endCopy();
    }
    if (emptied && causes.witnessesDdl()) {
      // A migration's own writes are emitted as they were made, before its DDL changed their rows.
      rows.forgetTouchedRows();
    }
    if ((table.exists() || causes.witnessesDdl()) && !Stretch.anyHolds(unrecorded, pos)) {
      if (own && !hidden) {
        boolean byPage = lanes.stream().anyMatch(lane -> lane.timeline.copiesByPageAt(pos));
        boolean repairing = lanes.stream().anyMatch(lane -> lane.timeline.repairsAt(pos));
        rows.judge(pos, live, weakest == Timeline.Promise.COPYING, byPage, repairing);
      }
      // A move costs no event, so a moved table owes each that no report has disclaimed.
      boolean moved =
          table.placement() > 0 && lanes.stream().noneMatch(lane -> lane.disclaims(pos));
      judgeEvents(pos, owed || moved || pos > startPos);
    } else if (eventsTopic != null) {
      eventsTopic.check(pos, false, false);
    }
    rows.forgetPosition();
    events.clear();
  }

  private Timeline.Phase advance(int index, long pos, boolean hidden) {
    LaneCursor lane = lanes.get(index);
    if (lane.enterPhaseOf(pos)) {
      rows.endCopy();
    }
    // In debezium a move is a fresh copy, after which no record says exact.
    boolean fresh = lane.debezium && table.placement() > 0;
    boolean mustSayExact =
        !hidden && !compacted && !fresh && lane.phase().promise() == Timeline.Promise.LIVE;
    lane.takeRecords(
        record -> record.pos() <= pos,
        record -> {
          rows.apply(record, index, hidden);
          if (record.commit() != 0) {
            events.told(record);
          }
          if (record.exact() && compacted) {
            broken.accept("seq " + record.seq() + " is marked exact in a compacted topic");
          }
          if (record.last() && !record.exact() && mustSayExact) {
            broken.accept(
                "seq " + record.seq() + " is not marked exact, though progress says live");
          }
        });
    lane.takeEarly(
        record -> record.pos() <= pos,
        record -> {
          if (eventsTopic != null && !Stretch.anyHolds(gaps, record.pos())) {
            broken.accept("early has seq " + record.seq() + " of a table with an events topic");
          }
          if (!record.truncates()) {
            events.told(record);
          }
        });
    return lane.phase();
  }

  /** A gap that is announced only later is too late for a consumer that has gone past it. */
  private void judgeEvents(long pos, boolean owed) {
    if (eventsTopic != null) {
      // A gap that is still open has only the record of its beginning.
      Report last = table.lanes().getFirst().latest();
      boolean isOpen = last != null && pos > last.eventsTo();
      eventsTopic.check(pos, true, owed && !isOpen);
      var _ = events.check(pos, false, broken);
      return;
    }
    boolean inGap = Stretch.anyHolds(gaps, pos);
    boolean missing = events.check(pos, owed && !inGap, broken);
    if (missing && owed && inGap && lanes.stream().noneMatch(lane -> lane.disclaims(pos))) {
      broken.accept("progress passed pos " + pos + ", which lacks events, before it told of a gap");
    }
  }
}

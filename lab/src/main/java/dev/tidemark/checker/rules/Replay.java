package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import dev.tidemark.checker.evidence.Timeline;
import dev.tidemark.checker.evidence.Timeline.Phase;
import dev.tidemark.checker.evidence.Timeline.Promise;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays one table's history and its output side by side, and stops to judge at every position where
 * either moves.
 *
 * <p>The checker does not know which part of a table is covered, and need not. A record may touch a
 * row only if it is covered, so the row must then equal the source, and go on doing so until that
 * copy ends. A row that no record has touched stays at zero in a first copy, and frozen in a
 * repair.
 */
final class Replay {
  /** One lane's records, read forwards. */
  static final class Lane {
    private final Timeline timeline;
    private final Spool.Reader records;
    private final Spool.Reader early;
    private @Nullable Received nextRecord;
    private @Nullable Received nextEarly;
    private int phase;

    Lane(Timeline timeline, Spool.Reader records, Spool.Reader early) {
      this.timeline = timeline;
      this.records = records;
      this.early = early;
      nextRecord = Received.next(records);
      nextEarly = Received.next(early);
    }

    private long nextPhaseFrom() {
      List<Phase> phases = timeline.phases();
      return phase + 1 < phases.size() ? phases.get(phase + 1).from() : Long.MAX_VALUE;
    }

    private Phase phase() {
      return timeline.phases().get(phase);
    }
  }

  private final Evidence.Table table;
  private final Spool.Reader history;
  private final List<Lane> lanes;
  private final Consumer<String> broken;
  private final List<Stretch> unrecorded;
  private final Set<Stretch> gaps = new LinkedHashSet<>();
  private final RowCounts counts = new RowCounts();
  private final BusinessEvents events;
  private final Longs emitted = new Longs();
  private final Longs written = new Longs();
  private @Nullable SourceChange nextChange;
  private boolean claimedExact;
  private boolean differenceReported;
  private long comparisons;

  Replay(Evidence.Table table, Spool.Reader history, List<Lane> lanes, Consumer<String> broken) {
    this.table = table;
    this.history = history;
    this.lanes = lanes;
    this.broken = broken;
    unrecorded = new ArrayList<>(table.unrecorded());
    events = new BusinessEvents(lanes.size() > 1);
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
    return new Evidence.Totals(counts.outputRows(), comparisons, 0);
  }

  /** Output from before a restore still counts as rows, but belongs to another history. */
  private void skipEarlierEpochs(int index) {
    Lane lane = lanes.get(index);
    Report first = lane.timeline.firstOfEpoch();
    if (first == null) {
      return;
    }
    unrecorded.add(new Stretch(Long.MIN_VALUE, first.pos()));
    while (lane.nextRecord != null && lane.nextRecord.seq() <= first.seq()) {
      apply(lane.nextRecord, index);
      lane.nextRecord = Received.next(lane.records);
      forgetPosition();
    }
    while (lane.nextEarly != null && lane.nextEarly.seq() <= first.earlySeq()) {
      lane.nextEarly = Received.next(lane.early);
    }
  }

  private long nextPos() {
    long pos = nextChange == null ? Long.MAX_VALUE : nextChange.pos();
    for (Lane lane : lanes) {
      pos = Math.min(pos, lane.nextPhaseFrom());
      pos = lane.nextRecord == null ? pos : Math.min(pos, lane.nextRecord.pos());
      pos = lane.nextEarly == null ? pos : Math.min(pos, lane.nextEarly.pos());
    }
    return pos;
  }

  private void step(long pos) {
    for (; nextChange != null && nextChange.pos() <= pos; nextChange = SourceChange.next(history)) {
      apply(nextChange);
    }
    Promise promise = Promise.LIVE;
    boolean owed = !Stretch.anyHolds(gaps, pos);
    for (int index = 0; index < lanes.size(); index++) {
      Phase phase = advance(index, pos);
      promise = phase.promise().compareTo(promise) < 0 ? phase.promise() : promise;
      owed &= phase.owesEvents();
    }
    if (promise != Promise.COPYING) {
      counts.unsettleAll();
    }
    if (table.exists() && !Stretch.anyHolds(unrecorded, pos)) {
      judge(pos, promise);
      events.check(pos, owed, broken);
    }
    forgetPosition();
  }

  private Phase advance(int index, long pos) {
    Lane lane = lanes.get(index);
    while (lane.nextPhaseFrom() <= pos) {
      lane.phase++;
      if (lane.phase().promise() == Promise.UNSURE) {
        counts.unsettleAll();
      }
    }
    for (Received next = lane.nextRecord;
        next != null && next.pos() <= pos;
        next = lane.nextRecord) {
      apply(next, index);
      if (next.last() && !next.exact() && lane.phase().promise() == Promise.LIVE) {
        broken.accept("seq " + next.seq() + " is not marked exact, though progress says live");
      }
      lane.nextRecord = Received.next(lane.records);
    }
    for (Received next = lane.nextEarly; next != null && next.pos() <= pos; next = lane.nextEarly) {
      if (!next.truncates()) {
        events.told(next);
      }
      lane.nextEarly = Received.next(lane.early);
    }
    return lane.phase();
  }

  private void apply(SourceChange change) {
    if (change.kind() == SourceChange.Kind.TRUNCATE) {
      counts.emptySource();
      counts.unsettleAll();
      return;
    }
    boolean write = change.kind() == SourceChange.Kind.WRITE;
    if (write) {
      events.happened(change);
    }
    addToSource(change.before(), -1, write);
    addToSource(change.after(), 1, write);
  }

  private void addToSource(long row, int count, boolean write) {
    if (row != RowIdentity.NONE) {
      counts.addToSource(row, count);
      if (write) {
        written.add(row);
      }
    }
  }

  private void apply(Received record, int lane) {
    claimedExact |= record.exact();
    if (record.truncates()) {
      counts.emptyOutput(lane);
      return;
    }
    if (record.commit() != 0) {
      events.told(record);
    }
    if (record.before() != RowIdentity.NONE) {
      counts.addToOutput(record.before(), -record.count(), lane);
      emitted.add(record.before());
      if (counts.inOutput(record.before()) < 0) {
        broken.accept("seq " + record.seq() + " makes a count negative at pos " + record.pos());
      }
    }
    if (record.after() != RowIdentity.NONE) {
      counts.addToOutput(record.after(), record.count(), lane);
      emitted.add(record.after());
    }
  }

  private void judge(long pos, Promise promise) {
    if (claimedExact || promise == Promise.LIVE) {
      comparisons++;
      if (counts.unequal() > 0 && !differenceReported) {
        differenceReported = true;
        broken.accept(
            "%s at pos %d, but %d rows differ; %s"
                .formatted(
                    claimedExact ? "exact" : "live",
                    pos,
                    counts.unequal(),
                    describe(counts.anyUnequal())));
      }
      return;
    }
    for (int index = 0; index < emitted.size(); index++) {
      long row = emitted.get(index);
      requireEqual(row, pos, "a row was emitted with a wrong count");
      if (promise == Promise.COPYING) {
        counts.settle(row);
      }
    }
    for (int index = 0; index < written.size(); index++) {
      if (counts.settled(written.get(index))) {
        requireEqual(written.get(index), pos, "a row that was copied missed a change");
      }
    }
  }

  private void requireEqual(long row, long pos, String otherwise) {
    if (counts.inSource(row) != counts.inOutput(row)) {
      broken.accept(otherwise + " at pos " + pos + "; " + describe(row));
    }
  }

  private String describe(long row) {
    return "row %016x has %d copies in the source and %d in the output"
        .formatted(row, counts.inSource(row), counts.inOutput(row));
  }

  private void forgetPosition() {
    emitted.clear();
    written.clear();
    events.clear();
    claimedExact = false;
  }
}

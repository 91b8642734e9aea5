package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Timeline;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How far a {@link Replay} has come in one lane's records and reports. */
final class LaneCursor {
  final Timeline timeline;
  final boolean debezium;
  private final Spool.Reader records;
  private final Spool.Reader early;
  private final List<Timeline.Span> spans;
  private @Nullable Received nextRecord;
  private @Nullable Received nextEarly;
  private int phase;
  private int span;

  LaneCursor(Timeline timeline, Spool.Reader records, Spool.Reader early, boolean debezium) {
    this.timeline = timeline;
    this.records = records;
    this.early = early;
    this.debezium = debezium;
    spans = timeline.spans();
    nextRecord = Received.next(records);
    nextEarly = Received.next(early);
  }

  /** The next position at which the lane has a record or begins a phase. */
  long nextPos() {
    long pos = nextPhaseFrom();
    pos = nextRecord == null ? pos : Math.min(pos, nextRecord.pos());
    return nextEarly == null ? pos : Math.min(pos, nextEarly.pos());
  }

  void takeRecords(Predicate<Received> due, Consumer<Received> taker) {
    for (; nextRecord != null && due.test(nextRecord); nextRecord = Received.next(records)) {
      taker.accept(nextRecord);
    }
  }

  void takeEarly(Predicate<Received> due, Consumer<Received> taker) {
    for (; nextEarly != null && due.test(nextEarly); nextEarly = Received.next(early)) {
      taker.accept(nextEarly);
    }
  }

  /** Returns whether a new copy may have begun on the way to this position. */
  boolean enterPhaseOf(long pos) {
    boolean restarted = false;
    while (nextPhaseFrom() <= pos) {
      phase++;
      restarted |= phase().promise() == Timeline.Promise.UNSURE;
    }
    return restarted;
  }

  private long nextPhaseFrom() {
    List<Timeline.Phase> phases = timeline.phases();
    return phase + 1 < phases.size() ? phases.get(phase + 1).from() : Long.MAX_VALUE;
  }

  Timeline.Phase phase() {
    return timeline.phases().get(phase);
  }

  /** Whether the first report that passes this position says that it may have no events. */
  boolean disclaims(long pos) {
    while (span < spans.size() && spans.get(span).lastPos() < pos) {
      span++;
    }
    return span < spans.size() && spans.get(span).first().disclaims(pos);
  }

  /** The position of the first report in which the lane had started. */
  long startPos() {
    return spans.stream()
        .map(Timeline.Span::first)
        .filter(report -> !report.state().equals("pending"))
        .mapToLong(Report::pos)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}

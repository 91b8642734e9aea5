package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import dev.tidemark.checker.evidence.Timeline;
import java.util.List;
import java.util.function.Consumer;

/**
 * A fault to a node costs only time. So where a test has declared all that it did, a lane has no
 * gap, failure, repair, truncate or jump without a cause.
 *
 * @param movedPos from here on the lane is emptied, as its table has another placement
 */
record CauseRules(String table, long movedPos, Causes causes, Consumer<String> broken) {
  private static final List<Causes.Kind> CAUSES_OF_GAPS =
      List.of(Causes.Kind.LOST_LOG, Causes.Kind.LOST_TOPIC, Causes.Kind.UNPUBLISHED);

  void checkReports(Timeline timeline, long reached) {
    for (Stretch gap : timeline.gaps()) {
      if (CAUSES_OF_GAPS.stream().noneMatch(kind -> covers(kind, gap.from(), gap.to()))) {
        broken.accept("a gap from " + gap.from() + " to " + gap.to() + " without a cause");
      }
    }
    boolean wasLive = false;
    for (Timeline.Span span : timeline.spans()) {
      Report report = span.first();
      boolean readAgain = !report.live() && (wasLive || report.state().equals("repairing"));
      boolean unexcused =
          report.state().equals("failed")
              && !covers(Causes.Kind.UNPUBLISHED, report.pos(), Math.min(span.lastPos(), reached));
      if (unexcused
          || (readAgain && report.pos() < Math.min(movedPos, causes.disturbedFrom(table)))) {
        broken.accept(report.state() + " at pos " + report.pos() + " without a cause");
      }
      wasLive |= report.live();
    }
  }

  private boolean covers(Causes.Kind kind, long fromPos, long toPos) {
    return causes.declares(kind, table, fromPos) && causes.declares(kind, table, toPos);
  }

  /** Each truncate or rewrite in the source is the cause of at most one truncate. */
  void checkRecords(Spool.Reader records, Spool.Reader history) {
    SourceChange change = SourceChange.next(history);
    long truncatesLeft = 0;
    boolean sourceLostARow = false;
    Received previous = null;
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      for (; change != null && change.pos() <= next.pos(); change = SourceChange.next(history)) {
        boolean emptied = change.kind() == SourceChange.Kind.TRUNCATE;
        truncatesLeft += emptied ? 1 : 0;
        sourceLostARow |= emptied || change.before() != RowIdentity.NONE;
      }
      if (next.pos() >= movedPos && (previous == null || previous.pos() < movedPos)) {
        truncatesLeft++;
        sourceLostARow = true;
      }
      if (previous != null && next.pos() < previous.pos()) {
        broken.accept("pos falls at seq " + next.seq() + " without a cause");
      }
      if (next.truncates() && !causes.declares(Causes.Kind.LOST_TOPIC, table, next.pos())) {
        if (--truncatesLeft < 0) {
          broken.accept("a truncate at seq " + next.seq() + " without a cause");
        }
        if (next.seq() != (previous == null ? 0 : previous.seq()) + 1) {
          broken.accept("a jump to seq " + next.seq() + " without a cause");
        }
      }
      // A repair emits only the difference, so it takes nothing from a table that has only grown.
      if (next.before() != RowIdentity.NONE && !sourceLostARow) {
        broken.accept("seq " + next.seq() + " takes a row away without a cause");
      }
      previous = next;
    }
  }
}

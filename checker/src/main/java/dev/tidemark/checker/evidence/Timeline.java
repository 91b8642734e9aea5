package dev.tidemark.checker.evidence;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a lane has promised at each position, as far as its reports tell. A report is made once per
 * commit, so a change of state is only known to lie between two reports.
 */
public final class Timeline {
  /** From the weakest promise to the strongest. */
  public enum Promise {
    /** The output may be frozen, or a new copy may have begun. */
    UNSURE,
    /** One copy or repair goes on throughout, so what it has put right stays right. */
    COPYING,
    LIVE
  }

  /** With {@code owesEvents}, every change outside a gap must appear as a business event. */
  public record Phase(long from, Promise promise, boolean owesEvents) {}

  /**
   * Reports in a row that agree on the state and the gaps.
   *
   * @param lastPos the position of the last of them, which may be one that left the lane out
   */
  public record Span(Report first, long lastPos) {}

  private final List<Span> endedSpans = new ArrayList<>();
  private @Nullable Report firstOfSpan;
  private final List<Phase> phases = new ArrayList<>();
  private final Set<Stretch> gaps = new LinkedHashSet<>();

  /** By generation, the position of the first report after each copy by page. */
  private final NavigableMap<Long, Long> copiesByPage = new TreeMap<>();

  /** By generation, whether a report has called it a repair. */
  private final NavigableMap<Long, Boolean> repairs = new TreeMap<>();

  private @Nullable Report latest;
  private @Nullable Report firstOfEpoch;
  private int copies;

  /** Where its events ended before it last started blank, which the lane itself cannot know. */
  private long blankPos;

  public Timeline() {
    phases.add(new Phase(Long.MIN_VALUE, Promise.UNSURE, false));
  }

  /**
   * Whether it may be in a copy by page at this position, and so have only some copies of a row.
   */
  public boolean copiesByPageAt(long pos) {
    Map.Entry<Long, Long> copy = copiesByPage.floorEntry(pos);
    return copy != null && pos <= copy.getValue();
  }

  /** Whether the latest copy by this position began from earlier rows. */
  public boolean repairsAt(long pos) {
    Map.Entry<Long, Boolean> copy = repairs.floorEntry(pos);
    return copy != null && copy.getValue();
  }

  public void add(Report report) {
    Report previous = latest;
    latest = report;
    if (previous != null && previous.isFirstCopyByPage()) {
      copiesByPage.put(previous.generation(), report.pos());
    }
    if (report.isFirstCopyByPage()) {
      copiesByPage.put(report.generation(), Long.MAX_VALUE);
    }
    if (previous != null && previous.epoch() != report.epoch()) {
      firstOfEpoch = report;
      phases.subList(1, phases.size()).clear();
      gaps.clear();
      repairs.clear();
      endedSpans.clear();
      firstOfSpan = null;
    }
    repairs.merge(report.generation(), report.state().equals("repairing"), Boolean::logicalOr);
    if (previous == null || firstOfSpan == null) {
      firstOfSpan = report;
    } else if (!report.sameStateAs(previous)) {
      endedSpans.add(new Span(firstOfSpan, Math.max(previous.pos(), report.previousPos())));
      firstOfSpan = report;
    }
    if (report.gapTo() != 0) {
      gaps.add(new Stretch(report.gapFrom() == 0 ? blankPos : report.gapFrom(), report.gapTo()));
    }
    boolean owed = phases.getLast().owesEvents() && !report.stopped();
    boolean running = report.live() || report.copying();
    boolean restarted = previous == null || previous.generation() != report.generation();
    boolean goesOn =
        previous != null
            && report.sameStateAs(previous)
            && report.alterations() > previous.alterations();
    if (running && !goesOn && (restarted || phases.getLast().promise() == Promise.UNSURE)) {
      copies++;
    }
    if (restarted || !running) {
      begin(report.previousPos() + 1, Promise.UNSURE, owed);
    }
    if (report.streaming()) {
      begin(Math.max(report.pos(), report.generation()), Promise.UNSURE, true);
    }
    if (running) {
      Promise promise = report.live() ? Promise.LIVE : Promise.COPYING;
      begin(Math.max(report.pos(), report.generation()), promise, owed || !report.waiting());
    }
  }

  /**
   * Its shard starts blank, having come to this position. With {@code holdsToIt}, a gap from zero
   * then excuses none of the events that the lane had vouched for.
   */
  public void end(long pos, boolean holdsToIt) {
    Report last = requireNonNull(latest).ended(pos);
    add(last);
    if (holdsToIt && last.eventsTo() > 0) {
      blankPos = last.eventsTo();
    }
  }

  private void begin(long from, Promise promise, boolean owesEvents) {
    Phase current = phases.getLast();
    if (current.promise() != promise || current.owesEvents() != owesEvents) {
      phases.add(new Phase(Math.max(from, current.from()), promise, owesEvents));
    }
  }

  public List<Phase> phases() {
    return phases;
  }

  /** Those of the present epoch. The last has no end yet. */
  public List<Span> spans() {
    List<Span> spans = new ArrayList<>(endedSpans);
    if (firstOfSpan != null) {
      spans.add(new Span(firstOfSpan, Long.MAX_VALUE));
    }
    return spans;
  }

  public Set<Stretch> gaps() {
    return gaps;
  }

  public @Nullable Report latest() {
    return latest;
  }

  /** The first report since the source was restored or replaced; null if it never was. */
  public @Nullable Report firstOfEpoch() {
    return firstOfEpoch;
  }

  /** How many copies or repairs followed the first copy. */
  public int recopies() {
    return Math.max(0, copies - 1);
  }
}

package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.SourceChange;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An events topic has each change of its table once, whole and in the source's order, or a gap
 * record that covers it. No report excuses a missing one.
 */
final class EventsTopicRules {
  private final Spool.Reader records;
  private final Consumer<String> broken;
  private final List<Stretch> gaps = new ArrayList<>();

  private @Nullable Received next;
  private boolean isLacking;
  private long matched;

  /** It reads the topic twice, so {@code first} and {@code second} have the same records. */
  EventsTopicRules(Spool.Reader first, Spool.Reader second, long base, Consumer<String> broken) {
    this.broken = broken;
    records = second;
    Received previous = null;
    for (Received one = Received.next(first); one != null; one = Received.next(first)) {
      checkPair(previous == null ? base : previous.seq(), previous, one);
      if (one.isGap()) {
        gaps.add(new Stretch(one.before(), one.after()));
      }
      previous = one;
    }
    advance();
  }

  /** The seqs that the topic jumps over, which aborted records may bear. */
  static List<Stretch> skipped(Spool.Reader records) {
    List<Stretch> skipped = new ArrayList<>();
    long last = 0;
    for (Received one = Received.next(records); one != null; one = Received.next(records)) {
      if (one.seq() > last + 1) {
        skipped.add(new Stretch(last, one.seq() - 1));
      }
      last = one.seq();
    }
    return skipped;
  }

  /** Passes over the records of earlier epochs, which end at this seq. */
  void skipThrough(long seq) {
    while (next != null && next.seq() <= seq) {
      advance();
    }
  }

  long nextPos() {
    return next == null ? Long.MAX_VALUE : next.pos();
  }

  /** Takes the source's steps in their order. */
  void happened(SourceChange change) {
    boolean truncates = change.kind() == SourceChange.Kind.TRUNCATE;
    if (!truncates && change.kind() != SourceChange.Kind.WRITE) {
      return;
    }
    boolean isNext =
        next != null
            && next.pos() == change.pos()
            && next.before() == change.before()
            && next.after() == change.after()
            && (truncates || next.commit() == change.commit());
    if (isNext) {
      matched++;
      advance();
    } else {
      // The history also begins anew where DDL has rewritten the table, with no commit of its own.
      isLacking |= !truncates || change.commit() != 0;
    }
  }

  /** Ends a position. Unless it was {@code recorded}, the source's changes there are not known. */
  void check(long pos, boolean recorded, boolean owed) {
    if (recorded && nextPos() <= pos) {
      broken.accept(
          "an event at pos %d is invented, altered, repeated, halved or out of order"
              .formatted(pos));
    } else if (recorded && isLacking && owed && !Stretch.anyHolds(gaps, pos)) {
      broken.accept("a change at pos " + pos + " has neither an event nor a gap record");
    }
    while (nextPos() <= pos && next != null) {
      advance();
    }
    isLacking = false;
  }

  long matched() {
    return matched;
  }

  private void advance() {
    do {
      next = Received.next(records);
    } while (next != null && next.isGap());
  }

  private void checkPair(long lastSeq, @Nullable Received previous, Received record) {
    if (record.seq() <= lastSeq || (record.seq() > lastSeq + 1 && !record.isGap())) {
      broken.accept("seq " + record.seq() + " came where " + (lastSeq + 1) + " was due");
    }
    if (record.isGap()) {
      return;
    }
    boolean isChange = record.commit() != 0 || record.truncates();
    if (record.exact() || record.count() != 1 || !isChange) {
      broken.accept("seq " + record.seq() + " is not a plain change");
    }
    if (previous != null
        && !previous.isGap()
        && (record.pos() < previous.pos() || previous.last() != (record.pos() != previous.pos()))) {
      broken.accept("pos or last is wrong between seq " + previous.seq() + " and the next");
    }
  }
}

package dev.tidemark.checker;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rules of order that one run of records must keep, whatever the source holds. */
final class LaneRules {
  private LaneRules() {}

  /** {@code reached} is the position up to which progress says the lane is complete. */
  static void checkTable(Spool.Reader records, long reached, Consumer<String> broken) {
    Received previous = null;
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      checkPair(previous, next, broken);
      previous = next;
    }
    if (previous != null && previous.pos() <= reached && !previous.last()) {
      broken.accept("seq " + previous.seq() + " ends its position but is not marked last");
    }
  }

  static void checkPair(@Nullable Received previous, Received next, Consumer<String> broken) {
    checkSeq(previous, next, broken);
    if (next.exact() && !next.last()) {
      broken.accept("seq " + next.seq() + " is exact but not last");
    }
    if (previous == null) {
      return;
    }
    if (next.pos() < previous.pos()) {
      if (!next.truncates()) {
        broken.accept(fall(previous, next));
      }
    } else if (previous.last() != (next.pos() != previous.pos())) {
      broken.accept("last is wrong on seq " + previous.seq() + " at pos " + previous.pos());
    }
  }

  /** The early topic has no truncate to announce a restored source, hence {@code mayFall}. */
  static void checkEarly(Spool.Reader records, boolean mayFall, Consumer<String> broken) {
    Received previous = null;
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      checkSeq(previous, next, broken);
      if (previous != null && next.pos() < previous.pos() && !mayFall) {
        broken.accept(fall(previous, next));
      }
      previous = next;
    }
  }

  private static void checkSeq(@Nullable Received previous, Received next, Consumer<String> out) {
    long expected = previous == null ? 1 : previous.seq() + 1;
    if (next.seq() < expected || (next.seq() > expected && !next.truncates())) {
      out.accept("seq " + next.seq() + " came where " + expected + " was due");
    }
  }

  private static String fall(Received previous, Received next) {
    return "pos falls from " + previous.pos() + " to " + next.pos() + " at seq " + next.seq();
  }
}

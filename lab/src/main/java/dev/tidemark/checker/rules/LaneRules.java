package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Spool;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rules of order that one run of records must keep, whatever the source holds. */
final class LaneRules {
  private LaneRules() {}

  /**
   * Returns the seqs that the lane jumped to. {@code reached} is the position up to which progress
   * says the lane is complete.
   */
  static Set<Long> checkTable(Spool.Reader records, long reached, Consumer<String> broken) {
    Received previous = null;
    Set<Long> jumps = new HashSet<>();
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      checkPair(previous, next, broken);
      if (next.seq() > seqAfter(previous)) {
        jumps.add(next.seq());
      }
      previous = next;
    }
    if (previous != null && previous.pos() <= reached && !previous.last()) {
      broken.accept("seq " + previous.seq() + " ends its position but is not marked last");
    }
    return jumps;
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

  /**
   * The early topic has no truncate of its own to announce a break. So its seq may jump only to
   * where the table's did, and its pos may fall if the source was restored.
   */
  static void checkEarly(
      Spool.Reader records, Set<Long> jumps, boolean mayFall, Consumer<String> broken) {
    Received previous = null;

    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      if (next.seq() < seqAfter(previous) || !jumps.contains(next.seq())) {
        checkSeq(previous, next, broken);
      }
      if (previous != null && next.pos() < previous.pos() && !mayFall) {
        broken.accept(fall(previous, next));
      }
      previous = next;
    }
  }

  private static void checkSeq(@Nullable Received previous, Received next, Consumer<String> out) {
    long expected = seqAfter(previous);
    if (next.seq() < expected || (next.seq() > expected && !next.truncates())) {
      out.accept("seq " + next.seq() + " came where " + expected + " was due");
    }
  }

  private static long seqAfter(@Nullable Received previous) {
    return previous == null ? 1 : previous.seq() + 1;
  }

  private static String fall(Received previous, Received next) {
    return "pos falls from " + previous.pos() + " to " + next.pos() + " at seq " + next.seq();
  }
}

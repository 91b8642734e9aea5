package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rules of order that one run of records must keep, whatever the source holds. */
final class LaneRules {
  private LaneRules() {}

  /**
   * Returns the seqs that the lane jumped over. {@code reached} is the position up to which
   * progress says the lane is complete.
   */
  static List<Stretch> checkTable(
      Spool.Reader records, long base, long reached, Consumer<String> broken) {
    Received previous = null;
    List<Stretch> skipped = new ArrayList<>();
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      checkPair(base, previous, next, broken);
      noteJump(base, previous, next, skipped);
      previous = next;
    }
    if (previous != null && previous.pos() <= reached && !previous.last()) {
      broken.accept("seq " + previous.seq() + " ends its position but is not marked last");
    }
    return skipped;
  }

  private static void noteJump(
      long base, @Nullable Received previous, Received next, List<Stretch> skipped) {
    if (next.seq() > seqAfter(base, previous)) {
      skipped.add(new Stretch(seqAfter(base, previous) - 1, next.seq() - 1));
    }
  }

  static boolean anyEndsAt(List<Stretch> skipped, long seq) {
    return skipped.stream().anyMatch(seqs -> seqs.to() == seq);
  }

  static void checkPair(
      long base, @Nullable Received previous, Received next, Consumer<String> broken) {
    checkSeq(base, previous, next, broken);
    if (next.exact() && !next.last()) {
      broken.accept("seq " + next.seq() + " is exact but not last");
    }
    if (previous == null) {
      return;
    }
    checkNumber(previous, next, broken);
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
  static List<Stretch> checkEarly(
      Spool.Reader records,
      long base,
      List<Stretch> tableSkipped,
      boolean mayFall,
      Consumer<String> broken) {
    List<Stretch> skipped = new ArrayList<>();
    Received previous = null;

    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      if (next.last() || next.exact() || next.read()) {
        broken.accept("seq " + next.seq() + " is not a plain change");
      }
      noteJump(base, previous, next, skipped);
      if (next.seq() < seqAfter(base, previous) || !anyEndsAt(tableSkipped, next.seq() - 1)) {
        checkSeq(base, previous, next, broken);
      }
      if (previous != null) {
        checkNumber(previous, next, broken);
      }
      if (previous != null && next.pos() < previous.pos() && !mayFall) {
        broken.accept(fall(previous, next));
      }
      previous = next;
    }
    return skipped;
  }

  private static void checkNumber(Received previous, Received next, Consumer<String> broken) {
    if (next.number() < previous.number() && (next.pos() == previous.pos() || next.number() == 0)) {
      broken.accept("the number falls at seq " + next.seq());
    }
  }

  private static void checkSeq(
      long base, @Nullable Received previous, Received next, Consumer<String> out) {
    long expected = seqAfter(base, previous);
    if (next.seq() < expected || (next.seq() > expected && !next.truncates())) {
      out.accept("seq " + next.seq() + " came where " + expected + " was due");
    }
  }

  private static long seqAfter(long base, @Nullable Received previous) {
    return previous == null ? base + 1 : previous.seq() + 1;
  }

  private static String fall(Received previous, Received next) {
    return "pos falls from " + previous.pos() + " to " + next.pos() + " at seq " + next.seq();
  }
}

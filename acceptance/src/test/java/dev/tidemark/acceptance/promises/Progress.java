package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Excuse;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Shape;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Each report's seq, rows and digest are those of the records up to its position. */
final class Progress {
  private Progress() {}

  static void check(History history, Verdict verdict) {
    for (Lane lane : History.lanes()) {
      List<Claim> claims = history.claimsOf(lane);
      List<Shape> shapes = history.shapesOf(lane);
      if (claims.isEmpty() || shapes.isEmpty() || !claims.getLast().live()) {
        verdict.broken(Promise.PROGRESS, "%s does not end live, with a schema", lane);
        continue;
      }
      // Trials only add columns, and trailing NULLs are no part of an image.
      checkLane(history, lane, claims, new Digest(shapes.getLast().columns()), verdict);
      if (claims.getLast().pos() < history.log().lastKey()) {
        verdict.broken(Promise.PROGRESS, "stops short of the last commit: %s", claims.getLast());
      }
    }
  }

  private static void checkLane(
      History history, Lane lane, List<Claim> claims, Digest sum, Verdict verdict) {
    Deque<Event> events = new ArrayDeque<>(history.eventsOf(lane));
    NavigableMap<Long, Long> earlySeqs = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    history.early.stream()
        .filter(e -> e.lane().equals(lane))
        .forEach(e -> earlySeqs.put(e.pos(), e.seq()));
    // Where a new consumer may begin.
    Set<Long> beginnings = new HashSet<>(Set.of(1L));
    long seq = 0;
    long pos = 0;
    for (Claim claim : claims) {
      if (claim.pos() < pos
          || (claim.state().equals("failed")
              && !history.excuses(Excuse.Cause.UNPUBLISHED, lane.table(), claim.pos()))) {
        verdict.broken(Promise.PROGRESS, "after position %d came %s", pos, claim);
      }
      pos = claim.pos();
      while (!events.isEmpty() && events.peek().pos() <= pos) {
        seq = events.peek().seq();
        if (events.peek().is("truncate")) {
          beginnings.add(seq);
        }
        sum.add(events.remove());
        if (sum.rows() == 0) {
          beginnings.add(seq + 1);
        }
      }
      if (!beginnings.contains(claim.firstSeq())) {
        verdict.broken(Promise.PROGRESS, "rows come before the first_seq of %s", claim);
      }
      long earlySeq = earlySeqs.floorEntry(pos).getValue();
      if (claim.earlySeq() > earlySeq
          && history.excuses(Excuse.Cause.LOST_TOPIC, lane.table(), pos)) {
        earlySeq = claim.earlySeq();
        earlySeqs.put(pos, earlySeq);
      }
      if (claim.seq() != seq
          || claim.earlySeq() != earlySeq
          || claim.rows() != sum.rows()
          || !claim.digest().equals(sum.hex())) {
        verdict.broken(
            Promise.PROGRESS,
            "the topics have seq %d, early seq %d, %d rows and digest %s at %s",
            seq,
            earlySeq,
            sum.rows(),
            sum.hex(),
            claim);
      }
      verdict.count("digests", 1);
    }
  }
}

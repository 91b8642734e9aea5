package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Digest;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Stretch;
import dev.tidemark.checker.evidence.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Each report on a lane says what its topic and early hold up to that position, and no more. */
final class ClaimRules {
  private final Spool.Reader records;
  private final Spool.Reader early;
  private final Spool.Reader events;
  private final List<Stretch> skipped;
  private final Causes causes;
  private final Consumer<String> broken;

  /**
   * The seqs before which the records add up to no row, so that a new consumer may begin there.
   * Each has the sum up to there, which is zero unless rows went in another shape than they came
   * in.
   */
  private final Map<Long, Digest> beginnings = new HashMap<>();

  private @Nullable Received next;
  private @Nullable Received nextEarly;
  private @Nullable Received nextEvent;
  private long seq;
  private long earlySeq;
  private long highestPos;
  private long rows;
  private Digest digest = Digest.ZERO;

  private record Claim(
      long epoch,
      long previousPos,
      long pos,
      long seq,
      long firstSeq,
      long earlySeq,
      long rows,
      Digest digest) {}

  /** {@code skipped} has the seqs that the table's topic jumps over. */
  ClaimRules(
      Spool.Reader records,
      Spool.Reader early,
      Spool.Reader events,
      long base,
      List<Stretch> skipped,
      Causes causes,
      Consumer<String> broken) {
    this.records = records;
    this.early = early;
    this.events = events;
    this.skipped = skipped;
    this.causes = causes;
    this.broken = broken;
    seq = base;
    earlySeq = base;
    beginnings.put(base + 1, digest);
    next = Received.next(records);
    nextEarly = Received.next(early);
    nextEvent = Received.next(events);
  }

  static void write(Report report, Spool.Tape claims) {
    claims.add(report.epoch()).add(report.previousPos()).add(report.pos());
    claims.add(report.seq()).add(report.firstSeq()).add(report.earlySeq()).add(report.rows());
    claims.add(report.digest().high()).add(report.digest().low());
  }

  private static Claim read(Spool.Reader in) {
    return new Claim(
        in.next(),
        in.next(),
        in.next(),
        in.next(),
        in.next(),
        in.next(),
        in.next(),
        new Digest(in.next(), in.next()));
  }

  void check(Spool.Reader claims, Timeline timeline, long reached) {
    Report latest = timeline.latest();
    while (latest != null && claims.hasNext()) {
      Claim claim = read(claims);
      // Positions of an earlier epoch cannot be compared with those of the present one.
      boolean comparable = claim.epoch() == latest.epoch();
      if (comparable) {
        requireRestAbove(claim.previousPos());
      }
      readUpTo(claim);
      compare(claim);
      if (comparable) {
        requireRestAbove(claim.pos());
      }
    }
    requireRestAbove(reached);
  }

  private void readUpTo(Claim claim) {
    for (; next != null && next.seq() <= claim.seq(); next = Received.next(records)) {
      seq = next.seq();
      highestPos = Math.max(highestPos, next.pos());
      rows = next.truncates() ? 0 : rows + next.growth();
      digest = next.truncates() ? Digest.ZERO : digest.plus(next.digest(), next.count());
      if (next.truncates()) {
        beginnings.put(seq, digest);
      }
      if (rows == 0) {
        beginnings.put(seq + 1, digest);
      }
    }
    for (;
        nextEarly != null && nextEarly.seq() <= claim.earlySeq();
        nextEarly = Received.next(early)) {
      earlySeq = nextEarly.seq();
      highestPos = Math.max(highestPos, nextEarly.pos());
    }
    for (;
        nextEvent != null && nextEvent.seq() <= claim.earlySeq();
        nextEvent = Received.next(events)) {
      earlySeq = Math.max(earlySeq, nextEvent.seq());
      highestPos = Math.max(highestPos, nextEvent.pos());
    }
    // When the table's seq jumps, early's moves with it at once, though it may get no record.
    if (claim.earlySeq() > earlySeq && LaneRules.anyEndsAt(skipped, claim.earlySeq())) {
      earlySeq = claim.earlySeq();
    }
  }

  private void compare(Claim claim) {
    if (seq != claim.seq() || rows != claim.rows()) {
      wrong(
          claim,
          "seq %d and %d rows, but the topic has seq %d and %d rows"
              .formatted(claim.seq(), claim.rows(), seq, rows));
    } else if (!digest
        .plus(beginnings.getOrDefault(claim.firstSeq(), Digest.ZERO), -1)
        .equals(claim.digest())) {
      wrong(claim, "a digest that is not that of its rows");
    }
    if (earlySeq != claim.earlySeq()) {
      wrong(claim, "early_seq " + claim.earlySeq() + ", but early has " + earlySeq);
    }
    if (!beginnings.containsKey(claim.firstSeq())) {
      wrong(claim, "first_seq " + claim.firstSeq() + ", but rows come before that");
    }
    // Otherwise this can follow from a restore, or from a huge transaction that comes in parts.
    if (causes.complete() && highestPos > claim.pos()) {
      wrong(claim, "a record of the later pos " + highestPos);
    }
  }

  private void wrong(Claim claim, String what) {
    broken.accept("progress at pos " + claim.pos() + " claims " + what);
  }

  private void requireRestAbove(long pos) {
    requireAbove(next, "seq", pos);
    requireAbove(nextEarly, "early seq", pos);
    requireAbove(nextEvent, "events seq", pos);
  }

  private void requireAbove(@Nullable Received record, String id, long pos) {
    if (record != null && record.pos() <= pos) {
      broken.accept(
          "progress had claimed pos %d before %s %d came at pos %d"
              .formatted(pos, id, record.seq(), record.pos()));
    }
  }
}

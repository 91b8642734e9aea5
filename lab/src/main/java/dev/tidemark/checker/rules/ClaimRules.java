package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.Spool;
import dev.tidemark.checker.evidence.Timeline;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Progress must never claim more than the table's topic holds. */
final class ClaimRules {
  private ClaimRules() {}

  static void write(Report report, Spool.Tape claims) {
    claims.add(report.epoch()).add(report.previousPos()).add(report.pos());
    claims.add(report.seq()).add(report.rows());
  }

  static void check(
      Spool.Reader claims,
      Spool.Reader records,
      Timeline timeline,
      long reached,
      Consumer<String> broken) {
    Report latest = timeline.latest();
    Received next = Received.next(records);
    long seq = 0;
    long rows = 0;
    while (latest != null && claims.hasNext()) {
      // Positions of an earlier epoch cannot be compared with those of the present one.
      boolean comparable = claims.next() == latest.epoch();
      long previousPos = claims.next();
      long pos = claims.next();
      long claimedSeq = claims.next();
      long claimedRows = claims.next();
      if (comparable) {
        requireAbove(next, previousPos, broken);
      }
      while (next != null && next.seq() <= claimedSeq) {
        rows = next.truncates() ? 0 : rows + next.growth();
        seq = next.seq();
        next = Received.next(records);
      }
      if (seq != claimedSeq || rows != claimedRows) {
        broken.accept(
            "progress at pos %d claims seq %d and %d rows, but the topic has seq %d and %d rows"
                .formatted(pos, claimedSeq, claimedRows, seq, rows));
      }
      if (comparable) {
        requireAbove(next, pos, broken);
      }
    }
    requireAbove(next, reached, broken);
  }

  private static void requireAbove(@Nullable Received next, long pos, Consumer<String> broken) {
    if (next != null && next.pos() <= pos) {
      broken.accept(
          "progress had claimed pos %d before seq %d came at pos %d"
              .formatted(pos, next.seq(), next.pos()));
    }
  }
}

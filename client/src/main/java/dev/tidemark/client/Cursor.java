package dev.tidemark.client;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How far one lane has been delivered. It drops resends, and decides what a hole means. */
final class Cursor {
  /**
   * What a bookmark keeps of it.
   *
   * @param jumpPos where the lane's seq last jumped, or zero
   * @param earlyMayJump whether it has jumped since the last early record
   * @param doubtOffset records below this offset were deleted unread, and none of the lane's has
   *     come since to show that it lost nothing; or zero
   */
  record Saved(long seq, long earlySeq, long jumpPos, boolean earlyMayJump, long doubtOffset) {
    static Saved at(long seq, long earlySeq) {
      return new Saved(seq, earlySeq, 0, false, 0);
    }
  }

  private final Schemas schemas;
  private final boolean wantsEvents;
  private long seq;
  private long earlySeq;
  private long jumpPos;
  private boolean earlyMayJump;
  private long doubtOffset;
  LaneReport laneReport;

  Cursor(LaneReport laneReport, Saved saved, Schemas schemas, boolean wantsEvents) {
    this.laneReport = laneReport;
    this.schemas = schemas;
    this.wantsEvents = wantsEvents;
    seq = saved.seq;
    earlySeq = saved.earlySeq;
    jumpPos = saved.jumpPos;
    earlyMayJump = saved.earlyMayJump;
    doubtOffset = saved.doubtOffset;
  }

  Saved save() {
    return new Saved(seq, earlySeq, jumpPos, earlyMayJump, doubtOffset);
  }

  long delivered(boolean early) {
    return early ? earlySeq : seq;
  }

  boolean owes(boolean early) {
    return delivered(early) < reported(early);
  }

  boolean isDue(LaneRecord laneRecord, boolean early, long targetPos) {
    return laneRecord.lastSeq() <= reported(early)
        && (laneRecord.pos() <= targetPos || laneRecord.lastSeq() <= settled(early));
  }

  void doubt(long offset) {
    doubtOffset = Math.max(doubtOffset, offset);
  }

  void take(LaneRecord laneRecord, List<Change> changes) {
    boolean doubtful = doubtOffset > 0 && laneRecord.offset() >= doubtOffset;
    if (!wantsEvents && laneRecord.seq() > seq + 1 && laneRecord.seq() <= laneReport.firstSeq()) {
      startOver(laneRecord.pos(), changes);
    }
    if (laneRecord.lastSeq() > seq) {
      for (Change change : laneRecord.open(schemas.of(laneReport.id(), laneRecord.seq()))) {
        if (change.seq() > seq + 1) {
          jump(change, doubtful);
        }
        if (change.seq() > seq) {
          seq = change.seq();
          if (!wantsEvents || change.isBusinessEvent()) {
            changes.add(change);
          }
        }
      }
    }
    doubtOffset = doubtful ? 0 : doubtOffset;
  }

  void takeEarly(LaneRecord laneRecord, List<Change> changes) {
    if (laneRecord.seq() > earlySeq + 1 && !earlyMayJump) {
      throw missing(true, laneRecord.seq() - 1);
    }
    changes.addAll(laneRecord.open(Schemas.require(laneReport.id(), schemaAt(laneRecord.pos()))));
    earlySeq = laneRecord.seq();
    earlyMayJump = false;
  }

  /** Every record up to the target has been taken. Checks that none was missing from the end. */
  void finish(long targetPos, List<Change> changes) {
    boolean reportIsDue = laneReport.sincePos() <= targetPos;
    long dueSeq = reportIsDue ? laneReport.seq() : laneReport.settledSeq();
    if (!wantsEvents && seq < dueSeq && seq + 1 < laneReport.firstSeq()) {
      startOver(targetPos, changes);
    }
    if (seq < dueSeq) {
      throw missing(false, dueSeq);
    }
    long dueEarlySeq = reportIsDue ? laneReport.earlySeq() : laneReport.settledEarlySeq();
    if (wantsEvents && earlySeq < dueEarlySeq) {
      if (!earlyMayJump) {
        throw missing(true, dueEarlySeq);
      }
      earlySeq = dueEarlySeq;
      earlyMayJump = false;
    }
  }

  /**
   * Records that are still owed may lie below the position, and be gone. Only the first of them can
   * show that they do not, so {@code next} is the first at hand.
   */
  boolean isExactAt(long pos, @Nullable LaneRecord next) {
    boolean whole =
        !owes(false) || (next != null && next.seq() <= seq + 1 && !isDue(next, false, pos));
    return !wantsEvents && laneReport.liveSincePos() <= pos && whole;
  }

  Optional<Schema> schemaAt(long pos) {
    return schemas.find(laneReport.id(), seq, pos);
  }

  long gapPos() {
    return Math.max(jumpPos, laneReport.gapPos());
  }

  private long reported(boolean early) {
    return early ? laneReport.earlySeq() : laneReport.seq();
  }

  private long settled(boolean early) {
    return early ? laneReport.settledEarlySeq() : laneReport.settledSeq();
  }

  /** The lost records, with all before them, add up to nothing. */
  private void startOver(long pos, List<Change> changes) {
    long lastSeq = laneReport.firstSeq() - 1;
    changes.add(
        new Change(
            schemas.of(laneReport.id(), lastSeq),
            laneReport.id().lane(),
            lastSeq,
            pos,
            Change.Op.TRUNCATE,
            1,
            null,
            null,
            0,
            0,
            Change.Origin.REPAIR));
    seq = lastSeq;
  }

  /** A truncate makes up for lost rows, but not for events that Kafka deleted. */
  private void jump(Change change, boolean doubtful) {
    boolean byPipeline = change.origin() == Change.Origin.REPAIR && !doubtful;
    if (change.op() != Change.Op.TRUNCATE || (wantsEvents && !byPipeline)) {
      throw missing(false, change.seq() - 1);
    }
    jumpPos = change.pos();
    earlyMayJump = true;
  }

  private MissingRecordsException missing(boolean early, long lastSeq) {
    String table = laneReport.id().table();
    return new MissingRecordsException(
        table,
        "Kafka no longer holds the %s %d to %d of %s%s. %s"
            .formatted(
                early ? "early records" : "records",
                delivered(early) + 1,
                lastSeq,
                table,
                laneReport.shards().size() > 1 ? ", lane " + laneReport.id().lane() : "",
                wantsEvents
                    ? "To go on without those events, open with eventsFromNow() and no bookmark."
                    : "Run: tidemark resnapshot " + table + ", and open again once it is live."));
  }
}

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
  Claim claim;

  Cursor(Claim claim, Saved saved, Schemas schemas, boolean wantsEvents) {
    this.claim = claim;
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
    return delivered(early) < claimed(early);
  }

  boolean isDue(Parcel parcel, boolean early, long targetPos) {
    return parcel.lastSeq() <= claimed(early)
        && (parcel.pos() <= targetPos || parcel.lastSeq() <= settled(early));
  }

  void doubt(long offset) {
    doubtOffset = Math.max(doubtOffset, offset);
  }

  void take(Parcel parcel, List<Change> changes) {
    boolean doubtful = doubtOffset > 0 && parcel.offset() >= doubtOffset;
    if (!wantsEvents && parcel.seq() > seq + 1 && parcel.seq() <= claim.firstSeq()) {
      startOver(parcel.pos(), changes);
    }
    if (parcel.lastSeq() > seq) {
      for (Change change : parcel.open(schemas.of(claim.id(), parcel.seq()))) {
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

  void takeEarly(Parcel parcel, List<Change> changes) {
    if (parcel.seq() > earlySeq + 1 && !earlyMayJump) {
      throw missing(true, parcel.seq() - 1);
    }
    changes.addAll(parcel.open(Schemas.require(claim.id(), schemaAt(parcel.pos()))));
    earlySeq = parcel.seq();
    earlyMayJump = false;
  }

  /** Every record up to the target has been taken. Checks that none was missing from the end. */
  void finish(long targetPos, List<Change> changes) {
    boolean claimIsDue = claim.sincePos() <= targetPos;
    long dueSeq = claimIsDue ? claim.seq() : claim.settledSeq();
    if (!wantsEvents && seq < dueSeq && seq + 1 < claim.firstSeq()) {
      startOver(targetPos, changes);
    }
    if (seq < dueSeq) {
      throw missing(false, dueSeq);
    }
    long dueEarlySeq = claimIsDue ? claim.earlySeq() : claim.settledEarlySeq();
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
  boolean isExactAt(long pos, @Nullable Parcel next) {
    boolean whole =
        !owes(false) || (next != null && next.seq() <= seq + 1 && !isDue(next, false, pos));
    return !wantsEvents && claim.liveSincePos() <= pos && whole;
  }

  Optional<Schema> schemaAt(long pos) {
    return schemas.find(claim.id(), seq, pos);
  }

  long gapPos() {
    return Math.max(jumpPos, claim.gapPos());
  }

  private long claimed(boolean early) {
    return early ? claim.earlySeq() : claim.seq();
  }

  private long settled(boolean early) {
    return early ? claim.settledEarlySeq() : claim.settledSeq();
  }

  /** The lost records, with all before them, add up to nothing. */
  private void startOver(long pos, List<Change> changes) {
    long lastSeq = claim.firstSeq() - 1;
    changes.add(
        new Change(
            schemas.of(claim.id(), lastSeq),
            claim.id().lane(),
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
    String table = claim.id().table();
    return new MissingRecordsException(
        table,
        "Kafka no longer holds the %s %d to %d of %s%s. %s"
            .formatted(
                early ? "early records" : "records",
                delivered(early) + 1,
                lastSeq,
                table,
                claim.shards().size() > 1 ? ", lane " + claim.id().lane() : "",
                wantsEvents
                    ? "To go on without those events, open with eventsFromNow() and no bookmark."
                    : "Run: tidemark resnapshot " + table + ", and open again once it is live."));
  }
}

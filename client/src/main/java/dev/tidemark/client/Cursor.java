package dev.tidemark.client;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  record Saved(
      long seq, long earlySeq, long jumpPos, boolean earlyMayJump, long doubtOffset, Rows rows) {
    static Saved at(long seq, long earlySeq, Rows rows) {
      return new Saved(seq, earlySeq, 0, false, 0, rows);
    }
  }

  /**
   * Nothing can bring back a retired table's rows. They must not stop a consumer that began only
   * after it was retired, and did not ask for it by name. Bookmarks store the ordinal.
   */
  enum Rows {
    OWED,
    OPTIONAL,
    FORGONE
  }

  /** The seqs that the truncate before a fresh copy leaves out. No record is lost there. */
  private static final long FRESH_COPY_SKIP = 400_000;

  /** The fewest that a truncate leaves out after the pipeline has lost count. */
  static final long LOSS_SKIP = 1_000_000;

  private final Schemas schemas;
  private final boolean wantsAllTables;
  private final boolean wantsEvents;
  private final boolean wantsEveryRecord;
  private final @Nullable History history;
  private long seq;
  private long earlySeq;
  private long jumpPos;
  private boolean earlyMayJump;
  private long doubtOffset;
  private Rows rows;

  /** The rest of a record that has been delivered in part. */
  private Iterator<LaneRecord.Row> opened = Collections.emptyIterator();

  private long openedLastSeq;

  /** For the schema of the last record. */
  private @Nullable JsonShortcut shortcut;

  /** The cursors of all the table's lanes. */
  private final Supplier<List<Cursor>> lanes;

  /** Where its {@linkplain Survey tail} ends in its own topic and in early, or zero. */
  private long tailSeq;

  private long earlyTailSeq;

  LaneReport laneReport;

  Cursor(
      LaneReport laneReport,
      Saved saved,
      Schemas schemas,
      Selection selection,
      Supplier<List<Cursor>> lanes,
      @Nullable History history) {
    this.history = history;
    this.lanes = lanes;
    this.laneReport = laneReport;
    this.schemas = schemas;
    wantsEvents = selection.wantsEvents();
    wantsEveryRecord = selection.wantsEveryRecord();
    wantsAllTables = selection.tables().isEmpty();
    seq = saved.seq;
    earlySeq = saved.earlySeq;
    jumpPos = saved.jumpPos;
    earlyMayJump = saved.earlyMayJump;
    doubtOffset = saved.doubtOffset;
    rows = saved.rows;
  }

  Saved save() {
    return new Saved(seq, earlySeq, jumpPos, earlyMayJump, doubtOffset, rows);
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

  boolean hasJumpedSince(LaneRecord laneRecord) {
    return schemas.hasBaseFrom(laneReport.id(), laneRecord.lastSeq() + LOSS_SKIP);
  }

  /** Whether no report names the record, and the lane has not begun or has ended. */
  boolean disowns(LaneRecord laneRecord, boolean early) {
    return laneRecord.seq() > reported(early)
        && !laneReport.parked()
        && (reported(early) <= laneReport.baseSeq() || laneReport.isRetired());
  }

  /** Whether records before this one are missing, which no truncate makes up for. */
  boolean lacksRecordsBefore(LaneRecord laneRecord) {
    return laneRecord.seq() > seq + 1
        && (laneRecord.seq() > laneReport.firstSeq()
            || (wantsEveryRecord && !beginsCopy(laneRecord)));
  }

  /** Whether the lane has had no record between the last that was delivered and this one. */
  boolean continuesWith(LaneRecord next, boolean early) {
    long skipped = next.seq() - delivered(early) - 1;
    return skipped <= 0 || (!early && skipped == FRESH_COPY_SKIP && beginsCopy(next));
  }

  private boolean beginsCopy(LaneRecord laneRecord) {
    if (!schemas.isReadable(laneReport.id(), laneRecord.seq())) {
      return false;
    }
    return laneRecord
        .open(schemas.of(laneReport.id(), laneRecord.seq()))
        .get(0)
        .change()
        .takesRowsBack();
  }

  /** These records of a former epoch are due, though no report counts them. */
  void countTail(boolean early, long lastSeq) {
    if (early) {
      earlyTailSeq = Math.max(earlyTailSeq, lastSeq);
    } else if (rows != Rows.FORGONE) {
      tailSeq = Math.max(tailSeq, lastSeq);
    }
  }

  /**
   * A table that comes after a loss counts from a new base, and writes the truncate that says so
   * only at its start. It may go before that, and the seqs below the base were never records.
   */
  private void passUnusedSeqs() {
    long base = laneReport.seq();
    if (!wantsEveryRecord
        && !laneReport.started()
        && laneReport.isIdle()
        && base - seq >= LOSS_SKIP
        && seq + 1 >= laneReport.firstSeq()
        && schemas
            .lastWritten(laneReport.id(), base)
            .map(last -> last <= seq)
            .orElse(doubtOffset == 0)) {
      seq = base;
    }
  }

  void doubt(long offset) {
    doubtOffset = Math.max(doubtOffset, offset);
  }

  /** The report is newer than every trim that is known, so it counts what those deleted. */
  void settleDoubt() {
    doubtOffset = owes(false) ? doubtOffset : 0;
  }

  /** Takes at least one change that is new, and none after that with a seq above {@code toSeq}. */
  void take(LaneRecord laneRecord, long toSeq, List<Change> changes) {
    boolean doubtful = doubtOffset > 0 && laneRecord.offset() >= doubtOffset;
    boolean startsOver =
        rows == Rows.FORGONE
            ? seq + 1 < laneReport.firstSeq()
            : laneRecord.seq() > seq + 1 && laneRecord.seq() <= laneReport.firstSeq();
    if (!wantsEveryRecord && startsOver) {
      startOver(laneRecord.pos(), changes);
    } else if (laneRecord.seq() > seq + 1 && mayGoWithout()) {
      goWithout(laneRecord.pos(), changes);
    }
    if (laneRecord.lastSeq() > seq) {
      if (schemas.isReadable(laneReport.id(), laneRecord.seq())) {
        deliver(laneRecord, toSeq, doubtful, changes);
      } else {
        // The table had the debezium format then. Its rows were taken back before it had another.
        seq = laneRecord.lastSeq();
        jumpPos = laneRecord.pos();
      }
    }
    doubtOffset = doubtful ? 0 : doubtOffset;
  }

  private void deliver(LaneRecord laneRecord, long toSeq, boolean doubtful, List<Change> changes) {
    if (!opened.hasNext() || openedLastSeq != laneRecord.lastSeq()) {
      opened = open(laneRecord, toSeq);
      openedLastSeq = laneRecord.lastSeq();
    }
    do {
      LaneRecord.Row row = opened.next();
      while (row.change().seq() <= seq) {
        row = opened.next();
      }
      Change change = row.change();
      if (change.seq() > seq + 1) {
        jump(change, doubtful);
      }
      if (change.op() != Change.Op.TRUNCATE) {
        requireRows();
      }
      if (history != null) {
        history.add(this, row, laneRecord.place(), changes);
      } else if (!wantsEvents || change.isBusinessEvent()) {
        changes.add(change);
      }
      seq = change.seq();
      rows = Rows.OWED;
    } while (opened.hasNext() && seq < toSeq);
    opened = opened.hasNext() ? opened : Collections.emptyIterator();
  }

  @SuppressWarnings("ReferenceEquality") // A record for each row is too often to compare columns.
  private Iterator<LaneRecord.Row> open(LaneRecord laneRecord, long toSeq) {
    Schema schema = schemas.of(laneReport.id(), laneRecord.seq());
    if (laneRecord.isJson()) {
      shortcut =
          shortcut != null && shortcut.schema == schema ? shortcut : new JsonShortcut(schema);
      LaneRecord.Row usual = shortcut.read(laneRecord);
      if (usual != null) {
        return List.of(usual).iterator();
      }
    }
    // Every lane of a table may have such a record open at once.
    return toSeq < laneRecord.lastSeq()
        ? laneRecord.rows(schema)
        : laneRecord.open(schema).iterator();
  }

  void takeEarly(LaneRecord laneRecord, List<Change> changes) {
    if (laneRecord.seq() > earlySeq + 1) {
      jumpEarly(laneRecord.seq() - 1, laneRecord.pos());
    }
    laneRecord.open(schemas.ofEarly(laneRecord, seq)).forEach(row -> changes.add(row.change()));
    earlySeq = laneRecord.seq();
    earlyMayJump = false;
  }

  /** Every record up to the target has been taken. Checks that none was missing from the end. */
  void finish(long targetPos, List<Change> changes) {
    boolean reportIsDue = laneReport.sincePos() <= targetPos;
    long dueSeq = reportIsDue ? laneReport.seq() : laneReport.settledSeq();
    if (!wantsEveryRecord && seq < dueSeq && seq + 1 < laneReport.firstSeq()) {
      startOver(targetPos, changes);
    }
    if (seq < dueSeq && dueSeq == laneReport.seq()) {
      passUnusedSeqs();
    }
    if (seq < dueSeq && mayGoWithout()) {
      goWithout(targetPos, changes);
    } else if (isLeftEmpty()) {
      // Another shard may have reported the retirement only since this lane's loss showed.
      retiredWithIt()
          .filter(lane -> lane.rows != Rows.FORGONE)
          .forEach(lane -> lane.forgo(targetPos, changes));
    }
    if (wantsEveryRecord && doubtOffset == 0 && jumpsTo(seq, dueSeq)) {
      seq = dueSeq;
      jumpPos = targetPos;
    }
    if (seq < dueSeq) {
      throw missing(false, dueSeq);
    }
    if (laneReport.state() == TablePosition.State.LIVE) {
      requireRows();
    }
    long dueEarlySeq = reportIsDue ? laneReport.earlySeq() : laneReport.settledEarlySeq();
    if (wantsEvents && earlySeq < dueEarlySeq) {
      jumpEarly(dueEarlySeq, targetPos);
    }
    earlyMayJump &= !reportIsDue;
    // A jump of a former history would otherwise hide the gaps of this one.
    jumpPos = Math.min(jumpPos, targetPos);
  }

  /**
   * Records that are still owed may lie below the position, and be gone. Only the first of them can
   * show that they do not, so {@code next} is the first at hand.
   */
  boolean isExactAt(long pos, @Nullable LaneRecord next) {
    boolean whole =
        !owes(false) || (next != null && next.seq() <= seq + 1 && !isDue(next, false, pos));
    // A report that lies behind what was delivered comes from a Kafka that has gone back in time.
    return !wantsEvents && laneReport.isLiveAt(pos) && whole && seq <= laneReport.seq();
  }

  Optional<String> error() {
    if (rows != Rows.FORGONE || !laneReport.rowsAreRetired()) {
      return laneReport.error();
    }
    // Why a namesake has failed matters more.
    return laneReport
        .error()
        .filter(unused -> !laneReport.isRetired())
        .or(() -> Optional.of("Kafka no longer holds all of its rows, so it is left empty"));
  }

  Optional<Schema> schemaAt(long pos) {
    return schemas.find(laneReport.id(), seq, pos);
  }

  long gapPos() {
    return Math.max(jumpPos, laneReport.gapPos());
  }

  long reported(boolean early) {
    return Math.max(early ? laneReport.earlySeq() : laneReport.seq(), tail(early));
  }

  private long settled(boolean early) {
    return Math.max(early ? laneReport.settledEarlySeq() : laneReport.settledSeq(), tail(early));
  }

  private long tail(boolean early) {
    return early ? earlyTailSeq : tailSeq;
  }

  /** The lost records, with all before them, add up to nothing. */
  private void startOver(long pos, List<Change> changes) {
    truncate(laneReport.firstSeq() - 1, pos, changes);
    rows = Rows.OWED;
  }

  private void truncate(long lastSeq, long pos, List<Change> changes) {
    LaneId id = laneReport.id();
    // A lane that has had no record below its base is described only from there on. One that
    // has never been described has had no row to take back.
    schemas
        .find(id, lastSeq, -1)
        .or(() -> schemas.find(id, lastSeq + 1, -1))
        .ifPresent(schema -> changes.add(Change.truncate(schema, id.lane(), lastSeq, pos)));
    seq = lastSeq;
  }

  /** A table that is included again can go on from the rows that it had, with no truncate. */
  private void requireRows() {
    if (rows == Rows.FORGONE && seq >= laneReport.firstSeq()) {
      throw missing(false, laneReport.firstSeq(), seq);
    }
  }

  private boolean mayGoWithout() {
    return rows == Rows.OPTIONAL && wantsAllTables && laneReport.rowsAreRetired();
  }

  /** A namesake's start would have given a lane with such records a truncate. */
  private boolean isLeftEmpty() {
    return rows == Rows.FORGONE
        && wantsAllTables
        && laneReport.rowsAreRetired()
        && seq == reported(false)
        && seq >= laneReport.firstSeq();
  }

  private void goWithout(long pos, List<Change> changes) {
    retiredWithIt().forEach(lane -> lane.forgo(pos, changes));
  }

  /** A lane of another generation may already have the rows of a namesake. */
  private Stream<Cursor> retiredWithIt() {
    return lanes.get().stream()
        .filter(lane -> lane.laneReport.rowsAreRetired())
        .filter(lane -> lane.laneReport.generation() == laneReport.generation());
  }

  /** Another lane's loss may show only after this one has delivered rows. */
  private void forgo(long pos, List<Change> changes) {
    if (rows == Rows.OWED && seq >= laneReport.firstSeq()) {
      truncate(reported(false), pos, changes);
    }
    seq = reported(false);
    jumpPos = pos;
    rows = Rows.FORGONE;
  }

  /** A truncate makes up for lost rows, but not for events or history that Kafka deleted. */
  private void jump(Change change, boolean doubtful) {
    long skipped = change.seq() - seq - 1;
    boolean truncates = change.op() == Change.Op.TRUNCATE;
    boolean repairs = change.takesRowsBack();
    if (repairs && skipped == FRESH_COPY_SKIP) {
      return;
    }
    if (wantsEveryRecord ? !repairs || doubtful || skipped < LOSS_SKIP : !truncates) {
      throw missing(false, change.seq() - 1);
    }
    jumpPos = change.pos();
    earlyMayJump = true;
  }

  /** Nothing says where the jump ended, so the gap has to cover any record that followed it. */
  private void jumpEarly(long lastSeq, long pos) {
    if (!earlyMayJump
        && !jumpsTo(earlySeq, lastSeq)
        && !schemas.areInAnEventsTopic(laneReport.id(), earlySeq + 1, lastSeq)) {
      throw missing(true, lastSeq);
    }
    earlySeq = lastSeq;
    jumpPos = pos;
    earlyMayJump = false;
  }

  /**
   * A table that takes a name from before a loss has events before it gets its truncate. One that
   * cannot be followed yet is not even described.
   */
  private boolean jumpsTo(long fromSeq, long toSeq) {
    boolean waitsThere =
        !laneReport.started()
            && laneReport.isIdle()
            && laneReport.seq() == toSeq
            && laneReport.earlySeq() == toSeq;
    return toSeq - fromSeq >= LOSS_SKIP && (waitsThere || schemas.isBase(laneReport.id(), toSeq));
  }

  private MissingRecordsException missing(boolean early, long lastSeq) {
    return missing(early, delivered(early) + 1, lastSeq);
  }

  private MissingRecordsException missing(boolean early, long firstSeq, long lastSeq) {
    String table = laneReport.id().table();
    return new MissingRecordsException(
        table,
        "Kafka no longer holds the %s %d to %d of %s%s. %s"
            .formatted(
                early ? "early records" : "records",
                firstSeq,
                lastSeq,
                table,
                laneReport.shards().size() > 1 ? ", lane " + laneReport.id().lane() : "",
                remedy(table)));
  }

  private String remedy(String table) {
    if (wantsEvents) {
      return "To go on without those events, open with eventsFromNow() and no bookmark.";
    }
    if (history != null) {
      return "To go on without that history, read rows up to a cut, and give history() that bookmark.";
    }
    return laneReport.isRetired()
        ? "It is no longer captured, so name only the other tables with tables(), and open again."
        : "Run: tidemark resnapshot " + table + ", and open again once it is live.";
  }
}

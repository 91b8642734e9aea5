package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.source.postgres.connection.Names;

/**
 * The stretch of the log that a tail reads without its rows, and the marks that say so. The server
 * passes over a transaction that has nothing else, and then the next one carries the mark.
 */
final class UnsentRows {
  private static final long NONE = Long.MAX_VALUE;

  private boolean leavingOut;
  private int spare;
  private long place = NONE;
  private long untoldAbove = NONE;

  /** For the one transaction whose commit record has this place. */
  void beginAt(long beginPos) {
    beginAfter(beginPos - 1);
    place = beginPos;
  }

  /** The server has not said which transaction it is, so it lasts through the next that comes. */
  void beginAfter(long pos) {
    leavingOut = true;
    spare = Names.SPARE_PUBLICATIONS;
    place = NONE;
    untoldAbove = Math.min(untoldAbove, pos);
  }

  boolean isLeavingOut() {
    return leavingOut;
  }

  /** The number of the spare publication by which the stretch is read. */
  int spare() {
    return spare;
  }

  /** For when that one has the row's table. Returns false if none is left. */
  boolean tryNextSpare() {
    return --spare > 0;
  }

  /** Inside the stretch's last commit record. */
  long place() {
    return place;
  }

  /** Returns a position from which the server sends only later commits. */
  long end() {
    leavingOut = false;
    return place + 1;
  }

  /** Call wherever rows may have been: at a transaction's beginning, and after each message. */
  void tell(TransactionBuffer transaction, boolean atBeginning) {
    if (untoldAbove != NONE && (atBeginning || leavingOut)) {
      transaction.addMark(Slice.of(new Mark.Unsent(untoldAbove).encode()));
    }
  }

  void committed(long beginPos) {
    place = Math.min(place, beginPos);
    untoldAbove = NONE;
  }
}

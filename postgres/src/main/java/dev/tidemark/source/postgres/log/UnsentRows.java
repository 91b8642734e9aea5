package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stretch of the log that a tail reads without some of its rows, and the marks that say so. The
 * server passes over a transaction that has nothing else, and then the next one carries the mark.
 */
final class UnsentRows {
  static final String LEFT_OUT = "PostgreSQL has left out changes of a partition";

  private static final long NONE = Long.MAX_VALUE;

  private boolean leavingOut;
  private int spare;
  private long place = NONE;
  private long untoldAbove = NONE;

  /** Null where the stretch is read by a spare, which saves no table. */
  private @Nullable SendableTables sendable;

  /** The tables that have lost nothing in an earlier stretch that is untold; null if none is. */
  private @Nullable Set<Long> sentBefore;

  private @Nullable Slice mark;

  /** For the one transaction whose commit record has this place. */
  void beginAt(long beginPos, SendableTables tables) {
    beginAfter(beginPos - 1);
    place = beginPos;
    sendable = tables;
  }

  /** The server has not said which transaction it is, so it lasts through the next that comes. */
  void beginAfter(long pos) {
    sentBefore = untoldAbove == NONE ? null : Set.copyOf(sent());
    sendable = null;
    mark = null;
    leavingOut = true;
    spare = Names.SPARE_PUBLICATIONS;
    place = NONE;
    untoldAbove = Math.min(untoldAbove, pos);
  }

  boolean isLeavingOut() {
    return leavingOut;
  }

  /** Present while streams only try which tables can be sent. */
  Optional<SendableTables> search() {
    return singles().filter(SendableTables::isSearching);
  }

  /** Present while the stretch is read by single-table publications. */
  Optional<SendableTables> singles() {
    return Optional.ofNullable(
        leavingOut && sendable != null && !sendable.isEmpty() ? sendable : null);
  }

  /** The stream has given a change of this table. */
  void changed(long relation) {
    if (leavingOut && sendable != null) {
      sendable.changed(relation);
    }
  }

  /** As {@link SendableTables#lacksChanges}. */
  boolean lacksChanges() {
    return singles().filter(SendableTables::lacksChanges).isPresent();
  }

  /** Those by which the stretch is read next. */
  List<String> publications(Names names) {
    return singles().map(SendableTables::publications).orElse(List.of(names.spare(spare)));
  }

  /** For when those have the row's table. Returns false if none is left. */
  boolean tryNextSpare() {
    boolean wasSpare = singles().isEmpty();
    sendable = null;
    mark = null;
    return !wasSpare || --spare > 0;
  }

  /**
   * Where its next reading starts, after a stream that had come to {@code pos}. Earlier commits
   * that had nothing to send may be older than a publication that it names.
   */
  long start(long pos) {
    return place == NONE ? pos : place - 1;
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
      if (mark == null) {
        mark = Slice.of(new Mark.Unsent(untoldAbove, sent()).encode());
      }
      transaction.addMark(mark);
    }
  }

  private List<Long> sent() {
    Set<Long> before = sentBefore;
    return sendable == null || sendable.isSearching()
        ? List.of()
        : sendable.sent().stream().filter(one -> before == null || before.contains(one)).toList();
  }

  void committed(long beginPos) {
    place = Math.min(place, beginPos);
    untoldAbove = NONE;
  }
}

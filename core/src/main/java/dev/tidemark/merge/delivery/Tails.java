package dev.tidemark.merge.delivery;

import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.output.Lane;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The records that earlier owners wrote after their last commit, which a successor makes again and
 * must leave out. A lane's records are stored in order, so its last one stands for all.
 *
 * <p>If records were deleted from a tail, nothing says which of a lane's next ones consumers have
 * had. Then none is written, and the lane is given up for a fresh copy, as is one whose last record
 * is not made again alike. For one thread.
 */
public final class Tails {
  /** A change of key in the debezium format is several {@code records} with one seq. */
  public record Last(long seq, long pos, int records) {}

  private record Key(Destination destination, String table) {}

  private final Map<Key, Last> awaited = new HashMap<>();
  private final Set<Key> matched = new HashSet<>();
  private final Set<Destination> doubted = new HashSet<>();
  private final Set<String> givenUp = new HashSet<>();
  private final long journalEnd;
  private Holes holes;
  private Aborted aborted = Aborted.UNKNOWN;
  private long lastPos;

  Tails(Map<Destination, ? extends Scan> scans, Holes holes, long journalEnd) {
    this.holes = holes;
    this.journalEnd = journalEnd;
    scans.forEach((destination, scan) -> {
      scan.tables().forEach((table, last) -> awaited.put(new Key(destination, table), last));
      if (!scan.isWhole()) {
        doubted.add(destination);
      }
    });
  }

  public static Tails none() {
    return new Tails(Map.of(), Holes.NONE, 0);
  }

  /** For when nothing is to be left out. */
  static Tails of(Aborted aborted, long journalEnd) {
    Tails tails = new Tails(Map.of(), Holes.NONE, journalEnd);
    tails.aborted = aborted;
    return tails;
  }

  public Aborted aborted() {
    return aborted;
  }

  /** No record in any topic was made from the journal at this offset or beyond. */
  public long journalEnd() {
    return journalEnd;
  }

  /** Call first. A topic that was made again is read whole, with records that were committed. */
  public void beginAfter(Cursor committed) {
    awaited.values().removeIf(last -> Cursor.after(last.pos()).compareTo(committed) <= 0);
    lastPos = awaited.values().stream().mapToLong(Last::pos).max().orElse(0);
  }

  /** Whether a record is to be written. Call it for each, in order, while any is {@link #open}. */
  public boolean admits(Destination destination, Lane lane, long seq, long pos) {
    if (!open(destination, lane)) {
      return true;
    }
    Key key = key(destination, lane);
    Last last = awaited.get(key);
    if (last == null || seq > last.seq()) {
      givenUp.add(key.table());
    } else if (seq == last.seq() && pos == last.pos() && last.records() > 1) {
      awaited.put(key, new Last(seq, pos, last.records() - 1));
    } else if (seq == last.seq() && pos == last.pos()) {
      awaited.remove(key);
      matched.add(key);
    }
    return false;
  }

  /** Whether the lane's next record for this partition is left out. */
  public boolean open(Destination destination, Lane lane) {
    if (!holes.topics().isEmpty()
        && (holes.topics().contains(destination.topic())
            || holes.tables().contains(key(destination, lane).table()))) {
      return true;
    }
    if (awaited.isEmpty() && doubted.isEmpty()) {
      return false;
    }
    Key key = key(destination, lane);
    return awaited.containsKey(key) || (doubted.contains(destination) && !matched.contains(key));
  }

  /** Whether a merger at this place has gone past all that earlier owners can have written. */
  public boolean arePassed(long journalOffset, Cursor cursor) {
    return journalOffset >= journalEnd
        || (doubted.isEmpty()
            && (awaited.isEmpty() || cursor.compareTo(Cursor.after(lastPos)) >= 0));
  }

  /** Whether records may have been deleted from a tail. */
  public boolean hasDoubts() {
    return !doubted.isEmpty();
  }

  /** The highest position in any tail, or zero. */
  public long lastPos() {
    return lastPos;
  }

  /** The tables whose output cannot go on from where it is, if no more is made again. */
  public Set<String> broken() {
    Set<String> tables = new HashSet<>(givenUp);
    awaited.keySet().forEach(key -> tables.add(key.table()));
    tables.removeAll(holes.tables());
    return tables;
  }

  /** No record of a table whose topic has one is written until {@link #close}. */
  public Holes holes() {
    return holes;
  }

  /** From now on every record is written. */
  public void close() {
    awaited.clear();
    matched.clear();
    doubted.clear();
    givenUp.clear();
    holes = Holes.NONE;
  }

  private static Key key(Destination destination, Lane lane) {
    return new Key(destination, lane.capture().name().toString());
  }
}

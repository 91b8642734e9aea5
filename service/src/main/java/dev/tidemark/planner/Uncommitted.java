package dev.tidemark.planner;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The bytes of small tables that a merger has emitted and Kafka has yet to commit. Such a table is
 * out of its planner's sight once it is merged, but live changes still wait behind its rows.
 */
final class Uncommitted {
  /** Positions start anew with a restored source, so a report may never reach an old one. */
  private static final long FORGET_MILLIS = 10_000;

  private record Merged(long bytes, long pos, long millis) {}

  private final Deque<Merged> tables = new ArrayDeque<>();
  private long bytes;

  void add(long tableBytes, long pos, long nowMillis) {
    tables.add(new Merged(tableBytes, pos, nowMillis));
    bytes += tableBytes;
  }

  long bytes(long committedPos, long nowMillis) {
    while (!tables.isEmpty()
        && (tables.getFirst().pos() <= committedPos
            || nowMillis - tables.getFirst().millis() > FORGET_MILLIS)) {
      bytes -= tables.removeFirst().bytes();
    }
    return bytes;
  }
}

package dev.tidemark.copy.planner;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The bytes of small tables that a merger has emitted and Kafka has yet to store. Such a table is
 * out of its planner's sight once it is merged, but live changes still wait behind its rows.
 */
final class UnstoredBytes {
  /** Positions start anew with a restored source, so the merger may never reach an old one. */
  private static final long FORGET_MILLIS = 10_000;

  private record Merged(long bytes, long pos, long millis) {}

  private final Deque<Merged> tables = new ArrayDeque<>();
  private final long chunkBytes;
  private long bytes;
  private long untoldBytes;

  UnstoredBytes(long chunkBytes) {
    this.chunkBytes = chunkBytes;
  }

  void add(long tableBytes, long pos, long nowMillis) {
    tables.add(new Merged(tableBytes, pos, nowMillis));
    bytes += tableBytes;
  }

  long bytes() {
    return bytes;
  }

  /** Tells the pace how long each chunk's worth has waited. */
  void review(long storedPos, long nowMillis, InFlightLimit pace) {
    while (!tables.isEmpty()
        && (tables.getFirst().pos() <= storedPos
            || nowMillis - tables.getFirst().millis() > FORGET_MILLIS)) {
      Merged table = tables.removeFirst();
      bytes -= table.bytes();
      for (untoldBytes += table.bytes(); untoldBytes >= chunkBytes; untoldBytes -= chunkBytes) {
        pace.stored(nowMillis - table.millis());
      }
    }
  }
}

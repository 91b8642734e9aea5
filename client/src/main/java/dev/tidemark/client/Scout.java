package dev.tidemark.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a lane's next early record beyond a feed's queue. Any number of other lanes' records may
 * lie before it, so it keeps only the first few of each lane, and the rest are fetched again.
 */
final class Scout {
  private final Map<Cursor, Found> lanes = new HashMap<>();
  private @Nullable Cursor sought;
  private long queuedTo;
  private long position;

  /** All of a lane's undelivered records from the queue's end up to an offset. */
  private static final class Found {
    final Deque<LaneRecord> records = new ArrayDeque<>();
    long bytes;
    long to;
  }

  void queuedTo(long offset) {
    queuedTo = offset;
    lanes.values().removeIf(found -> found.to <= offset);
  }

  void clear() {
    lanes.clear();
    sought = null;
  }

  /** Returns the offset to fetch from. */
  long seek(Cursor lane) {
    sought = lane;
    position = searchedTo(lane);
    return position;
  }

  long searchedTo(Cursor lane) {
    Found found = lanes.get(lane);
    return found == null ? queuedTo : found.to;
  }

  /** Takes the next fetch. It serves each lane whose search it continues without a hole. */
  void add(List<LaneRecord> records, long nextOffset, List<Cursor> owed, long limitBytes) {
    Map<LaneId, Cursor> served = new HashMap<>();
    for (Cursor lane : owed) {
      long from = searchedTo(lane);
      if (position <= from && from < nextOffset) {
        nextOf(lane);
        lanes.computeIfAbsent(lane, unused -> new Found()).to = from;
        served.put(lane.laneReport.id(), lane);
      }
    }
    for (LaneRecord record : records) {
      Cursor lane = served.get(record.lane());
      if (lane != null && !keep(lane, record, limitBytes / owed.size())) {
        served.remove(record.lane());
      }
    }
    served.values().forEach(lane -> of(lane).to = nextOffset);
    position = nextOffset;
  }

  boolean isDone(long end) {
    return sought == null || nextOf(sought) != null || searchedTo(sought) >= end;
  }

  @Nullable LaneRecord nextOf(Cursor lane) {
    Found found = lanes.get(lane);
    if (found == null) {
      return null;
    }
    while (!found.records.isEmpty() && found.records.element().lastSeq() <= lane.delivered(true)) {
      found.bytes -= found.records.remove().bytes();
    }
    return found.records.peek();
  }

  /** Returns false if the lane has no room for it, and its search ends there for now. */
  private boolean keep(Cursor lane, LaneRecord record, long shareBytes) {
    Found found = of(lane);
    if (record.offset() < found.to || record.lastSeq() <= lane.delivered(true)) {
      return true;
    }
    found.to = record.offset();
    if (found.bytes + record.bytes() > shareBytes && (found.bytes > 0 || !lane.equals(sought))) {
      return false;
    }
    found.records.add(record);
    found.bytes += record.bytes();
    return true;
  }

  private Found of(Cursor lane) {
    return requireNonNull(lanes.get(lane));
  }
}

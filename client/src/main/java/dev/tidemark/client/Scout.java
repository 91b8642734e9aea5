package dev.tidemark.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a lane's next record beyond a feed's queue. Any number of other lanes' records may lie
 * before it, so it keeps only the first few of each lane, and the rest are fetched again.
 */
final class Scout {
  private final Map<Cursor, Found> lanes = new HashMap<>();
  private final boolean early;
  private @Nullable Cursor sought;
  private SourcePosition soughtAt = SourcePosition.START;
  private long queuedTo;
  private long position;

  /** All of a lane's undelivered records from the queue's end up to an offset. */
  private static final class Found {
    final Deque<LaneRecord> records = new ArrayDeque<>();
    long bytes;
    long to;

    /** The place of the partition's last record below that offset, as far as it is known. */
    SourcePosition reached = SourcePosition.START;

    /**
     * The last that there was no room for. A lane's last record of a transaction is written at its
     * end, so each lane would search through all of it again.
     */
    @Nullable LaneRecord latest;

    void passOver(LaneRecord record) {
      latest = latest == null || latest.offset() < record.offset() ? record : latest;
    }
  }

  Scout(boolean early) {
    this.early = early;
  }

  void queuedTo(long offset) {
    queuedTo = offset;
    lanes
        .values()
        .removeIf(found ->
            found.to <= offset && (found.latest == null || found.latest.offset() < offset));
  }

  void clear() {
    lanes.clear();
    sought = null;
  }

  /** Returns the offset to fetch from. */
  long seek(Cursor lane, SourcePosition place) {
    soughtAt = place;
    sought = lane;
    position = searchedTo(lane);
    return position;
  }

  long searchedTo(Cursor lane) {
    Found found = lanes.get(lane);
    return found == null ? queuedTo : Math.max(queuedTo, found.to);
  }

  /** Whether the search for the lane's records has come to the end, or beyond this place. */
  boolean hasPassed(Cursor lane, SourcePosition place, long end) {
    Found found = lanes.get(lane);
    return searchedTo(lane) >= end || (found != null && found.reached.compareTo(place) > 0);
  }

  /** Takes the next fetch. It serves each lane whose search it continues without a hole. */
  void add(List<LaneRecord> records, long nextOffset, List<Cursor> owed, long limitBytes) {
    Map<LaneId, Cursor> all = new HashMap<>();
    Map<LaneId, Cursor> served = new HashMap<>();
    for (Cursor lane : owed) {
      all.put(lane.laneReport.id(), lane);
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
      Cursor owner = all.get(record.lane());
      if (owner != null
          && !served.containsKey(record.lane())
          && record.place().equals(soughtAt)
          && record.bytes() <= limitBytes / owed.size()) {
        lanes.computeIfAbsent(owner, unused -> new Found()).passOver(record);
      }
    }
    for (Cursor lane : served.values()) {
      Found found = of(lane);
      found.to = nextOffset;
      found.reached = records.isEmpty() ? found.reached : records.get(records.size() - 1).place();
    }
    position = nextOffset;
  }

  boolean isDone(long end) {
    return sought == null || nextOf(sought) != null || hasPassed(sought, soughtAt, end);
  }

  @Nullable LaneRecord nextOf(Cursor lane) {
    Found found = lanes.get(lane);
    if (found == null) {
      return null;
    }
    while (!found.records.isEmpty() && found.records.element().lastSeq() <= lane.delivered(early)) {
      found.bytes -= found.records.remove().bytes();
    }
    LaneRecord latest = found.latest;
    return latest != null
            && latest.seq() <= lane.delivered(early) + 1
            && latest.lastSeq() > lane.delivered(early)
        ? latest
        : found.records.peek();
  }

  /** Returns false if the lane has no room for it, and its search ends there for now. */
  private boolean keep(Cursor lane, LaneRecord record, long shareBytes) {
    Found found = of(lane);
    if (record.offset() < found.to || record.lastSeq() <= lane.delivered(early)) {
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

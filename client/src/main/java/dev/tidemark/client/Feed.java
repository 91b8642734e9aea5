package dev.tidemark.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a table's topic or of early: its lanes, and what is fetched but not delivered.
 */
final class Feed {
  final TopicPartition partition;
  final boolean early;

  private final Selection selection;
  private final Map<LaneId, Cursor> cursors = new HashMap<>();
  private final Deque<LaneRecord> queue = new ArrayDeque<>();

  /** The same records by lane. */
  private final Map<LaneId, Deque<LaneRecord>> byLane = new HashMap<>();

  private final Scout scout;

  /** Lanes that may have had a record among those passed over, below each one's offset. */
  private final Map<Cursor, Long> passedOver = new HashMap<>();

  /** Where a bookmark or a trim has moved the reading since the last reports, or zero. */
  private long movedTo;

  private long queuedBytes;
  private long fetchedTo;
  private long trimmedTo;
  private long end;
  private long rewoundFrom;
  private SourcePosition rewoundAt = SourcePosition.START;

  /** The topic was made again, and a fetch has yet to find that out. */
  private boolean beyondEnd;

  SourcePosition target = SourcePosition.START;
  int unnamedEpoch;

  /** Its head, while a round has that among the records that are due. */
  @Nullable LaneRecord offered;

  Feed(TopicPartition partition, boolean early, Selection selection, long offset) {
    this.partition = partition;
    this.early = early;
    scout = new Scout(early);
    this.selection = selection;
    fetchedTo = offset;
    movedTo = offset;
  }

  void join(Cursor cursor) {
    if (cursors.put(cursor.laneReport.id(), cursor) == null) {
      cursor.doubt(trimmedTo);
      if (movedTo > 0) {
        passedOver.put(cursor, movedTo);
      }
    }
  }

  /** What is left of the lane's records is then passed over. */
  void leave(Cursor cursor) {
    cursors.remove(cursor.laneReport.id());
    passedOver.remove(cursor);
  }

  /** All lanes have joined, with reports that count whatever was passed over. */
  void settle() {
    movedTo = 0;
    passedOver.keySet().removeIf(cursor -> !cursor.owes(early));
  }

  /** Takes records until it holds more than the limit, and returns the offset to fetch next. */
  long add(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset, long limitBytes) {
    fetchedTo = nextOffset;
    beyondEnd = false;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (queuedBytes > limitBytes) {
        fetchedTo = record.offset();
        break;
      }
      LaneRecord laneRecord = LaneRecord.of(record, unnamedEpoch).orElse(null);
      if (laneRecord == null) {
        continue;
      }
      boolean late = record.offset() < rewoundFrom && laneRecord.place().compareTo(rewoundAt) < 0;
      if (!late && selection.includes(laneRecord.lane().table())) {
        queue.add(laneRecord);
        queuedBytes += laneRecord.bytes();
        byLane.computeIfAbsent(laneRecord.lane(), unused -> new ArrayDeque<>()).add(laneRecord);
      }
    }
    rewoundFrom = fetchedTo < rewoundFrom ? rewoundFrom : 0;
    scout.queuedTo(fetchedTo);
    return fetchedTo;
  }

  /** Begins a search beyond the queue, and returns the offset to fetch from. */
  long seek(Cursor lane, SourcePosition place) {
    scout.queuedTo(fetchedTo);
    return scout.seek(lane, place);
  }

  void scout(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset, long limitBytes) {
    List<Cursor> owed = cursors.values().stream().filter(cursor -> cursor.owes(early)).toList();
    scout.add(
        records.stream().flatMap(record -> LaneRecord.of(record, unnamedEpoch).stream()).toList(),
        nextOffset,
        owed,
        limitBytes);
  }

  boolean endsSearch() {
    return scout.isDone(end) || beyondEnd;
  }

  long fetchedTo() {
    return fetchedTo;
  }

  void trimmed(long startOffset) {
    fetchedTo = startOffset;
    beyondEnd = false;
    scout.clear();
    movedTo = startOffset;
    cursors.values().forEach(cursor -> passedOver.put(cursor, startOffset));
    if (!early) {
      trimmedTo = startOffset;
      cursors.values().forEach(cursor -> cursor.doubt(startOffset));
    }
  }

  /**
   * Forgets what was fetched, to fetch from the start again. What it then finds below the place
   * that delivery has reached would come out of order, and so stays lost.
   */
  void rewind(SourcePosition deliveredTo) {
    rewoundFrom = resumeOffset();
    rewoundAt = deliveredTo;
    beyondEnd = false;
    queue.clear();
    byLane.clear();
    scout.clear();
    queuedBytes = 0;
    fetchedTo = 0;
  }

  /**
   * The first record that is no resend. A lane that no report names began beyond the target, or
   * else its reports were lost. Its records must then not hold up the reported ones behind them.
   */
  @Nullable LaneRecord head() {
    while (!queue.isEmpty()) {
      LaneRecord head = queue.element();
      Cursor cursor = cursors.get(head.lane());
      if ((cursor == null || cursor.disowns(head, early))
          ? head.place().compareTo(target) > 0 || !owes()
          : head.lastSeq() > cursor.delivered(early)) {
        return head;
      }
      drop();
    }
    return null;
  }

  /** A lane that no report has named yet began beyond the target. */
  boolean isDue(LaneRecord head, long targetPos) {
    Cursor cursor = cursors.get(head.lane());
    if (cursor == null) {
      return false;
    }
    // A record that names no epoch may be of any, unless the lane has jumped since.
    boolean isOfEarlierEpoch = head.place().epoch() < target.epoch() && cursor.hasJumpedSince(head);
    return cursor.isDue(head, early, isOfEarlierEpoch ? Long.MAX_VALUE : targetPos);
  }

  /** The lane's first record at hand that has not been delivered. */
  @Nullable LaneRecord nextOf(Cursor cursor) {
    Deque<LaneRecord> own =
        byLane.computeIfAbsent(cursor.laneReport.id(), unused -> new ArrayDeque<>());
    while (!own.isEmpty() && own.element().lastSeq() <= cursor.delivered(early)) {
      own.remove();
    }
    return own.isEmpty() ? scout.nextOf(cursor) : own.peek();
  }

  /** Whether all of the lane's records at this place, which is the head's, have been at hand. */
  boolean hasAllAt(SourcePosition place, Cursor lane) {
    return isFetched()
        || !queue.getLast().place().equals(place)
        || (!beyondEnd && scout.hasPassed(lane, place, end));
  }

  /** Delivers one of the records at hand, or its part up to {@code toSeq}. */
  void take(LaneRecord laneRecord, long toSeq, List<Change> changes) {
    Cursor cursor = requireNonNull(cursors.get(laneRecord.lane()));
    if (early) {
      cursor.takeEarly(laneRecord, changes);
    } else {
      cursor.take(laneRecord, toSeq, changes);
    }
    if (laneRecord.offset() >= passedOver.getOrDefault(cursor, 0L)) {
      passedOver.remove(cursor);
    }
  }

  /**
   * Whether all that is still owed lies beyond the position. A record that is gone could have lain
   * anywhere. One that is yet to be fetched lies beyond the head.
   */
  boolean isWholeAt(long pos, Map<Cursor, LaneRecord> next) {
    return cursors.values().stream()
        .filter(lane -> lane.owes(early))
        .allMatch(lane -> {
          LaneRecord first = next.get(lane);
          return first == null
              ? !isFetched() && !passedOver.containsKey(lane)
              : lane.continuesWith(first, early) && !lane.isDue(first, early, pos);
        });
  }

  /** Whether a lane's last reported record is not at hand. */
  boolean fallsShort() {
    return cursors.values().stream()
        .filter(lane -> lane.owes(early))
        .anyMatch(lane -> {
          Deque<LaneRecord> own = byLane.get(lane.laneReport.id());
          return own == null || own.isEmpty() || own.getLast().lastSeq() < lane.reported(early);
        });
  }

  /** Call it only while it has a lane. */
  int shard() {
    LaneReport any = cursors.values().iterator().next().laneReport;
    return any.shards().get(any.id().lane());
  }

  /** Whether a lane is owed records, and has none at hand. */
  boolean lacksALane() {
    return nextParcels().size() < owedLanes();
  }

  /** The next record at hand of each lane that is owed some. */
  Map<Cursor, LaneRecord> nextParcels() {
    Map<Cursor, LaneRecord> next = new HashMap<>();
    long wanted = owedLanes();
    for (Iterator<LaneRecord> laneRecords = queue.iterator();
        next.size() < wanted && laneRecords.hasNext(); ) {
      LaneRecord laneRecord = laneRecords.next();
      Cursor lane = cursors.get(laneRecord.lane());
      if (lane != null && lane.owes(early) && laneRecord.lastSeq() > lane.delivered(early)) {
        next.putIfAbsent(lane, laneRecord);
      }
    }
    return next;
  }

  Collection<Cursor> lanes() {
    return cursors.values();
  }

  long owedLanes() {
    return cursors.values().stream().filter(cursor -> cursor.owes(early)).count();
  }

  boolean owes() {
    return cursors.values().stream().anyMatch(cursor -> cursor.owes(early));
  }

  /** Takes the partition's end, as of a moment after the last fetch; null if its topic is gone. */
  void endsAt(@Nullable Long offset) {
    end = offset == null ? 0 : offset;
    beyondEnd = offset != null && fetchedTo > offset;
  }

  /** As above, but what was written meanwhile is not waited for. */
  void endsBy(@Nullable Long offset) {
    long earlier = end;
    endsAt(offset);
    end = Math.min(end, earlier);
  }

  boolean isFetched() {
    return fetchedTo >= end && !beyondEnd;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  long resumeOffset() {
    return queue.isEmpty() ? fetchedTo : queue.element().offset();
  }

  private void drop() {
    LaneRecord dropped = queue.remove();
    queuedBytes -= dropped.bytes();
    Deque<LaneRecord> own = byLane.get(dropped.lane());
    if (own != null && !own.isEmpty() && own.element().offset() == dropped.offset()) {
      own.remove();
    }
  }
}

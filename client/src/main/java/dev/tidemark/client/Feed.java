package dev.tidemark.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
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
  private long queuedBytes;
  private long fetchedTo;
  private long trimmedTo;
  private long end;

  /** The topic was made again, and a fetch has yet to find that out. */
  private boolean beyondEnd;

  Feed(TopicPartition partition, boolean early, Selection selection, long offset) {
    this.partition = partition;
    this.early = early;
    this.selection = selection;
    fetchedTo = offset;
  }

  void join(Cursor cursor) {
    if (cursors.put(cursor.laneReport.id(), cursor) == null) {
      cursor.doubt(trimmedTo);
    }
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
      LaneRecord laneRecord = LaneRecord.of(record);
      if (selection.includes(laneRecord.lane().table())) {
        queue.add(laneRecord);
        queuedBytes += laneRecord.bytes();
      }
    }
    return fetchedTo;
  }

  void trimmed(long startOffset) {
    fetchedTo = startOffset;
    beyondEnd = false;
    if (!early) {
      trimmedTo = startOffset;
      cursors.values().forEach(cursor -> cursor.doubt(startOffset));
    }
  }

  /** The first record that is no resend. */
  @Nullable LaneRecord head() {
    while (!queue.isEmpty()) {
      LaneRecord head = queue.element();
      Cursor cursor = cursors.get(head.lane());
      if (cursor == null || head.lastSeq() > cursor.delivered(early)) {
        return head;
      }
      drop();
    }
    return null;
  }

  /** A lane that no report has named yet began beyond the target. */
  boolean isDue(LaneRecord head, long targetPos) {
    Cursor cursor = cursors.get(head.lane());
    return cursor != null && cursor.isDue(head, early, targetPos);
  }

  void take(LaneRecord head, List<Change> changes) {
    Cursor cursor = requireNonNull(cursors.get(head.lane()));
    if (early) {
      cursor.takeEarly(head, changes);
    } else {
      cursor.take(head, changes);
    }
    drop();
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

  long owedLanes() {
    return cursors.values().stream().filter(cursor -> cursor.owes(early)).count();
  }

  boolean owes() {
    return cursors.values().stream().anyMatch(cursor -> cursor.owes(early));
  }

  /** Takes the partition's end, as of a moment after the last fetch. */
  void endsAt(long offset) {
    end = offset;
    beyondEnd = fetchedTo > offset;
  }

  /** As above, but what was written meanwhile is not waited for. */
  void endsBy(long offset) {
    end = Math.min(end, offset);
    beyondEnd = fetchedTo > offset;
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
    queuedBytes -= queue.remove().bytes();
  }
}

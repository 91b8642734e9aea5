package dev.tidemark.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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
  private final LaneHeaders headers = new LaneHeaders();
  private final Map<LaneId, Cursor> cursors = new HashMap<>();
  private final Deque<LaneRecord> queue = new ArrayDeque<>();

  /** The same records by lane. */
  private final Map<LaneId, Deque<LaneRecord>> byLane = new HashMap<>();

  private final Scout scout;

  /** Lanes that may have had a record among those passed over, below each one's offset. */
  private final Map<Cursor, Long> passedOver = new HashMap<>();

  private final Deferrals deferrals;
  private Survey survey;

  /** Whether the partition is being read beyond the queue for the survey. */
  private boolean surveying;

  private boolean surveyed;

  /** The tails of the epochs below this have been counted. */
  private int tailsEpoch;

  /** That of the last queued record that is not late. */
  private SourcePosition queuedPlace = SourcePosition.START;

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

  private SourcePosition target = SourcePosition.START;
  private SourcePosition floor = SourcePosition.START;
  private int unnamedEpoch;

  /** Its head, while a round has that among the records that are due. */
  @Nullable LaneRecord offered;

  Feed(TopicPartition partition, boolean early, Selection selection, long offset) {
    this.partition = partition;
    this.early = early;
    scout = new Scout(early);
    deferrals = new Deferrals(cursors, early);
    this.selection = selection;
    fetchedTo = offset;
    movedTo = offset;
    survey = new Survey(offset);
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

  /**
   * Begins a round. All lanes have joined, with reports that count whatever was passed over.
   *
   * @param floor the records up to here are taken, and give no change
   */
  void aim(Target next, SourcePosition floor) {
    target = next.place();
    unnamedEpoch = next.unnamedEpoch();
    this.floor = floor;
    offered = null;
    surveyed = false;
    movedTo = 0;
    countTails();
    passedOver.keySet().removeIf(cursor -> !cursor.owes(early));
    deferrals.forgetEndedLanes();
  }

  /** If deferred records are owed now, it forgets its queue, and returns where to fetch from. */
  OptionalLong takeUpDeferred() {
    if (!deferrals.areOwed()) {
      return OptionalLong.empty();
    }
    rewoundFrom = 0;
    restartAt(resumeOffset());
    return OptionalLong.of(fetchedTo);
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
      LaneRecord laneRecord = wanted(record).orElse(null);
      if (laneRecord != null) {
        survey.note(laneRecord);
        if (laneRecord.place().compareTo(queuedPlace) > 0
            || !survey.hasLateRecordAbove(laneRecord.lane(), laneRecord.seq() - 1)) {
          queuedPlace = laneRecord.place();
        }
        queue.add(laneRecord);
        queuedBytes += laneRecord.bytes();
        byLane.computeIfAbsent(laneRecord.lane(), unused -> new ArrayDeque<>()).add(laneRecord);
      }
    }
    rewoundFrom = fetchedTo < rewoundFrom ? rewoundFrom : 0;
    scout.queuedTo(fetchedTo);
    survey.reach(fetchedTo);
    countTails();
    return fetchedTo;
  }

  private Optional<LaneRecord> wanted(ConsumerRecord<byte[], byte[]> record) {
    return headers
        .read(record, unnamedEpoch)
        .filter(one -> one.offset() >= rewoundFrom || one.place().compareTo(rewoundAt) >= 0)
        .filter(one -> selection.includes(one.lane().table()));
  }

  /** Whether a lane may have a tail that has not been counted. */
  boolean awaitsTails() {
    return target.epoch() > Math.max(tailsEpoch, unnamedEpoch)
        && cursors.values().stream().anyMatch(lane -> lane.laneReport.mayBeCutOff());
  }

  private void countTails() {
    if (!awaitsTails()) {
      return;
    }
    for (Cursor lane : cursors.values()) {
      if (lane.laneReport.mayBeCutOff()) {
        long known = Math.max(lane.reported(early), lane.delivered(early));
        lane.countTail(early, survey.endOfTail(lane.laneReport.id(), known, target.epoch()));
      }
    }
  }

  /** Whether the round's tails are known, and for events, which of its records are late. */
  boolean isSurveyed() {
    if (!surveyed) {
      boolean atEnd = survey.offset() >= end;
      if (awaitsTails() && !beyondEnd && (atEnd || survey.hasReached(target.epoch()))) {
        tailsEpoch = target.epoch();
      }
      surveyed = atEnd || !(awaitsTails() || mayHideLateEvents());
    }
    return surveyed;
  }

  private boolean mayHideLateEvents() {
    return selection.wantsEvents()
        && cursors.size() > 1
        && cursors.values().stream()
            .anyMatch(lane ->
                lane.owes(early) && !survey.hasSeen(lane.laneReport.id(), lane.reported(early)));
  }

  /** Has the survey go on beyond the queue, and returns the offset to fetch from. */
  long seekSurvey() {
    surveying = true;
    return survey.offset();
  }

  private List<Cursor> lateLanes() {
    if (survey.lateLanes().isEmpty() || !selection.wantsEvents()) {
      return List.of();
    }
    List<Cursor> late = new ArrayList<>();
    for (LaneId id : survey.lateLanes()) {
      Cursor lane = cursors.get(id);
      if (lane != null
          && lane.owes(early)
          && survey.hasLateRecordAbove(id, lane.delivered(early))) {
        late.add(lane);
      }
    }
    return late;
  }

  /** A lane whose next record may be the earliest of all, and is yet to be fetched. */
  Optional<Cursor> lateLaneToFind() {
    for (Cursor lane : lateLanes()) {
      if (nextOf(lane) == null && scout.searchedTo(lane) < end) {
        return Optional.of(lane);
      }
    }
    return Optional.empty();
  }

  /** Begins a search beyond the queue, and returns the offset to fetch from. */
  long seek(Cursor lane, SourcePosition place) {
    surveying = false;
    scout.queuedTo(fetchedTo);
    return scout.seek(lane, place);
  }

  void scout(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset, long limitBytes) {
    if (surveying) {
      records.forEach(record -> wanted(record).ifPresent(survey::note));
      survey.reach(nextOffset);
      countTails();
      return;
    }
    List<Cursor> owed = cursors.values().stream().filter(cursor -> cursor.owes(early)).toList();
    scout.add(
        records.stream().flatMap(record -> headers.read(record, unnamedEpoch).stream()).toList(),
        nextOffset,
        owed,
        limitBytes);
  }

  boolean endsSearch() {
    return (surveying ? isSurveyed() : scout.isDone(end)) || beyondEnd;
  }

  long fetchedTo() {
    return fetchedTo;
  }

  void trimmed(long startOffset) {
    fetchedTo = startOffset;
    beyondEnd = false;
    scout.clear();
    surveyFrom(startOffset);
    deferrals.startAt(startOffset);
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
    restartAt(0);
  }

  private void restartAt(long offset) {
    deferrals.clear();
    beyondEnd = false;
    queue.clear();
    byLane.clear();
    scout.clear();
    queuedBytes = 0;
    queuedPlace = SourcePosition.START;
    fetchedTo = offset;
    surveyFrom(offset);
  }

  private void surveyFrom(long offset) {
    survey = new Survey(offset);
    surveying = false;
    surveyed = false;
  }

  /** The earliest record at hand that has not been delivered. */
  @Nullable LaneRecord head() {
    LaneRecord head = firstInQueue();
    for (Cursor lane : lateLanes()) {
      LaneRecord next = nextOf(lane);
      if (head != null && next != null && next.place().compareTo(head.place()) < 0) {
        head = next;
      }
    }
    return head;
  }

  /**
   * The first record that is no resend. One that no report counts lies beyond the target, or else
   * its lane is parked or its reports were lost. It must then not hold up the counted ones behind
   * it.
   */
  private @Nullable LaneRecord firstInQueue() {
    while (!queue.isEmpty()) {
      LaneRecord head = queue.element();
      Cursor cursor = cursors.get(head.lane());
      if (cursor == null || head.lastSeq() > cursor.delivered(early)) {
        boolean counted = cursor != null && head.seq() <= cursor.reported(early);
        if (counted || head.place().compareTo(target) > 0 || !owes()) {
          return head;
        }
        deferrals.add(head);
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
        || !queuedPlace.equals(place)
        || (!beyondEnd && scout.hasPassed(lane, place, end));
  }

  /** Delivers one of the records at hand, or its part up to {@code toSeq}. */
  void take(LaneRecord laneRecord, long toSeq, List<Change> changes) {
    Cursor cursor = requireNonNull(cursors.get(laneRecord.lane()));
    List<Change> given =
        laneRecord.place().compareTo(floor) > 0 || floor.equals(SourcePosition.START)
            ? changes
            : new ArrayList<>();
    if (early) {
      cursor.takeEarly(laneRecord, given);
    } else {
      cursor.take(laneRecord, toSeq, given);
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
    surveyed = false;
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
    return deferrals.earliest(queue.isEmpty() ? fetchedTo : queue.element().offset());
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

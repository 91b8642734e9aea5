package dev.tidemark.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Delivers the records up to one target in the order of their positions, and then the cut. */
final class Round {
  private static final long BATCH_BYTES = 1 << 20;

  private static final Comparator<Head> ORDER =
      Comparator.comparing((Head head) -> head.laneRecord.place())
          .thenComparingInt(Head::rank)
          .thenComparing(head -> head.feed.partition.topic())
          .thenComparingInt(head -> head.feed.partition.partition());

  private final Target target;
  private final Selection selection;
  private final Feeds feeds;
  private final Roots roots;
  private final List<Feed> owing;
  private final TreeSet<Head> due = new TreeSet<>(ORDER);

  /** For each table with several lanes, under the id of its first. */
  private final Map<LaneId, List<Braid.Strand>> strands = new HashMap<>();

  /** Feeds whose next record is not fetched yet. It could be the earliest, so all wait for it. */
  private final List<Feed> starved;

  /** Whether the partitions' ends have been asked for in a way that no stale broker misleads. */
  private boolean endsConfirmed;

  private final Set<Feed> searched = new HashSet<>();

  /** A partition ends short of its reports, perhaps inside a transaction that others go on with. */
  private boolean endsShort;

  private boolean awaitsFetch;
  private boolean over;

  private record Head(Feed feed, LaneRecord laneRecord) {
    /**
     * An early record leads if it says which of the table's come before it. If not, it comes last,
     * as a truncate that lets the early seq jump must come before the early record that does.
     */
    int rank() {
      return !feed.early ? 1 : laneRecord.afterSeq() == LaneRecord.UNORDERED ? 2 : 0;
    }
  }

  Round(Target target, Selection selection, Feeds feeds, Roots roots, List<Feed> owing) {
    this.roots = roots;
    this.target = target;
    this.selection = selection;
    this.feeds = feeds;
    this.owing = owing;
    starved = new ArrayList<>(owing);

    for (Feed feed : owing) {
      for (Cursor lane : feed.lanes()) {
        if (lane.laneReport.shards().size() > 1) {
          strands
              .computeIfAbsent(firstLane(lane.laneReport.id()), unused -> new ArrayList<>())
              .add(new Braid.Strand(feed, lane));
        }
      }
    }
  }

  /** Adds about a batch of changes. Returns the cut if they are the last, and none may be lost. */
  Optional<Cut> advance(List<Change> changes) {
    feeds.emptyFormerLanes(changes);
    starved.removeIf(this::place);
    awaitsFetch = false;
    endsShort =
        !endsConfirmed && owing.stream().anyMatch(feed -> feed.isFetched() && feed.fallsShort());

    for (long bytes = 0; isReady() && bytes < BATCH_BYTES; ) {
      Head head = due.first();
      feeds.delivering(head.laneRecord.place());
      List<Braid.Strand> table = tableOf(head.laneRecord);
      bytes += table == null ? take(head, changes) : braid(table, head.laneRecord.place(), changes);
    }

    return starved.isEmpty() && due.isEmpty() && !endsShort
        ? lookAhead().flatMap(next -> end(next, changes))
        : Optional.empty();
  }

  /** Returns about how much memory it has delivered. */
  private long take(Head head, List<Change> changes) {
    int from = changes.size();
    withdraw(head.feed);
    Optional<Head> before = awaitedBy(head);
    if (before.isEmpty()) {
      head.feed.take(head.laneRecord, Long.MAX_VALUE, changes);
    } else {
      LaneRecord other = before.get().laneRecord;
      List<Braid.Strand> table = tableOf(other);
      if (table != null) {
        placeOrStarve(head.feed);
        return braid(table, other.place(), changes);
      }
      withdraw(before.get().feed);
      interleave(before.get(), head.feed, changes);
      placeOrStarve(before.get().feed);
    }
    placeOrStarve(head.feed);
    return weigh(changes, from, head.laneRecord.bytes());
  }

  /** The same for about a batch of a table's records at this place. */
  private long braid(List<Braid.Strand> table, SourcePosition place, List<Change> changes) {
    List<Braid.Strand> here = new ArrayList<>();
    for (Braid.Strand strand : table) {
      LaneRecord head = strand.feed().offered;
      if (head != null && head.place().equals(place)) {
        here.add(strand);
      }
    }

    Braid braid = new Braid(feeds, target.place().pos(), this::beginsSearch, place, here);
    long bytes = 0;
    while (braid.hasNext() && bytes < BATCH_BYTES) {
      int from = changes.size();
      bytes += weigh(changes, from, braid.next(changes));
    }

    for (Braid.Strand strand : here) {
      if (withdraw(strand.feed())) {
        placeOrStarve(strand.feed());
      }
    }
    awaitsFetch = braid.waits();
    return bytes;
  }

  /** Null unless the record must be merged with those of other lanes. */
  private @Nullable List<Braid.Strand> tableOf(LaneRecord laneRecord) {
    return laneRecord.isNumbered() ? strands.get(firstLane(laneRecord.lane())) : null;
  }

  private static LaneId firstLane(LaneId lane) {
    return new LaneId(lane.table(), lane.placement(), 0);
  }

  /** An arrow record may open to a thousand times its size. */
  private static long weigh(List<Change> changes, int from, long recordBytes) {
    long opened = 0;
    for (int index = from; index < changes.size(); index++) {
      opened += changes.get(index).bytes();
    }
    return Math.max(opened, recordBytes);
  }

  /** Returns whether its head was among those that are due. */
  private boolean withdraw(Feed feed) {
    LaneRecord head = feed.offered;
    feed.offered = null;
    return head != null && due.remove(new Head(feed, head));
  }

  Target target() {
    return target;
  }

  boolean isOver() {
    return over;
  }

  /**
   * A hole that may begin below the target leaves the round without a cut. It is for the round that
   * reaches the hole's end to tell whether it is a loss, a gap or neither.
   */
  private Optional<Cut> end(Map<Feed, Map<Cursor, LaneRecord>> ahead, List<Change> changes) {
    Map<Cursor, LaneRecord> next = new HashMap<>();
    ahead.forEach((feed, records) -> next.putAll(feed.early ? Map.of() : records));
    Cut cut = cut(next, changes);
    over = true;
    boolean whole =
        ahead.entrySet().stream()
            .allMatch(one -> one.getKey().isWholeAt(cut.pos(), one.getValue()));
    // A parked lane's next records may lie below any position.
    boolean isOwed = target.laneReports().stream().anyMatch(LaneReport::parked);
    return whole && !isOwed && !mayLieInAGap(cut.pos()) ? Optional.of(cut) : Optional.empty();
  }

  /**
   * A cut would vouch for events that a gap may yet be found to have taken, unless another lane
   * gives their table a gap there.
   */
  private boolean mayLieInAGap(long pos) {
    if (!selection.wantsEvents()) {
      return false;
    }
    Map<String, Integer> latest = Placements.latest(target.laneReports());
    Set<String> undecided = new HashSet<>();
    Set<String> lacking = new HashSet<>();
    for (LaneReport lane : target.laneReports()) {
      if (lane.id().isBefore(latest)) {
        continue;
      }
      if (lane.isUndecidedAt(pos)) {
        undecided.add(lane.id().table());
      } else if (lane.lacksEventsAt(pos)) {
        lacking.add(lane.id().table());
      }
    }
    return !lacking.containsAll(undecided);
  }

  /** The head of the partition that has a record which must come before this early one. */
  private Optional<Head> awaitedBy(Head head) {
    Cursor lane = feeds.of(head.laneRecord.lane());
    if (head.rank() != 0 || head.laneRecord.afterSeq() <= lane.delivered(false)) {
      return Optional.empty();
    }
    return due.stream()
        .filter(other -> other.feed.partition.equals(lane.laneReport.partition()))
        .filter(other -> other.laneRecord.place().equals(head.laneRecord.place()))
        .findAny();
  }

  /**
   * Delivers what is next for the lane of a table's record. In a shared topic that may be another
   * lane than the one at the head of early, as the two partitions order lanes differently.
   */
  private void interleave(Head table, Feed early, List<Change> changes) {
    Cursor lane = feeds.of(table.laneRecord.lane());
    SourcePosition place = table.laneRecord.place();
    LaneRecord next = early.nextOf(lane);
    if (next == null && lane.owes(true) && !early.hasAllAt(place, lane)) {
      feeds.scout(early, lane, place);
      awaitsFetch = true;
    } else if (next == null || !next.place().equals(place)) {
      table.feed.take(table.laneRecord, Long.MAX_VALUE, changes);
    } else if (next.afterSeq() > lane.delivered(false)) {
      table.feed.take(table.laneRecord, next.afterSeq(), changes);
    } else {
      early.take(next, Long.MAX_VALUE, changes);
    }
  }

  /**
   * Each lane's first record beyond the target. Empty while a fetch may bring one that is missing.
   */
  private Optional<Map<Feed, Map<Cursor, LaneRecord>>> lookAhead() {
    Map<Feed, Map<Cursor, LaneRecord>> all = new HashMap<>();
    for (Feed feed : owing) {
      Map<Cursor, LaneRecord> next = feed.nextParcels();
      if (next.size() < feed.owedLanes() && !feed.isFetched() && !feeds.isFull(feed)) {
        return Optional.empty();
      }
      all.put(feed, next);
    }
    return Optional.of(all);
  }

  List<TopicPartition> partitions() {
    return owing.stream().map(feed -> feed.partition).toList();
  }

  /** The partitions that have yet to give a reported record, with their shards. */
  Map<TopicPartition, Integer> suspects() {
    return owing.stream()
        .filter(Feed::fallsShort)
        .collect(Collectors.toMap(feed -> feed.partition, Feed::shard));
  }

  /** Whether it can go on without a fetch. */
  boolean isReady() {
    return starved.isEmpty() && !due.isEmpty() && !awaitsFetch && !endsShort;
  }

  /** Whether it waits for a partition that seems to end short of the records that were reported. */
  boolean suspectsLoss() {
    return !endsConfirmed
        && (endsShort
            || starved.stream()
                .anyMatch(feed -> feed.isFetched() && (feed.head() == null || feed.lacksALane())));
  }

  /** Takes the ends that are beyond doubt. */
  void confirm(Map<TopicPartition, Long> ends) {
    owing.forEach(feed -> feed.endsAt(ends.get(feed.partition)));
    endsConfirmed = true;
  }

  /** Takes the ends that have fallen, which are in doubt like any others. */
  void shorten(Map<TopicPartition, Long> ends) {
    owing.forEach(feed -> feed.endsBy(ends.get(feed.partition)));
    endsConfirmed = false;
  }

  private void placeOrStarve(Feed feed) {
    if (!place(feed)) {
      starved.add(feed);
    }
  }

  /** Returns false if it takes a fetch to know whether the feed has more for this round. */
  private boolean place(Feed feed) {
    LaneRecord head = feed.head();
    if (!feeds.knowsEarliest(feed)) {
      return false;
    }
    if (head == null) {
      return !feed.owes() || (feed.isFetched() && endsConfirmed && !beginsSearch(feed));
    }
    if (!feed.isDue(head, target.place().pos())) {
      return feed.early || hidesNothing(feed);
    }
    if (feeds.of(head.lane()).lacksRecordsBefore(head) && beginsSearch(feed)) {
      return false;
    }
    feed.offered = head;
    due.add(new Head(feed, head));
    return true;
  }

  /**
   * The head lies beyond the target, but a stale offset may have passed over records that do not.
   * They must be found before other partitions deliver later ones.
   */
  private boolean hidesNothing(Feed feed) {
    Map<Cursor, LaneRecord> next = feed.nextParcels();
    if (next.entrySet().stream().anyMatch(one -> one.getKey().lacksRecordsBefore(one.getValue()))) {
      return !beginsSearch(feed);
    }
    if (next.size() == feed.owedLanes()) {
      return true;
    }
    return feed.isFetched() ? endsConfirmed && !beginsSearch(feed) : feeds.isFull(feed);
  }

  private boolean beginsSearch(Feed feed) {
    if (feed.early || !searched.add(feed)) {
      return false;
    }
    feeds.search(feed);
    return true;
  }

  private Cut cut(Map<Cursor, LaneRecord> next, List<Change> changes) {
    long pos = target.place().pos();
    Map<String, List<Cursor>> lanes = new HashMap<>();
    selection.tables().forEach(table -> lanes.put(table, new ArrayList<>()));
    target.unsure().forEach(table -> lanes.put(table, new ArrayList<>()));
    for (LaneReport laneReport : target.laneReports()) {
      Cursor cursor = feeds.of(laneReport.id());
      cursor.finish(pos, changes);
      lanes.computeIfAbsent(laneReport.id().table(), unused -> new ArrayList<>()).add(cursor);
    }
    Map<String, TablePosition> tables = new TreeMap<>();
    lanes.forEach((table, cursors) -> tables.put(table, position(table, cursors, next)));
    return new Cut(
        target.place().epoch(),
        pos,
        target.commitMicros(),
        Collections.unmodifiableMap(tables),
        target.gapPos());
  }

  private TablePosition position(String table, List<Cursor> ever, Map<Cursor, LaneRecord> next) {
    long pos = target.place().pos();
    boolean unsure = target.unsure().contains(table);
    Map<String, Integer> latest =
        Placements.latest(ever.stream().map(lane -> lane.laneReport).toList());
    List<Cursor> lanes =
        ever.stream().filter(lane -> !lane.laneReport.id().isBefore(latest)).toList();
    boolean allLanes = !lanes.isEmpty() && lanes.size() == lanes.get(0).laneReport.shards().size();
    TablePosition.State state =
        lanes.stream()
            .map(lane -> lane.laneReport.stateAt(pos))
            .min(Comparator.naturalOrder())
            .orElse(TablePosition.State.ABSENT);
    boolean unstarted = state == TablePosition.State.ABSENT || state == TablePosition.State.RETIRED;
    long openGapPos = lanes.stream().anyMatch(lane -> lane.laneReport.lacksEventsAt(pos)) ? pos : 0;
    return new TablePosition(
        pos,
        !unsure && allLanes && lanes.stream().allMatch(lane -> lane.isExactAt(pos, next.get(lane))),
        unsure && unstarted ? TablePosition.State.PENDING : state,
        // A failed lane hears of no change of schema.
        lanes.stream()
            .sorted(Comparator.comparing((Cursor lane) -> lane.laneReport.state()).reversed())
            .flatMap(lane -> lane.schemaAt(pos).stream())
            .findFirst(),
        ever.stream()
            .mapToLong(lane -> Math.max(lane.gapPos(), openGapPos))
            .filter(gapPos -> gapPos > 0)
            .max(),
        lanes.stream().map(Cursor::error).flatMap(Optional::stream).findFirst(),
        roots.at(table, pos),
        roots.lastUpTo(table, pos));
  }
}

package dev.tidemark.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** Delivers the records up to one target in the order of their positions, and then the cut. */
final class Round {
  private static final long BATCH_BYTES = 1 << 20;

  /** A truncate that lets the early seq jump must come before the early record that does. */
  private static final Comparator<Head> ORDER =
      Comparator.comparingLong((Head head) -> head.laneRecord.pos())
          .thenComparing(head -> head.feed.early)
          .thenComparing(head -> head.feed.partition.topic())
          .thenComparingInt(head -> head.feed.partition.partition());

  private final Target target;
  private final Selection selection;
  private final Feeds feeds;
  private final List<Feed> owing;
  private final PriorityQueue<Head> due = new PriorityQueue<>(ORDER);

  /** Feeds whose next record is not fetched yet. It could be the earliest, so all wait for it. */
  private final List<Feed> starved;

  private record Head(Feed feed, LaneRecord laneRecord) {}

  Round(Target target, Selection selection, Feeds feeds, List<Feed> owing) {
    this.target = target;
    this.selection = selection;
    this.feeds = feeds;
    this.owing = owing;
    starved = new ArrayList<>(owing);
  }

  /** Adds about a batch of changes. Returns the cut if they are the last. */
  Optional<Cut> advance(List<Change> changes) {
    starved.removeIf(this::place);
    long bytes = 0;
    while (isReady() && bytes < BATCH_BYTES) {
      Head head = due.remove();
      head.feed.take(head.laneRecord, changes);
      bytes += head.laneRecord.bytes();
      if (!place(head.feed)) {
        starved.add(head.feed);
      }
    }
    return starved.isEmpty() && due.isEmpty()
        ? lookAhead().map(next -> cut(next, changes))
        : Optional.empty();
  }

  /**
   * Each lane's first record beyond the target. Empty while a fetch may bring one that is missing.
   */
  private Optional<Map<Cursor, LaneRecord>> lookAhead() {
    Map<Cursor, LaneRecord> all = new HashMap<>();
    for (Feed feed : selection.wantsEvents() ? List.<Feed>of() : owing) {
      Map<Cursor, LaneRecord> next = feed.nextParcels();
      if (next.size() < feed.owedLanes() && !feed.isFetched() && !feeds.isFull(feed)) {
        return Optional.empty();
      }
      all.putAll(next);
    }
    return Optional.of(all);
  }

  List<TopicPartition> partitions() {
    return owing.stream().map(feed -> feed.partition).toList();
  }

  /** Whether it can go on without a fetch. */
  boolean isReady() {
    return starved.isEmpty() && !due.isEmpty();
  }

  /** Returns false if it takes a fetch to know whether the feed has more for this round. */
  private boolean place(Feed feed) {
    LaneRecord head = feed.head();
    if (head == null) {
      return !feed.owes() || feed.isFetched();
    }
    if (feed.isDue(head, target.place().pos())) {
      due.add(new Head(feed, head));
    }
    return true;
  }

  private Cut cut(Map<Cursor, LaneRecord> next, List<Change> changes) {
    long pos = target.place().pos();
    Map<String, List<Cursor>> lanes = new HashMap<>();
    selection.tables().forEach(table -> lanes.put(table, new ArrayList<>()));
    for (LaneReport laneReport : target.laneReports()) {
      Cursor cursor = feeds.of(laneReport.id());
      cursor.finish(pos, changes);
      lanes.computeIfAbsent(laneReport.id().table(), unused -> new ArrayList<>()).add(cursor);
    }
    Map<String, TablePosition> tables = new TreeMap<>();
    lanes.forEach((table, cursors) -> tables.put(table, position(pos, cursors, next)));
    return new Cut(
        target.place().epoch(), pos, target.commitMicros(), Collections.unmodifiableMap(tables));
  }

  private static TablePosition position(
      long pos, List<Cursor> lanes, Map<Cursor, LaneRecord> next) {
    boolean allLanes = !lanes.isEmpty() && lanes.size() == lanes.get(0).laneReport.shards().size();
    return new TablePosition(
        pos,
        allLanes && lanes.stream().allMatch(lane -> lane.isExactAt(pos, next.get(lane))),
        lanes.stream()
            .map(lane -> lane.laneReport.state())
            .min(Comparator.naturalOrder())
            .orElse(TablePosition.State.ABSENT),
        lanes.stream().flatMap(lane -> lane.schemaAt(pos).stream()).findFirst(),
        lanes.stream().mapToLong(Cursor::gapPos).filter(gapPos -> gapPos > 0).max(),
        lanes.stream().flatMap(lane -> lane.laneReport.error().stream()).findFirst());
  }
}

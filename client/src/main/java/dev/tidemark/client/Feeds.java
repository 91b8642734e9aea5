package dev.tidemark.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The partitions and lanes that are being read. Reports add to them. */
final class Feeds {
  static final long BUFFER_BYTES = 32 << 20;

  /** Only for partitions that are being delivered, as those that wait would take it all. */
  private static final long RESERVE_BYTES = 48 << 20;

  private final String earlyTopic;
  private final Topics topics;
  private final Selection selection;
  private final Schemas schemas;
  private final Map<TopicPartition, Feed> feeds = new HashMap<>();
  private final Map<LaneId, Cursor> cursors = new HashMap<>();
  private final Map<TopicPartition, Long> savedOffsets;
  private final Map<LaneId, Cursor.Saved> savedLanes;
  private final Map<TopicPartition, Long> rewinds = new HashMap<>();

  /** Such a partition is fetched again only once delivery has made room in it. */
  private final Set<TopicPartition> cutShort = new HashSet<>();

  private final Set<LaneId> left = new LinkedHashSet<>();
  private @Nullable ForgottenLanes forgotten;
  private final @Nullable History history;
  private SourcePosition deliveredTo;
  private long spareBytes;

  /** As in the {@link Bookmark}. */
  private SourcePosition floor;

  /** The latest in which the partitions that may hold only a tail were looked for. */
  private int tailsEpoch;

  /** Whether the consumer has yet to have a round with these tables, or with all of them. */
  private boolean isNew;

  /** Those of the bookmark, until the first round, if it had others. */
  private @Nullable Selection formerTables;

  /** The feed whose partition is being read beyond its queue, for one lane's sake. */
  private @Nullable Feed scouting;

  Feeds(
      String pipeline,
      Topics topics,
      Selection selection,
      Schemas schemas,
      @Nullable Bookmark bookmark) {
    earlyTopic = pipeline + ".early";
    this.topics = topics;
    this.selection = selection;
    this.schemas = schemas;
    deliveredTo = bookmark == null ? SourcePosition.START : bookmark.place;
    floor = bookmark == null ? SourcePosition.START : bookmark.floor;
    savedLanes = new HashMap<>(bookmark == null ? Map.of() : bookmark.lanes);
    isNew = deliveredTo.equals(SourcePosition.START) || !hasSameTables(bookmark);
    formerTables = bookmark == null || hasSameTables(bookmark) ? null : bookmark.selection;
    // Every table's events may lie in a partition of early.
    boolean keepsOffsets = formerTables == null || !selection.wantsEvents();
    savedOffsets = new HashMap<>(bookmark != null && keepsOffsets ? bookmark.offsets : Map.of());
    history = selection.wantsHistory() ? new History(schemas, cursors, deliveredTo) : null;
  }

  private boolean hasSameTables(@Nullable Bookmark bookmark) {
    return bookmark != null && bookmark.selection.tables().equals(selection.tables());
  }

  /** Has the lanes begin after what these reports name, and all above one place. */
  void skip(List<LaneReport> laneReports, SourcePosition place) {
    floor = place;
    laneReports.forEach(lane ->
        savedLanes.put(lane.id(), Cursor.Saved.at(lane.seq(), lane.earlySeq(), Cursor.Rows.OWED)));
  }

  SourcePosition floor() {
    return floor;
  }

  /**
   * Gives each lane its report, and returns the feeds that have records to deliver. The reports
   * must have been fetched after the last trim was.
   */
  List<Feed> aim(Target target) {
    Map<TopicPartition, Long> opened = new HashMap<>();
    for (LaneReport laneReport : target.laneReports()) {
      if (!laneReport.readable()) {
        throw new SubscriptionException(
            laneReport.id().table() + " has the debezium format; this client reads json and arrow");
      }
    }
    target.laneReports().stream()
        .filter(this::mayBePassedOver)
        .map(LaneReport::partition)
        .forEach(savedOffsets::remove);
    forgetOffsetsOfAddedTables(target);
    if (!selection.wantsEveryRecord()) {
      leaveFormerPlacements(target);
    }
    // Every restore of Kafka is followed by a new epoch.
    if (!selection.wantsEvents() && target.place().epoch() > 1) {
      forgotten = new ForgottenLanes(target, selection, lanes());
      forgotten.lanes().forEach(this::leave);
    }
    for (LaneReport laneReport : target.laneReports()) {
      cursors.computeIfAbsent(laneReport.id(), unused -> newCursor(laneReport)).laneReport =
          laneReport;
    }
    openFeeds(target, opened);
    isNew = false;
    for (Feed feed : feeds.values()) {
      feed.aim(target, floor);
      feed.takeUpDeferred().ifPresent(offset -> opened.put(feed.partition, offset));
      // Asking for the head drops resends, which would otherwise keep an idle feed full.
      feed.head();
    }
    if (!opened.isEmpty()) {
      scouting = scouting != null && opened.containsKey(scouting.partition) ? null : scouting;
      topics.read(opened);
    }
    return feeds.values().stream().filter(feed -> feed.owes() || feed.awaitsTails()).toList();
  }

  /** A table that was not selected before may have records below them. Seqs sort those out. */
  private void forgetOffsetsOfAddedTables(Target target) {
    for (LaneReport lane : target.laneReports()) {
      if (formerTables != null && !formerTables.includes(lane.id().table())) {
        savedOffsets.remove(lane.partition());
      }
    }
    formerTables = null;
  }

  /**
   * The client of 0.7.0 stayed on a moved table's kept rows, and read past its later lanes once
   * they had retired.
   */
  private boolean mayBePassedOver(LaneReport lane) {
    return lane.id().placement() > 0
        && lane.rowsAreRetired()
        && lane.seq() >= (selection.wantsHistory() ? lane.baseSeq() + 1 : lane.firstSeq())
        && !selection.wantsEvents()
        && !savedLanes.containsKey(lane.id())
        && !feeds.containsKey(lane.partition());
  }

  /** One of the partitions in which a lane writes. */
  private record Track(Cursor lane, TopicPartition partition, boolean early) {
    boolean hasCountedRecords() {
      return lane.reported(early) > lane.laneReport.baseSeq();
    }
  }

  /** A topic may not exist before its first record, so a partition is read only once it has one. */
  private void openFeeds(Target target, Map<TopicPartition, Long> opened) {
    List<Track> tracks = new ArrayList<>();
    for (LaneReport report : target.laneReports()) {
      tracks.add(new Track(of(report.id()), report.partition(), false));
      if (selection.wantsEvents()) {
        int shard = report.shards().get(report.id().lane());
        tracks.add(new Track(of(report.id()), new TopicPartition(earlyTopic, shard), true));
      }
    }
    Map<TopicPartition, Long> ends = Map.of();
    if (target.place().epoch() > Math.max(tailsEpoch, target.unnamedEpoch())) {
      ends =
          topics.ends(
              tracks.stream()
                  .filter(
                      track -> !track.hasCountedRecords() && track.lane.laneReport.mayBeCutOff())
                  .map(Track::partition)
                  .collect(Collectors.toSet()));
      tailsEpoch = target.place().epoch();
    }
    for (Track track : tracks) {
      if (track.hasCountedRecords() || ends.getOrDefault(track.partition, 0L) > 0) {
        open(track.partition, track.early, opened);
      }
    }
    for (Track track : tracks) {
      if (feeds.containsKey(track.partition)) {
        of(track.partition).join(track.lane);
      }
      track.lane.settleDoubt();
    }
  }

  /** Stops reading the former lanes of moved tables. They stay in the bookmark until emptied. */
  private void leaveFormerPlacements(Target target) {
    Map<String, Integer> latest = Placements.latest(target.laneReports());
    List<LaneId> others =
        Stream.concat(cursors.keySet().stream(), savedLanes.keySet().stream())
            .filter(lane -> lane.isBefore(latest))
            .toList();
    for (LaneId lane : others) {
      leave(lane);
      if (hasBegunElsewhere(lane, target)) {
        savedLanes.remove(lane);
      } else {
        left.add(lane);
      }
    }
  }

  /** A bookmark of history keeps a former lane, whose rows went before the later lanes' came. */
  private boolean hasBegunElsewhere(LaneId former, Target target) {
    return target.laneReports().stream()
        .filter(lane -> lane.id().table().equals(former.table()))
        .anyMatch(lane -> {
          Cursor.Saved saved = savedLanes.get(lane.id());
          return saved != null && saved.seq() > lane.baseSeq();
        });
  }

  private Optional<Schema> firstLanesSchema(LaneId lane) {
    return schemas.find(
        new LaneId(lane.table(), lane.placement(), 0), Long.MAX_VALUE - 1, Long.MAX_VALUE);
  }

  private void leave(LaneId lane) {
    Cursor cursor = cursors.remove(lane);
    if (cursor != null) {
      savedLanes.put(lane, cursor.save());
      feeds.values().forEach(feed -> feed.leave(cursor));
    }
  }

  /** The lanes that take their place bring all of the table's rows. */
  void emptyFormerLanes(List<Change> changes) {
    for (LaneId lane : left) {
      long seq = requireNonNull(savedLanes.remove(lane)).seq();
      schemas
          .find(lane, seq, Long.MAX_VALUE)
          .or(() -> firstLanesSchema(lane))
          .map(schema -> Change.truncate(schema, lane.lane(), seq, deliveredTo.pos()))
          .ifPresent(changes::add);
    }
    left.clear();
    if (forgotten != null) {
      emptyForgottenLanes(forgotten, changes);
      forgotten = null;
    }
  }

  private void emptyForgottenLanes(ForgottenLanes lanes, List<Change> changes) {
    for (LaneId lane : lanes.lanes()) {
      Cursor.Saved saved = savedLanes.get(lane);
      if (saved == null || lanes.isSuperseded(lane, saved.seq())) {
        savedLanes.remove(lane);
        continue;
      }
      lanes
          .truncate(lane, saved.seq(), deliveredTo.pos(), schemas)
          .ifPresent(truncate -> {
            savedLanes.remove(lane);
            changes.add(truncate);
            if (history != null) {
              history.forgot(truncate.schema());
            }
          });
    }
  }

  /**
   * In a topic that was made again, or restored, records that seem lost may lie below the offset.
   */
  void search(Feed feed) {
    feed.rewind(deliveredTo);
    scouting = feed.equals(scouting) ? null : scouting;
    topics.read(Map.of(feed.partition, 0L));
  }

  /** Has the next fetches look for the lane's next record at this place. */
  void scout(Feed feed, Cursor lane, SourcePosition place) {
    if (scouting == null) {
      scouting = feed;
      topics.read(Map.of(feed.partition, feed.seek(lane, place)));
    }
  }

  /**
   * Whether no record that is yet to be fetched can come before the feed's head. If not, it looks.
   */
  boolean knowsEarliest(Feed feed) {
    if (!feed.isSurveyed()) {
      if (scouting == null && isFull(feed)) {
        scouting = feed;
        topics.read(Map.of(feed.partition, feed.seekSurvey()));
      }
      return false;
    }
    Optional<Cursor> late = feed.lateLaneToFind();
    if (late.isPresent() && isFull(feed)) {
      scout(feed, late.get(), SourcePosition.END);
    }
    return late.isEmpty();
  }

  /** Adds what a history learns from the cut. No record below the floor can follow a cut. */
  void reach(Cut cut, List<Change> changes) {
    floor = SourcePosition.START;
    if (history != null) {
      history.reach(cut, changes);
    }
  }

  void delivering(SourcePosition place) {
    deliveredTo = place;
  }

  Feed of(TopicPartition partition) {
    return requireNonNull(feeds.get(partition));
  }

  Cursor of(LaneId lane) {
    return requireNonNull(cursors.get(lane));
  }

  /** Fetches for the partitions that have not used their share of the buffer. */
  void poll(Duration wait, Topics.Receiver receiver) {
    spareBytes = BUFFER_BYTES - feeds.values().stream().mapToLong(Feed::queuedBytes).sum();
    try {
      topics.poll(wait, full(), receiver);
    } finally {
      if (scouting != null && scouting.endsSearch()) {
        rewinds.put(scouting.partition, scouting.fetchedTo());
        scouting = null;
      }
      if (!rewinds.isEmpty()) {
        topics.read(rewinds);
        rewinds.clear();
      }
    }
  }

  /**
   * A partition may exceed its share while there is memory to spare, as what is dropped has to be
   * fetched again. Thousands of partitions could not each keep a whole fetch.
   */
  void add(
      TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
    Feed feed = of(partition);
    if (feed.equals(scouting)) {
      long shared = feeds.values().stream().filter(one -> one.lanes().size() > 1).count();
      feed.scout(records, nextOffset, BUFFER_BYTES / Math.max(2, shared));
      return;
    }
    long before = feed.queuedBytes();
    long spare = spareBytes + (cutShort.contains(partition) ? RESERVE_BYTES : 0);
    long next = feed.add(records, nextOffset, Math.max(shareBytes(), before + spare));
    spareBytes -= feed.queuedBytes() - before;
    if (next < nextOffset) {
      rewinds.put(partition, next);
      cutShort.add(partition);
    }
  }

  private Set<TopicPartition> full() {
    return feeds.values().stream()
        .filter(this::isFull)
        .map(feed -> feed.partition)
        .collect(Collectors.toSet());
  }

  boolean isFull(Feed feed) {
    return feed.queuedBytes() > shareBytes() && !feed.equals(scouting);
  }

  private long shareBytes() {
    return BUFFER_BYTES / feeds.size();
  }

  Map<TopicPartition, Long> offsets() {
    Map<TopicPartition, Long> offsets =
        new HashMap<>(formerTables == null ? savedOffsets : Map.of());
    feeds.forEach((partition, feed) -> offsets.put(partition, feed.resumeOffset()));
    return offsets;
  }

  Map<LaneId, Cursor.Saved> lanes() {
    Map<LaneId, Cursor.Saved> lanes = new HashMap<>(savedLanes);
    cursors.forEach((lane, cursor) -> lanes.put(lane, cursor.save()));
    return lanes;
  }

  private Cursor newCursor(LaneReport laneReport) {
    boolean optional =
        isNew
            && !selection.wantsEveryRecord()
            && laneReport.rowsAreRetired()
            && laneReport.seq() >= laneReport.firstSeq();
    Cursor.Saved start =
        Cursor.Saved.at(
            selection.wantsEveryRecord() ? laneReport.baseSeq() : laneReport.firstSeq() - 1,
            laneReport.baseSeq(),
            optional ? Cursor.Rows.OPTIONAL : Cursor.Rows.OWED);
    return new Cursor(
        laneReport,
        savedLanes.getOrDefault(laneReport.id(), start),
        schemas,
        selection,
        lanesOf(laneReport),
        history);
  }

  private Supplier<List<Cursor>> lanesOf(LaneReport laneReport) {
    LaneId id = laneReport.id();
    int lanes = laneReport.shards().size();
    return () ->
        IntStream.range(0, lanes)
            .mapToObj(lane -> new LaneId(id.table(), id.placement(), lane))
            .filter(cursors::containsKey)
            .map(this::of)
            .toList();
  }

  private void open(TopicPartition partition, boolean early, Map<TopicPartition, Long> opened) {
    feeds.computeIfAbsent(
        partition,
        unused -> {
          long offset = savedOffsets.getOrDefault(partition, 0L);
          opened.put(partition, offset);
          return new Feed(partition, early, selection, offset);
        });
  }
}

package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.FormerValue;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks P1 to P3 on everything that any merger sends or commits. */
final class Oracle implements Judge {
  record LaneId(TableName table, int lane) {}

  /**
   * A row of output.
   *
   * @param early also true in an events topic, whose records have the early seqs
   * @param event null unless it is in an events topic
   */
  record Sent(
      LaneId id,
      Placement placement,
      boolean early,
      OutputRow row,
      RecordFlags ending,
      long number,
      Event event) {
    Sent(
        LaneId id,
        Placement placement,
        boolean early,
        OutputRow row,
        RecordFlags ending,
        long number) {
      this(id, placement, early, row, ending, number, null);
    }

    /** As consumers have it, who see no marks on former values. */
    Sent asRead() {
      return new Sent(id, placement, early, row.map(FormerValue::unmarked), ending, number, event);
    }

    boolean isGap() {
      return event != null && event.gap() != null;
    }

    int lanes() {
      return placement.lanes();
    }
  }

  /** What else a record of an events topic says. {@code gap} is null for a change. */
  record Event(int epoch, EventsGap gap) {}

  /** What a consumer of one lane has. */
  static final class Mirror {
    final List<Sent> records = new ArrayList<>();
    final Map<Slice, Long> counts = new TreeMap<>();

    /** The keyed rows that an operator or a truncate has taken, whose deletes find nothing. */
    final Map<Slice, Long> emptied = new TreeMap<>();

    long seq;
    long pos;
    boolean closed = true;
    LaneProgress progress;

    /** Its shard's last report. */
    ShardProgress report;

    /** A report has said that each change is an event, up to here and for a transaction more. */
    long steadyPos;

    /** The same, while the lane was live. */
    long livePos;

    /** That of its shard's last report at which it had nothing parked. */
    int deliveredHistory;

    /** How many of the lane's records in the schemas topic it has applied. */
    int toldRecords;

    boolean isAltered;

    /** Its shard's epoch at its last record, and how often pos has fallen. */
    int epoch;

    int falls;

    Mirror copy() {
      Mirror copy = new Mirror();
      copy.records.addAll(records);
      copy.counts.putAll(counts);
      copy.emptied.putAll(emptied);
      copy.seq = seq;
      copy.toldRecords = toldRecords;
      copy.isAltered = isAltered;
      copy.pos = pos;
      copy.closed = closed;
      copy.progress = progress;
      copy.epoch = epoch;
      copy.falls = falls;

      copy.report = report;
      copy.steadyPos = steadyPos;
      copy.livePos = livePos;
      copy.deliveredHistory = deliveredHistory;

      return copy;
    }

    /**
     * The row that a delete by Kafka key takes away; any other image as it is. The deletes of
     * given-up records also go by key, and have the rows as they were before any alteration.
     */
    private Slice held(Map<Slice, Long> counts, OutputRow delete) {
      Slice image = delete.before();
      boolean mayBeOlder =
          isAltered
              && LabelOracle.isEmptying(delete.origin())
              && records.stream().anyMatch(sent -> Objects.equals(image, sent.row().after()));
      if (image == null
          || counts.containsKey(image)
          || !(mayBeOlder || image.text().contains("{\""))) {
        return image;
      }
      return counts.keySet().stream()
          .filter(row -> SimulatedTopics.keyOf(image).equals(SimulatedTopics.keyOf(row)))
          .findFirst()
          .orElse(image);
    }

    void apply(Sent sent, EmptiedSinks sinks) {
      OutputRow row = sent.row();
      if (row.op() == Op.TRUNCATE && !counts.isEmpty() && sinks.isKeyed.test(records.getLast())) {
        // A fresh copy still deletes these keys, for a sink that has skipped or missed the event.
        counts.forEach((image, count) -> add(emptied, image, count));
      }
      records.add(sent);
      seq = row.seq();
      pos = row.pos();
      closed = sent.ending() != RecordFlags.MORE;
      if (row.op() == Op.TRUNCATE) {
        counts.clear();
      }
      boolean findsNothing =
          row.op() == Op.DELETE
              && LabelOracle.isEmptying(row.origin())
              && !counts.containsKey(held(counts, row))
              && emptied.containsKey(held(emptied, row));
      Map<Slice, Long> from = findsNothing ? emptied : counts;
      add(from, held(from, row), -row.count());
      add(counts, row.after(), row.count());
    }

    /** The lane has passed this seq. */
    void reach(long passed, EmptiedSinks sinks) {
      if (!records.isEmpty() && sinks.hasTaken(records.getLast(), passed)) {
        if (sinks.isKeyed.test(records.getLast())) {
          counts.forEach((image, count) -> add(emptied, image, count));
        }
        counts.clear();
      }
    }

    private void add(Map<Slice, Long> rows, Slice image, long count) {
      if (image != null) {
        long sum = rows.getOrDefault(image, 0L) + count;
        require(sum >= 0, "a count is negative after seq %d", seq);
        rows.compute(image, (_, _) -> sum == 0 ? null : sum);
      }
    }
  }

  private record RecordId(LaneId lane, boolean early, long seq) {}

  /** The seqs that a fresh copy leaves out. */
  private static final long FRESH_COPY_SKIP = 400_000;

  private final World world;
  private final Database database;
  private final boolean canTruncate;
  private final Map<RecordId, Sent> everSent = new HashMap<>();
  private final Map<LaneId, Mirror> mirrors = new LinkedHashMap<>();

  /** The same, for a consumer that takes only the records that a report has counted. */
  private final Map<LaneId, Mirror> counted = new LinkedHashMap<>();

  private final Map<LaneId, Long> earlySeqs = new HashMap<>();
  private final Map<LaneId, Long> eventsSeqs = new HashMap<>();

  /** What those were when Kafka was restored. A new-epoch under way may have read them before. */
  private final Map<LaneId, Long> undoneEarlySeqs = new HashMap<>();

  /** For each loss by Kafka and each debezium lane, the records that it has taken back. */
  private final List<List<Sent>> undone = new ArrayList<>();

  private final EventOracle events;
  private final OrderOracle order;
  private final ArrivalOracle arrivals;
  private final LabelOracle labels;

  /** For each shard, the history of its last report. */
  private final Map<Integer, Integer> histories = new HashMap<>();

  /** For each shard, the epoch in which it last started blank. */
  private final Map<Integer, Integer> blankEpochs = new HashMap<>();

  /** The shards that started blank before their first report, which Kafka might have lost. */
  private final Set<Integer> neverReported = new HashSet<>();

  final Excuses excuses;

  private final Map<LaneId, Alterations> alterations = new HashMap<>();

  /** Whether the config says {@code on_drop = "ignore"}. */
  boolean ignoresDrops;

  /** Whether the first config says {@code events = true}, and whether a later one differs. */
  boolean hasEventsTopics;

  boolean togglesEvents;

  /** False while no config has asked for a copy. */
  boolean copies = true;

  final EmptiedSinks emptiedSinks = new EmptiedSinks();

  /** The tables that have had rows with no Kafka key, which other columns cannot delete. */
  final Set<TableName> keyless = new HashSet<>();

  Oracle(World world, Database database, boolean canTruncate) {
    this.world = world;
    this.database = database;
    this.canTruncate = canTruncate;
    events = new EventOracle(world, database);
    order = new OrderOracle(world, database);
    excuses = new Excuses(database, canTruncate);
    arrivals = new ArrivalOracle(world, database, events, excuses);
    labels = new LabelOracle(world, database, excuses::hasBeenDisturbed);
  }

  @Override
  public List<Sent> records(LaneId lane) {
    return mirror(lane).records;
  }

  LaneFunctions laneFunctions() {
    return database.laneFunctions;
  }

  Alterations alterations(LaneId id) {
    return alterations.computeIfAbsent(id, _ -> new Alterations());
  }

  Mirror mirror(LaneId id) {
    return mirrors.computeIfAbsent(id, _ -> new Mirror());
  }

  /** P3: a consumer that reads aborted records too sees the same content under the same id. */
  @Override
  public void sent(Sent sent) {
    Sent first =
        everSent.putIfAbsent(new RecordId(sent.id(), sent.early(), sent.row().seq()), sent);
    if (first != null) {
      world.count("resend");
      require(first.equals(sent), "a resend differs: %s, then %s", first, sent);
    } else if (sent.event() == null) {
      order.sent(sent);
    }
  }

  @Override
  public void committed(int shard, Sent sent) {
    OutputRow row = sent.row();
    events.committed(sent);
    if (sent.early()) {
      world.count(sent.event() == null ? "early" : "record in an events topic");
      require(
          sent.event() != null || !hasEventsTopics || togglesEvents,
          "in early despite an events topic: %s",
          sent);
      long last = (sent.event() == null ? earlySeqs : eventsSeqs).getOrDefault(sent.id(), 0L);
      require(
          row.seq() == last + 1 || (row.seq() > last && mayJumpEarly(sent, shard)),
          "early seq: %s",
          sent);
      (sent.event() == null ? earlySeqs : eventsSeqs).put(sent.id(), row.seq());

      return;
    }
    require(copies, "a record in the topic of a table with copy = false: %s", sent);
    world.trace(sent);
    Mirror mirror = mirror(sent.id());
    beginAtBase(sent.id(), mirror, row.seq() - 1);
    mirror.reach(row.seq() - 1, emptiedSinks);
    alterations(sent.id()).applyTo(mirror, row.seq(), row.pos());
    require(
        row.op() != Op.ALTER || alterations(sent.id()).hasAt(row.seq(), row.alteration()),
        "the schemas topic tells otherwise: %s",
        sent);
    require(
        row.origin() != Change.Origin.RECOPY || mayBeCopiedAgain(sent.id().table()),
        "a lane is emptied though its rows could be altered: %s",
        sent);
    boolean truncate = row.op() == Op.TRUNCATE;
    boolean inOrder = mirror.closed ? row.pos() > mirror.pos : row.pos() == mirror.pos;
    boolean jump = (truncate || !canTruncate) && row.seq() > mirror.seq + 1;
    require(row.seq() == mirror.seq + 1 || jump, "seq: %s", sent);
    boolean lost = jump && !(canTruncate && row.seq() == mirror.seq + 1 + FRESH_COPY_SKIP);
    require(
        !lost || followsABase(sent),
        "a jump that no loss explains after seq %d: %s",
        mirror.seq,
        sent);
    int history = histories.getOrDefault(shard, 0);
    int present = database.histories.size() - 1;
    int epoch = blankEpochs.getOrDefault(shard, 1);
    boolean falls = !inOrder && row.pos() <= mirror.pos;
    // Each restore excuses one fall, at the lane's first record of a new epoch.
    boolean mayFall = epoch > mirror.epoch && mirror.falls < present;
    mirror.epoch = epoch;
    mirror.falls += falls ? 1 : 0;
    require(
        inOrder
            // The rest of a transaction that was committed in part has been given up after a loss.
            || (lost && (!falls || mayFall)),
        "pos or last is wrong after %d: %s",
        mirror.pos,
        sent);
    world.count(row.origin() == null ? row.op().name() : row.origin() + " " + row.op());
    if (isRepair(row) && row.before() != null && sent.id().lane() > 0) {
      world.count("retraction in a later lane");
    }
    require(
        !isRepair(row)
            || (lost && mirror.records.isEmpty())
            || excuses.allowsRepair(placement(sent, shard)),
        "a repair that no fault explains: %s",
        sent);
    Sent previous = mirror.records.isEmpty() ? null : mirror.records.getLast();
    labels.committed(sent, previous, mirror.counts::equals);
    if (ignoresDrops) {
      labels.requireIgnored(sent, mirror.counts.isEmpty() ? null : previous);
    } else if (!mirror.counts.isEmpty()) {
      labels.requireDroppedIfLive(sent, previous);
    }
    if (jump) {
      world.count("seq jump");
    }
    if (lost) {
      excuses.stops.mended(sent.id().table(), shard, row.seq() - 1);
    }
    mirror.apply(sent, emptiedSinks);
    if (sent.ending() == RecordFlags.EXACT) {
      // Only a change names its commit. A row of a copy may be of any history since the last
      // report before it was parked.
      Mirror reported = counted.getOrDefault(sent.id(), mirror);
      int since =
          reported.progress != null && reported.progress.parked() != null
              ? reported.deliveredHistory
              : history;
      int named = Database.historyOf(row.commitMicros());
      IntStream possible =
          row.commitMicros() == 0 ? IntStream.rangeClosed(since, present) : IntStream.of(named);
      compare(sent.id(), mirror, sent.lanes(), row.pos(), Share.WHOLE, possible);
    }
  }

  /** In an events topic, only a gap record may follow a jump, unless it is a lane's first. */
  private boolean mayJumpEarly(Sent sent, int shard) {
    boolean isExplained = excuses.mayHaveLostParked(shard) || followsABase(sent);
    if (sent.event() == null) {
      return isExplained || togglesEvents;
    }
    return sent.isGap()
        ? isExplained
            // That of a table which has ended with a lost history lies below any namesake's.
            || (sent.event().gap().from() == 0
                && excuses.isBase(sent.id().table(), sent.row().seq()))
            || togglesEvents
            || excuses.hasEverLost(shard)
            || excuses.hasBeenCopiedAfresh(sent.id().table())
        : followsABase(sent) && !eventsSeqs.containsKey(sent.id());
  }

  private boolean mayBeCopiedAgain(TableName table) {
    return database.recopied.contains(table)
        || database.hasRenamed(table)
        || database.hasLostATable(table)
        || database.hasSecrets
        || excuses.hasLostRecords(table);
  }

  /** Whether the record corrects a lane's rows or empties the lane. */
  static boolean isRepair(OutputRow row) {
    return row.origin() != null && row.origin() != Change.Origin.BOUNDARY;
  }

  /** With no truncate to jump at, a lane that has had no record begins right above its base. */
  private void beginAtBase(LaneId id, Mirror mirror, long seq) {
    if (!canTruncate && mirror.records.isEmpty() && excuses.isBase(id.table(), seq)) {
      mirror.seq = seq;
    }
  }

  private void beginAfresh(LaneId id, Mirror mirror, LaneProgress lane) {
    if (excuses.isBase(id.table(), lane.firstSeq() - 1)) {
      mirror.seq = lane.firstSeq() - 1;
      mirror.closed = true;
    }
  }

  /** As far as reports have named it. */
  private Placement placement(Sent sent, int shard) {
    TableName table = sent.id().table();
    return IntStream.range(0, sent.lanes())
        .mapToObj(lane -> counted.get(new LaneId(table, lane)))
        .filter(mirror -> mirror != null && mirror.progress != null)
        .map(mirror -> mirror.progress.placement())
        .findFirst()
        .orElseGet(() -> new Placement(table, "", false, List.of(shard)));
  }

  private boolean followsABase(Sent sent) {
    return excuses.isBase(sent.id().table(), sent.row().seq() - 1);
  }

  /** The shard has no lane any more, and vouches for none until it reports it again. */
  @Override
  public void blanked(ShardProgress report) {
    world.trace("blank " + report);
    if (!histories.containsKey(report.shard())) {
      neverReported.add(report.shard());
    }
    blankEpochs.put(report.shard(), report.epoch());
    events.blanked(report.shard());
    counted.forEach((id, one) -> {
      if (one.report != null && one.report.shard() == report.shard()) {
        one.progress = null;
        one.steadyPos = 0;
      }
    });
  }

  /** P1 and P2: a report vouches for every lane of its shard, changed or not. */
  @Override
  public void reported(ShardProgress report, long boot) {
    world.trace(report);
    int history = database.historyOf(report.commitMicros(), boot);
    events.reported(report, history);
    arrivals.reported(report, history);
    labels.reported(report);
    histories.put(report.shard(), history);
    for (LaneProgress lane : report.lanes()) {
      LaneId id = new LaneId(lane.placement().table(), lane.lane());
      Mirror mirror = counted.computeIfAbsent(id, _ -> new Mirror());
      LaneProgress earlier = mirror.progress;
      mirror.progress = lane;
      beginAtBase(id, mirror, lane.freshSeq() - 1);
      beginAtBase(id, mirror, lane.firstSeq() - 1);
      // The gap of a late start grows until the transactions that were open then have ended.
      if (earlier != null && earlier.settings() != null) {
        require(
            lane.gap() == null
                || lane.gap().equals(earlier.gap())
                || isJoining(earlier, lane)
                || (togglesEvents && lane.gap().from() == 0)
                || (lane.gap().from() == 0
                    && earlier.state() != TableState.LIVE
                    && (earlier.gap() == null
                        ? earlier.eventsTo() != null
                        : earlier.gap().from() == 0))
                || excuses.allowsGap(lane, mirror.steadyPos, mirror.livePos),
            "a gap that no fault explains: %s",
            lane);
        require(keepsGaps(earlier, lane), "a report forgets a gap: %s", lane);
        require(
            lane.gap() == null || lane.eventsTo() != null || lane.gap().to() <= report.pos(),
            "a gap goes on though each change is an event: %s",
            lane);
        require(
            mergedState(earlier) != TableState.LIVE
                || mergedState(lane) == TableState.LIVE
                || excuses.allowsRepair(lane.placement()),
            "a second copy that no fault explains: %s",
            lane);
      }
      count(id, lane.firstSeq() - 1);
      mirror.reach(lane.firstSeq() - 1, emptiedSinks);
      boolean afresh =
          excuses.hasBeenBlank(report.shard()) || excuses.isBase(id.table(), lane.firstSeq() - 1);
      if (!canTruncate && afresh && lane.parked() == null && mirror.seq < lane.firstSeq()) {
        beginAfresh(id, mirror, lane);
      }
      if (lane.firstSeq() > (earlier == null ? 1 : earlier.firstSeq())
          && !(canTruncate && excuses.hasEverLost(report.shard()))
          && !excuses.givenUp.covers(id.table(), report.pos())
          // Its deletes were of what the topic still has, and a truncate or a stop is to follow.
          && !lane.doubted()
          // DDL has interrupted the deletes of a fresh copy, which count afresh as they begin
          // again.
          && !(lane.retracting()
              && lane.freshSeq() == lane.firstSeq()
              && excuses.hasBeenCopiedAfresh(id.table()))
          && !afresh) {
        require(mirror.counts.isEmpty(), "rows are left below first_seq: %s", lane);
      }
      count(id, lane.seq());
      long earlySeq = Math.max(earlySeqs.getOrDefault(id, 0L), eventsSeqs.getOrDefault(id, 0L));

      require(
          lane.earlySeq() <= earlySeq
              || excuses.mayHaveLostParked(report.shard())
              || excuses.isBase(id.table(), lane.earlySeq())
              || (lane.settings() == null
                  && excuses.hasBeenBlank(report.shard())
                  && lane.earlySeq() <= undoneEarlySeqs.getOrDefault(id, 0L)),
          "progress is ahead of early: %s",
          lane);
      // A lane that has started blank counts nothing until its jump has been delivered.
      boolean blank =
          excuses.hasBeenBlank(report.shard())
              && (lane.settings() == null
                  || (lane.disowned() && lane.freshSeq() == 0)
                  || (lane.parked() != null
                      && lane.seq() == (earlier == null ? 0 : earlier.seq())));
      require(
          (lane.seq() >= mirror.seq && (lane.parked() != null || countsAll(id, report))) || blank,
          "progress has gone back: %s",
          lane);
      if (lane.parked() != null) {
        world.count("lane shown as parked");

        if (lane.parked().bytes() > 1L << 30) {
          world.count("over a gibibyte parked");
        }
        require(excuses.allowsParking(), "nothing was refused: %s", lane);
        require(
            lane.seq() == (earlier == null ? 0 : earlier.seq())
                || excuses.hasBeenBlank(report.shard()),
            "a report counts parked records: %s",
            lane);
      }
      world.count("state " + lane.state());
      if (lane.gap() != null) {
        world.count("gap");
      }
      require(
          !Operator.lacksItsKey(lane) || (!canTruncate && database.hasHadAKey(id.table())),
          "a table that never had a key fails for the lack of one: %s",
          lane);
      require(
          lane.state() != TableState.FAILED
              || lane.retry()
              || lane.parked() != null
              || (earlier != null
                  && lane.error().equals(earlier.error())
                  && lane.generation() == earlier.generation())
              || excuses.allowsDamage(lane, report.shard())
              || (ignoresDrops && mayStopUnderIgnore(lane))
              || (ResnapshotCommand.needsEmptySinks(lane) && mayNeedEmptySinks(id, report.shard())),
          "a table failed: %s",
          lane.error());
    }
    counted.forEach((id, mirror) -> {
      LaneProgress lane = mirror.progress;
      if (lane == null || lane.placement().shards().get(id.lane()) != report.shard()) {
        return;
      }
      excuses.reported(lane, report.commitMicros());
      if (lane.eventsTo() == null
          && mirror.report != null
          && mirror.report.commitMicros() != report.commitMicros()) {
        mirror.steadyPos = mirror.report.epoch() == report.epoch() ? mirror.report.pos() : 0;
        mirror.livePos = lane.state() == TableState.LIVE ? mirror.steadyPos : mirror.livePos;
      }
      mirror.report = report;
      mirror.deliveredHistory = lane.parked() == null ? history : mirror.deliveredHistory;
      if (lane.state() == TableState.LIVE || lane.state() == TableState.COPYING) {
        require(
            lane.seq() == mirror.seq && mirror.closed && countsAll(id, report),
            "progress is off: %s",
            lane);
        require(hasDigest(lane, mirror), "the digest is off: %s", lane);
        Set<RowHasher> fits =
            compare(
                id,
                mirror,
                lane.placement().lanes(),
                report.pos(),
                lane.state() == TableState.LIVE
                    ? Share.WHOLE
                    : lane.byPage() || database.emitsInParts ? Share.SOME_COPIES : Share.SOME_ROWS,
                IntStream.of(history));
        require(
            database.laneFunctions.agree(
                List.of(id.table(), report.epoch(), lane.generation()), fits),
            "its lanes deal rows out differently: %s",
            lane);
      }
    });
  }

  /** Once the source has restarted, a rename across a lost history can pass for a drop. */
  private boolean mayStopUnderIgnore(LaneProgress lane) {
    TableName table = lane.placement().table();
    return ResnapshotCommand.awaitsApproval(lane)
        ? database.alteredMicros.containsKey(table) || excuses.hasBeenDisturbed(table)
        : ResnapshotCommand.isClosed(lane)
            && (database.hasLostATable(table)
                || (excuses.hasBeenBlank(lane.placement().shards().get(lane.lane()))
                    && database.crashes > 0
                    && database.hasRenamed(table)));
  }

  /** After a blank start, only keys can be deleted, and only a report vouches for a topic. */
  private boolean mayNeedEmptySinks(LaneId id, int shard) {
    return !canTruncate
        && (excuses.mayLackRecords(id.table(), shard)
            || (excuses.hasBeenBlank(shard)
                && (keyless.contains(id.table()) || neverReported.contains(shard))));
  }

  /** A lane that ends has its gaps in its last report, and a new epoch has one from 0. */
  private static boolean keepsGaps(LaneProgress earlier, LaneProgress lane) {
    return earlier.gap() == null
        || earlier.state() == TableState.RETIRED
        || lane.settings() == null
        || !earlier.placement().id().equals(lane.placement().id())
        || (lane.gap() != null
            && earlier
                .gap()
                .stretches()
                .allMatch(old -> lane.gap().stretches().anyMatch(gap -> gap.covers(old))));
  }

  /** Whether it is the gap that was announced at this very start, and was still open. */
  private static boolean isJoining(LaneProgress earlier, LaneProgress lane) {
    return earlier.generation() == lane.generation()
        && earlier.eventsTo() != null
        && lane.gap().endingAt(lane.generation()).equals(earlier.gap());
  }

  private static TableState mergedState(LaneProgress lane) {
    return lane.parked() == null ? lane.state() : lane.parked().state();
  }

  /** P2, once the faults are over and every table is live. */
  void healed() {
    events.healed();
    arrivals.healed();
    for (List<Sent> lost : undone) {
      Sent last = lost.getLast();
      Set<OutputRow> present =
          records(last.id()).stream().map(Sent::row).collect(Collectors.toSet());
      require(
          emptiedSinks.hasTaken(last, Long.MAX_VALUE)
              // A replay has made the lost records again.
              || lost.stream().map(Sent::row).allMatch(present::contains)
              || present.stream()
                  .anyMatch(row -> row.op() == Op.TRUNCATE && row.seq() > last.row().seq()),
          "nobody was asked to empty a sink that has read what Kafka has lost: %s",
          last);
    }
  }

  /**
   * Returns what takes it back to the topics as they are now. It goes on knowing what each id has
   * stood for, as a consumer would.
   */
  Runnable backUp() {
    List<Runnable> steps =
        List.of(
            Backups.of(mirrors, Mirror::copy),
            Backups.of(counted, Mirror::copy),
            Backups.of(earlySeqs, seq -> seq),
            Backups.of(eventsSeqs, seq -> seq),
            Backups.of(histories, history -> history),
            events.backUp(),
            excuses.backUp());
    return () -> {
      earlySeqs.forEach((id, seq) -> undoneEarlySeqs.merge(id, seq, Math::max));
      eventsSeqs.forEach((id, seq) -> undoneEarlySeqs.merge(id, seq, Math::max));
      Map<LaneId, Mirror> ahead = new HashMap<>(mirrors);
      steps.forEach(Runnable::run);
      ahead.forEach((id, was) -> {
        if (!canTruncate && was.seq > mirror(id).seq && !was.records.isEmpty()) {
          long kept = mirror(id).seq;
          undone.add(
              Stream.concat(
                      was.records.stream().filter(sent -> sent.row().seq() > kept),
                      Stream.of(was.records.getLast()))
                  .toList());
        }
      });
    };
  }

  private void count(LaneId id, long throughSeq) {
    while (next(id) != null && next(id).row().seq() <= throughSeq) {
      counted.get(id).reach(next(id).row().seq() - 1, emptiedSinks);
      alterations(id).applyTo(counted.get(id), next(id).row().seq(), next(id).row().pos());
      counted.get(id).apply(next(id), emptiedSinks);
    }
  }

  /** The lane's first record that no report has counted, if there is one. */
  private Sent next(LaneId id) {
    List<Sent> all = mirror(id).records;
    int index = counted.get(id).records.size();
    return index < all.size() ? all.get(index) : null;
  }

  /** Output may run ahead of a report, but only to later positions. */
  private boolean countsAll(LaneId id, ShardProgress report) {
    return next(id) == null || next(id).row().pos() > report.pos();
  }

  /** How much of the source's table a lane must have. */
  private enum Share {
    WHOLE,
    /** Of each row, all copies or none. */
    SOME_ROWS,
    /** Of no row more copies than the source, as in a copy by page or in parts. */
    SOME_COPIES
  }

  /** Returns the lane functions under which it is right. */
  private Set<RowHasher> compare(
      LaneId id, Mirror mirror, int lanes, long pos, Share share, IntStream possible) {
    if (!canTruncate) {
      // No record stands for an alteration, and none may have followed it yet.
      alterations(id).applyTo(mirror, mirror.seq + 1, pos);
    }
    Map<Slice, Long> output = mirror.counts;
    Map<Slice, Long> expected = Map.of();
    Set<RowHasher> fits = new HashSet<>();
    for (int history : possible.toArray()) {
      Database.Truth truth = database.truth(history, id.table(), pos);
      for (RowHasher hasher : database.laneFunctions.of(id.table(), truth.key())) {
        expected = new TreeMap<>(truth.counts());
        expected
            .keySet()
            .removeIf(image ->
                hasher.lane(image, lanes) != id.lane()
                    || !(share == Share.WHOLE || output.containsKey(image)));
        if (share == Share.SOME_COPIES) {
          if (database.emitsInParts && !mirror.progress.byPage() && !expected.equals(output)) {
            world.count("row emitted in part");
          }
          expected.replaceAll((image, count) -> Math.min(count, output.get(image)));
        }
        if (expected.equals(output)) {
          fits.add(hasher);
        }
      }
    }
    if (!fits.isEmpty()) {
      return fits;
    }
    Map<Slice, Long> surplus = new TreeMap<>(output);
    expected.forEach((image, count) -> surplus.merge(image, -count, Long::sum));
    surplus.values().removeIf(count -> count == 0);
    throw new AssertionError("%s at %d (%s) is off by %s".formatted(id, pos, share, text(surplus)));
  }

  /** Once the rows have been altered, it is the sum of the records as they were written. */
  private static boolean hasDigest(LaneProgress lane, Mirror mirror) {
    Digest sum = Digest.EMPTY;
    if (lane.digest().alterations() == 0) {
      for (Map.Entry<Slice, Long> row : mirror.counts.entrySet()) {
        sum = sum.plus(row.getKey(), row.getValue());
      }
      return lane.digest().equals(sum);
    }
    for (Sent sent : mirror.records) {
      OutputRow row = sent.row();
      if (row.seq() >= lane.firstSeq()) {
        sum = row.before() == null ? sum : sum.plus(row.before(), -row.count());
        sum = row.after() == null ? sum : sum.plus(row.after(), row.count());
      }
    }
    return lane.digest().hasSumOf(sum);
  }

  private static List<String> text(Map<Slice, Long> counts) {
    return counts.entrySet().stream()
        .map(row -> Image.values(row.getKey(), 3) + "x" + row.getValue())
        .toList();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  static void require(boolean holds, String format, Object... values) {
    if (!holds) {
      throw new AssertionError(format.formatted(values));
    }
  }
}

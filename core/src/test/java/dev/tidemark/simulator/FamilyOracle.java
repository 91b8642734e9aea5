package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Reads each topic as a stock sink does: it keeps one row for each key, whichever table it came
 * with, and knows no order between Kafka partitions. It also follows each table's events from one
 * placement to the next.
 */
final class FamilyOracle implements Judge {
  private record Slot(String topic, String key) {}

  private record Run(Oracle.LaneId lane, String topic) {}

  /** A row that a sink has, by the record that brought it. */
  private record Held(long relation, Oracle.Sent sent) {
    Slice row() {
      return sent.row().after();
    }
  }

  private record Event(TableName table, long pos) {}

  private final World world;
  private final Database database;
  private final Setup setup;
  private final EmptiedSinks emptiedSinks;
  private final LabelOracle labels;

  private final Map<Oracle.LaneId, List<Oracle.Sent>> records = new HashMap<>();
  private final Map<List<Object>, Oracle.Sent> everSent = new HashMap<>();
  private final List<ShardProgress> endings = new ArrayList<>();
  private final Map<Run, Oracle.Sent> lastRecords = new HashMap<>();

  /** The rows that each lane has brought and not taken away, though a sibling may have. */
  private final Map<Run, Set<Slice>> brought = new HashMap<>();

  private final Map<Slot, Held> sink = new HashMap<>();
  private final Map<Slot, Integer> partitions = new HashMap<>();
  private final Map<Event, List<Database.Half>> events = new HashMap<>();
  private final Map<TableName, Set<LaneProgress.Gap>> gaps = new TreeMap<>();
  private final Map<TableName, Set<LaneProgress.Gap>> gapRecords = new TreeMap<>();

  /** By table, the positions of its truncates that a root's events topic has as gap records. */
  private final Map<TableName, Set<Long>> truncateGaps = new TreeMap<>();

  /** For a format with truncates, or rows with no key, which consumers keep apart by table. */
  private final Map<Run, Map<Slice, Held>> mirrors = new HashMap<>();

  /** The names and topics with keyless debezium records, which no delete by key can take back. */
  private final Set<List<Object>> keyless = new HashSet<>();

  /** The placements whose table was to be copied again into the same topic, so their rows go. */
  private final Set<Placement.Id> rejoined = new HashSet<>();

  /** The placements whose table was to be copied again in other lanes. */
  private final Set<Placement.Id> recopied = new HashSet<>();

  /** For each lane, the positions of the marks that said so, since it last retired. */
  private final Map<Placement.Slot, NavigableSet<Long>> recopyMarks = new HashMap<>();

  /** For each shard, the position of the transaction that its journal has last begun. */
  private final Map<Integer, Long> begun = new HashMap<>();

  /** The placements that an operator has had read again. */
  private final Set<Placement.Id> approved = new HashSet<>();

  /** By relation, the last record that has emptied one of its lanes. */
  private final Map<Long, Oracle.Sent> emptyings = new TreeMap<>();

  /** Whether a delete may hit another leaf's row, if that is emitted again afterwards. */
  boolean mayBeLate;

  /** Whether a history was lost, across which a root's new name looks like a detach. */
  boolean hasLost;

  final Edges edges = new Edges();

  /** Gives what a record was encoded by. */
  Function<Oracle.Sent, Capture> captures;

  private final Map<Integer, Set<LaneProgress.Gap>> shardGaps = new HashMap<>();

  private final MovingEventsOracle eventsTopics = new MovingEventsOracle(edges);

  private final Followers followers = new Followers();

  FamilyOracle(World world, Database database, Setup setup, Oracle faults) {
    emptiedSinks = faults.emptiedSinks;
    labels =
        new LabelOracle(world, database, name -> hasLost || faults.excuses.hasBeenDisturbed(name));
    this.world = world;
    this.database = database;
    this.setup = setup;
  }

  @Override
  public List<Oracle.Sent> records(Oracle.LaneId lane) {
    return records.computeIfAbsent(lane, _ -> new ArrayList<>());
  }

  @Override
  public List<ShardProgress> endings() {
    return endings;
  }

  @Override
  public void sent(Oracle.Sent sent) {
    Oracle.Sent first =
        everSent.putIfAbsent(List.of(sent.id(), sent.early(), sent.row().seq()), sent);
    require(first == null || first.equals(sent), "a resend differs: %s, then %s", first, sent);
  }

  @Override
  public void committed(int shard, Oracle.Sent sent) {
    world.trace(sent);
    OutputRow row = sent.row();
    require(
        !sent.early() || (sent.event() != null) == setup.hasEvents(),
        "in the wrong topic: %s",
        sent);
    boolean isCovered = eventsTopics.isCovered(sent);
    if (sent.event() != null) {
      eventsTopics.committed(sent);
    }
    if (sent.isGap()) {
      EventsGap gap = sent.event().gap();
      gapRecords
          .computeIfAbsent(sent.id().table(), _ -> new HashSet<>())
          .add(new LaneProgress.Gap(gap.from(), gap.to()));
      if (gap.truncate()) {
        truncateGaps.computeIfAbsent(sent.id().table(), _ -> new HashSet<>()).add(gap.to());
      }
    } else if ((row.origin() == null || row.origin() == Change.Origin.DETACHED)
        && row.op() != Op.READ
        && row.op() != Op.TRUNCATE
        && (sent.event() != null) == setup.hasEvents()) {
      events
          .computeIfAbsent(new Event(sent.id().table(), row.pos()), _ -> new ArrayList<>())
          .addAll(Database.Half.of(row.before(), row.after()));
    }
    Placement placement = sent.placement();
    Run run =
        new Run(
            sent.id(), sent.early() && sent.event() == null ? "early " + shard : placement.topic());
    Oracle.Sent previous = lastRecords.get(run);
    if (isCovered && previous.placement().version() > placement.version()) {
      // A former placement's gap record can lie in another partition, and be skipped.
      return;
    }
    lastRecords.put(run, sent);
    long last = previous == null ? 0 : previous.row().seq();
    require(row.seq() > last, "a consumer would take it for a resend: %s", sent);
    if (sent.early()) {
      return;
    }
    require(setup.copies(), "a record in the topic of a table with copy = false: %s", sent);
    records(sent.id()).add(sent);
    edges.check(sent);
    require(
        !setup.canTruncate() || row.seq() == last + 1 || row.op() == Op.TRUNCATE,
        "seq jumps: %s",
        sent);
    if (row.seq() > last + 1) {
      dropEmptiedRows(placement, sent.id().lane(), row.seq() - 1);
    }
    checkLabel(run, sent, previous);
    if (LabelOracle.isEmptying(row.origin())) {
      emptyings.put(relationOfRemovedRow(sent), sent);
      require(
          !setup.ignoresDrops()
              || hasLost
              || recopyMarksOf(placement.slot(sent.id().lane())).floor(row.pos()) == null
              || approved.contains(placement.id()),
          "a rename or a move deletes rows unasked: %s",
          sent);
    }
    if (row.op() == Op.TRUNCATE) {
      sink.values().removeIf(held -> runOf(held).equals(run));
    }
    if (setup.canTruncate()
        || row.op() == Op.TRUNCATE
        || !SimulatedTopics.hasKafkaKey(captures.apply(sent), row)) {
      if (!setup.canTruncate()) {
        keyless.add(List.of(placement.table(), placement.topic()));
      }
      Map<Slice, Held> mirror = mirrors.computeIfAbsent(run, _ -> new HashMap<>());
      mirror.keySet().removeIf(one -> row.op() == Op.TRUNCATE || one.equals(row.before()));
      if (row.after() != null) {
        mirror.put(row.after(), add(sent));
      }
      return;
    }
    Slot slot = slotOf(placement.topic(), row.after() == null ? row.before() : row.after());
    int partition = placement.partition(sent.id().lane());
    require(
        partitions.computeIfAbsent(slot, _ -> partition) == partition,
        "a key is in two Kafka partitions: %s",
        sent);
    Held was = sink.remove(slot);
    if (setup.ignoresDrops()) {
      boolean mayGo = was == null || rejoined.contains(was.sent().placement().id());
      labels.requireIgnored(sent, mayGo ? null : was.sent());
    }
    if (row.after() != null) {
      sink.put(slot, add(sent));
    }
    // A leaf that was dropped unannounced cannot stop its heir in time, which then joins again.
    require(
        was == null
            || row.after() != null
            || was.relation() == captures.apply(sent).shape().relation()
            || was.sent().id().table().equals(sent.id().table())
            || mayBeLate,
        "the delete takes away a row of %s: %s",
        was,
        sent);
  }

  /** The deletes that open a closed name are written with the capture of the next table. */
  private long relationOfRemovedRow(Oracle.Sent sent) {
    Slice before = sent.row().before();
    Oracle.Sent bringer =
        records(sent.id()).reversed().stream()
            .filter(one -> one.placement().topic().equals(sent.placement().topic()))
            .filter(one -> before != null && before.equals(one.row().after()))
            .findFirst()
            .orElse(sent);
    return captures.apply(bringer).shape().relation();
  }

  private void checkLabel(Run run, Oracle.Sent sent, Oracle.Sent previous) {
    Set<Slice> own = brought.computeIfAbsent(run, _ -> new HashSet<>());
    Set<Slice> held = heldBy(run).map(Held::row).collect(toSet());
    labels.committed(
        sent, previous, rows -> own.containsAll(rows.keySet()) && rows.keySet().containsAll(held));
    if (!held.isEmpty() && !setup.ignoresDrops()) {
      labels.requireDroppedIfLive(sent, previous);
    }
    own.removeIf(row -> sent.row().op() == Op.TRUNCATE || row.equals(sent.row().before()));
    Optional.ofNullable(sent.row().after()).ifPresent(own::add);
  }

  /** No row of an earlier table may stay beside a live one's. Records can run ahead of a report. */
  private void checkLive(LaneProgress lane, long pos) {
    TableName name = lane.placement().table();
    Set<Slice> rows = database.truth(0, name, pos).counts().keySet();
    heldBy(new Run(new Oracle.LaneId(name, lane.lane()), lane.placement().topic()))
        .filter(held -> held.sent().row().pos() <= pos && !rows.contains(held.row()))
        .filter(held -> !mayBeLate || held.relation() != lane.relation())
        .forEach(held -> require(false, "it is live at %d, and its sink has also %s", pos, held));
  }

  private Stream<Held> heldBy(Run run) {
    return Stream.concat(
        sink.values().stream().filter(held -> runOf(held).equals(run)),
        mirrors.getOrDefault(run, Map.of()).values().stream());
  }

  private static Run runOf(Held held) {
    return new Run(held.sent().id(), held.sent().placement().topic());
  }

  private void dropEmptiedRows(Placement table, int lane, long seq) {
    Oracle.LaneId id = new Oracle.LaneId(table.table(), lane);
    Predicate<Held> isGone =
        held ->
            held.sent().id().equals(id)
                && held.sent().placement().topic().equals(table.topic())
                && emptiedSinks.hasTaken(held.sent(), seq);
    sink.values().removeIf(isGone);
    mirrors.values().forEach(rows -> rows.values().removeIf(isGone));
  }

  private Held add(Oracle.Sent sent) {
    return new Held(captures.apply(sent).shape().relation(), sent);
  }

  @Override
  public void blanked(ShardProgress report) {
    world.trace("blank " + report);
    followers.blanked(report.shard());
  }

  @Override
  public void journaled(int shard, Batch batch) {
    followers.journaled(shard, batch);
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Marked(long _, Mark.Retire retire)
          && retire.cause() == Cause.REJOIN) {
        rejoined.add(retire.placement().id());
      }
      if (entry instanceof Entry.Marked(long _, Mark.Created created)) {
        eventsTopics.told(created.capture(), begun.get(shard));
        if (created.describedAfter() != 0) {
          eventsTopics.moved(created.placement(), begun.get(shard));
        }
      }
      if (entry instanceof Entry.Marked(long _, Mark.Start start)) {
        eventsTopics.told(start.capture(), begun.get(shard));
      }
      if (entry instanceof Entry.Begin begin) {
        begun.put(shard, begin.pos());
      }
      if (entry instanceof Entry.Marked(long _, Mark.Retire retire)
          && (retire.cause() == Cause.RECOPY || retire.cause() == Cause.REJOIN)) {
        Placement old = retire.placement();
        recopied.add(old.id());
        old.lanesIn(shard).forEach(lane -> recopyMarksOf(old.slot(lane)).add(begun.get(shard)));
      }
      if (entry instanceof Entry.Marked(long _, Mark.ForTable mark)
          && (mark instanceof Mark.Resnapshot || mark instanceof Mark.FreshCopy)) {
        approved.add(mark.placement().id());
      }
    }
  }

  @Override
  public void reported(ShardProgress report, long boot) {
    world.trace(report);
    followers.reported(report);
    labels.reported(report);
    if (report.gap() != null) {
      report
          .gap()
          .stretches()
          .forEach(shardGaps.computeIfAbsent(report.shard(), _ -> new HashSet<>())::add);
    }
    for (LaneProgress lane : report.lanes()) {
      TableName name = lane.placement().table();
      require(
          lane.state() != TableState.FAILED || lane.retry() || mayStop(lane),
          "failed: %s",
          lane.error());
      if (lane.state() == TableState.RETIRED) {
        recopyMarksOf(lane.slot()).headSet(report.pos(), true).clear();
      }
      if (lane.freshSeq() > 0 || lane.state() == TableState.RETIRED) {
        dropEmptiedRows(lane.placement(), lane.lane(), lane.firstSeq() - 1);
      }
      if (lane.state() == TableState.LIVE) {
        checkLive(lane, report.pos());
      }
      if (lane.gap() != null) {
        lane.gap().stretches().forEach(gaps.computeIfAbsent(name, _ -> new HashSet<>())::add);
      }
      if (lane.placement().version() > 0 && lane.state() == TableState.LIVE) {
        world.count("live after a move");
      }
    }
  }

  private NavigableSet<Long> recopyMarksOf(Placement.Slot lane) {
    return recopyMarks.computeIfAbsent(lane, _ -> new TreeSet<>());
  }

  private boolean mayStop(LaneProgress lane) {
    if (ResnapshotCommand.isClosed(lane)) {
      TableName name = lane.placement().table();
      return setup.ignoresDrops() && database.hasLostATable(name);
    }
    if (ResnapshotCommand.awaitsApproval(lane)) {
      return setup.ignoresDrops()
          && (recopied.contains(lane.placement().id())
              || world.counters.containsKey("root lost its key")
              || database.hasRenamed(lane.placement().table())
              || database.hasLostATable(lane.placement().table()));
    }
    return ResnapshotCommand.needsEmptySinks(lane)
        && hasLost
        && keyless.contains(List.of(lane.placement().table(), lane.placement().topic()));
  }

  /**
   * Once all is live, and nothing has been written since the reports. Topics without this prefix
   * have been given up.
   */
  void settled(String prefix) {
    Map<String, Set<Slice>> expected = new TreeMap<>();
    for (Relation table : database.relations) {
      TableName root = table.parents.isEmpty() ? table.name : table.parents.getLast();
      boolean byPattern = setup.hasTopicByPattern() && !table.parents.isEmpty();
      expected
          .computeIfAbsent(prefix + (byPattern ? "leaves" : root), _ -> new TreeSet<>())
          .addAll(table.logged.values());
    }
    Map<String, List<Held>> found =
        Stream.concat(
                sink.values().stream(),
                mirrors.values().stream().flatMap(rows -> rows.values().stream()))
            .collect(groupingBy(held -> held.sent().placement().topic(), TreeMap::new, toList()));
    found.keySet().removeIf(topic -> !topic.startsWith(prefix));
    expected.forEach((topic, rows) -> {
      Set<Slice> lost = new TreeSet<>(rows);
      found.getOrDefault(topic, List.of()).forEach(held -> lost.remove(held.row()));
      require(lost.isEmpty(), "the sink of %s lacks %s", topic, text(lost));
    });
    found.forEach((topic, rows) -> {
      for (Held held : rows) {
        if (!expected.getOrDefault(topic, Set.of()).contains(held.row())) {
          require(isLeftByAnIgnoredDrop(held), "the sink of %s has also %s", topic, held);
          world.count("row left by an ignored drop");
        }
      }
    });
  }

  /** A topic that the config gives up keeps the rows of each table that no DDL has met. */
  void checkGivenUp(Set<Long> altered) {
    emptyings.forEach((relation, sent) ->
        require(altered.contains(relation), "a topic that was given up is emptied: %s", sent));
  }

  private boolean isLeftByAnIgnoredDrop(Held held) {
    return setup.ignoresDrops()
        && database
            .departures
            .of(held.relation())
            .anyMatch(end -> end.pos() >= held.sent().row().pos() || mayBeLate);
  }

  /** Each change above the position is one event, unless it lies in a gap that has a cause. */
  void checkEvents(long fromPos, Predicate<TableName> mayHaveGaps) {
    gaps.forEach((table, own) ->
        require(
            mayHaveGaps.test(table)
                || own.stream()
                    .allMatch(gap ->
                        eventsTopics.beginsAnotherTopic(table, gap) || isOfATruncate(table, gap)),
            "%s has the gaps %s",
            table,
            own));
    eventsTopics.check(database, fromPos, this::isInAShardsGap);
    // A lane forgets at a lost history which topic it has awaited.
    boolean mayAwaitMoves = !setup.canTruncate() || setup.grows();
    if (!hasLost || !mayAwaitMoves) {
      eventsTopics.checkRoots(fromPos, this::eventsTopicsOf, mayAwaitMoves);
    }
    events.forEach((event, told) -> {
      Database.Write write = database.writes(0, event.table()).get(event.pos());
      List<Database.Half> surplus = new ArrayList<>(told);
      (write == null ? List.of() : write.halves()).forEach(surplus::remove);
      require(surplus.isEmpty(), "events that are repeated or invented: %s", event);
    });
    for (TableName table : database.histories.getFirst().keySet()) {
      database
          .writes(0, table)
          .tailMap(fromPos, false)
          .forEach((pos, write) ->
              require(
                  isAccountedFor(table, pos, write.halves().size(), mayHaveGaps.test(table)),
                  "the change to %s at %d has no event, and is in none of %s",
                  table,
                  pos,
                  gaps.get(table)));
    }
  }

  /** A report joins the gaps since the last one. */
  private boolean isOfATruncate(TableName table, LaneProgress.Gap gap) {
    Set<Long> truncates = truncateGaps.getOrDefault(table, Set.of());
    return truncates.contains(gap.to())
        && (truncates.contains(gap.from() + 1)
            || gapRecords.get(table).stream()
                .anyMatch(one ->
                    one.from() == gap.from() && eventsTopics.beginsAnotherTopic(table, one)));
  }

  /** A root can take the other's name before a new partition has moved. */
  private Stream<String> eventsTopicsOf(TableName root) {
    if (setup.hasTopicByPattern()) {
      return Stream.of("simulated.leaves.events");
    }
    return (world.counters.containsKey("roots swapped")
            ? Stream.of("public.a", "public.b")
            : Stream.of(root.toString()))
        .flatMap(name -> Stream.of("simulated." + name, Growing.WIDER + name))
        .map(topic -> topic + ".events");
  }

  /** The gap that begins another topic covers all before it, but excuses no loss in the former. */
  private boolean isAccountedFor(TableName table, long pos, int halves, boolean mayHaveGaps) {
    int lacking = halves - events.getOrDefault(new Event(table, pos), List.of()).size();
    // A lane that this very transaction makes has none of the changes from before that.
    boolean precedeTheLane =
        lacking == edges.halvesBeforeAnArrival.getOrDefault(List.of(table, pos), 0);
    return lacking == 0
        || (mayHaveGaps
            && (setup.hasEvents() ? gapRecords : gaps)
                .getOrDefault(table, Set.of()).stream()
                    .anyMatch(gap -> gap.from() < pos && pos <= gap.to()))
        || isInAShardsGap(table, pos, pos)
        || (precedeTheLane && isInAShardsGap(table, pos, pos - 1));
  }

  private boolean isInAShardsGap(TableName table, long pos) {
    return isInAShardsGap(table, pos, pos);
  }

  /** Such a gap stands only for a table that had no lane in that shard at {@code lanePos}. */
  private boolean isInAShardsGap(TableName table, long pos, long lanePos) {
    return (hasLost || database.expiredMicros >= 0)
        && shardGaps.keySet().stream()
            .filter(shard -> followers.lacksALane(shard, table, lanePos))
            .flatMap(shard -> shardGaps.get(shard).stream())
            .anyMatch(gap -> gap.from() < pos && pos <= gap.to());
  }

  private static Slot slotOf(String topic, Slice row) {
    return new Slot(topic, SimulatedTopics.keyOf(row));
  }

  private static List<List<String>> text(Set<Slice> rows) {
    return rows.stream().map(row -> Image.values(row, 2)).toList();
  }
}

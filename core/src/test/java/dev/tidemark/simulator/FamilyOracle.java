package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

  private final Map<Oracle.LaneId, List<Oracle.Sent>> records = new HashMap<>();
  private final Map<List<Object>, Oracle.Sent> everSent = new HashMap<>();
  private final List<ShardProgress> endings = new ArrayList<>();
  private final Map<Run, Long> seqs = new HashMap<>();
  private final Map<Slot, Held> sink = new HashMap<>();
  private final Map<Slot, Integer> partitions = new HashMap<>();
  private final Map<Event, List<Database.Half>> events = new HashMap<>();
  private final Map<TableName, Set<LaneProgress.Gap>> gaps = new TreeMap<>();

  /** For a format with truncates, or rows with no key, which consumers keep apart by table. */
  private final Map<Run, Map<Slice, Held>> mirrors = new HashMap<>();

  /** The names and topics with keyless debezium records, which no delete by key can take back. */
  private final Set<List<Object>> keyless = new HashSet<>();

  /** Whether a delete may hit another leaf's row, if that is emitted again afterwards. */
  boolean mayBeLate;

  /** Whether a history was lost, across which a root's new name looks like a detach. */
  boolean hasLost;

  final Edges edges = new Edges();

  /** Gives what a record was encoded by. */
  Function<Oracle.Sent, Capture> captures;

  private final Map<Integer, Set<LaneProgress.Gap>> shardGaps = new HashMap<>();

  private final Followers followers = new Followers();

  FamilyOracle(World world, Database database, Setup setup, EmptiedSinks emptiedSinks) {
    this.emptiedSinks = emptiedSinks;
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
    if (row.origin() == null && row.op() != Op.READ && row.op() != Op.TRUNCATE) {
      events
          .computeIfAbsent(new Event(sent.id().table(), row.pos()), _ -> new ArrayList<>())
          .addAll(Database.Half.of(row.before(), row.after()));
    }
    Placement placement = sent.placement();
    Run run = new Run(sent.id(), sent.early() ? "early " + shard : placement.topic());
    long last = seqs.getOrDefault(run, 0L);
    require(row.seq() > last, "a consumer would take it for a resend: %s", sent);
    seqs.put(run, row.seq());
    if (sent.early()) {
      return;
    }
    records(sent.id()).add(sent);
    edges.check(sent);
    require(
        !setup.canTruncate() || row.seq() == last + 1 || row.op() == Op.TRUNCATE,
        "seq jumps: %s",
        sent);
    if (row.seq() > last + 1) {
      dropEmptiedRows(placement, sent.id().lane(), row.seq() - 1);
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
  }

  @Override
  public void reported(ShardProgress report, long boot) {
    world.trace(report);
    followers.reported(report);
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
      if (lane.freshSeq() > 0 || lane.state() == TableState.RETIRED) {
        dropEmptiedRows(lane.placement(), lane.lane(), lane.firstSeq() - 1);
      }
      if (lane.gap() != null) {
        lane.gap().stretches().forEach(gaps.computeIfAbsent(name, _ -> new HashSet<>())::add);
      }
      if (lane.placement().version() > 0 && lane.state() == TableState.LIVE) {
        world.count("live after a move");
      }
    }
  }

  private boolean mayStop(LaneProgress lane) {
    return FreshCopyCommand.needsEmptySinks(lane)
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
        require(
            expected.getOrDefault(topic, Set.of()).contains(held.row()),
            "the sink of %s has also %s",
            topic,
            held);
      }
    });
  }

  /** Each change above the position is one event, unless it lies in a gap that has a cause. */
  void checkEvents(long fromPos, Predicate<TableName> mayHaveGaps) {

    gaps.forEach(
        (table, own) -> require(mayHaveGaps.test(table), "%s has the gaps %s", table, own));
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
                  isAccountedFor(table, pos, write.halves().size()),
                  "the change to %s at %d has no event, and is in none of %s",
                  table,
                  pos,
                  gaps.get(table)));
    }
  }

  private boolean isAccountedFor(TableName table, long pos, int halves) {
    int lacking = halves - events.getOrDefault(new Event(table, pos), List.of()).size();
    // A lane that this very transaction makes has none of the changes from before that.
    boolean precedeTheLane =
        lacking == edges.halvesBeforeAnArrival.getOrDefault(List.of(table, pos), 0);
    return lacking == 0
        || Stream.concat(
                gaps.getOrDefault(table, Set.of()).stream(),
                shardGaps.keySet().stream()
                    .filter(_ -> hasLost || database.expiredMicros >= 0)
                    .filter(shard ->
                        followers.lacksALane(shard, table, pos)
                            || (precedeTheLane && followers.lacksALane(shard, table, pos - 1)))
                    .flatMap(shard -> shardGaps.get(shard).stream()))
            .anyMatch(gap -> gap.from() < pos && pos <= gap.to());
  }

  private static Slot slotOf(String topic, Slice row) {
    return new Slot(topic, SimulatedTopics.keyOf(row));
  }

  private static List<List<String>> text(Set<Slice> rows) {
    return rows.stream().map(row -> Image.values(row, 2)).toList();
  }
}

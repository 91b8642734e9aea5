package dev.tidemark.control;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.Purge;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.gate.ColumnLists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What Kafka may hold of columns that are denied now. A gate records when it began to deny one, and
 * all that its table emitted before the present copy then goes. Nothing records what the columns of
 * an ended table became, so each of those is left to the operator.
 */
public final class PurgePlan {
  private final Pipeline pipeline;
  private final Catalog catalog;
  private final Purge purge;
  private final List<GateHistory> owed = new ArrayList<>();
  private final List<String> obstacles = new ArrayList<>();
  private final Set<TableName> exposed = new TreeSet<>();
  private final Set<String> renamedAside = new TreeSet<>();
  private final Set<String> endedTopics = new TreeSet<>();
  private final Set<String> usedTopics = new HashSet<>();
  private final EmittedColumns emitted;
  private final CutReview review;
  private final Map<TableName, Placement> living;
  private final Collection<String> kept;
  private final Collection<String> discarded;

  private final List<Placement> retirees = new ArrayList<>();
  private final Map<Placement, Boolean> withRecords = new HashMap<>();

  /** The names of living tables whose earlier records go, and of ended ones that are in doubt. */
  private final Set<String> purgedNames = new HashSet<>();

  private final Set<TableName> doubtedNames = new HashSet<>();

  /** By shard and table, the position up to which early goes. */
  private final Map<Integer, Map<String, Long>> early = new TreeMap<>();

  /** The same, for the listed columns of ended tables whose own topics no longer have them. */
  private final Map<Integer, Map<String, Set<String>>> strays = new TreeMap<>();

  /**
   * For the {@code chosen} tables under all their names. The records of ended tables stay in topics
   * that are {@code kept}, and go from those that are {@code discarded}.
   */
  public PurgePlan(
      Config config,
      Pipeline pipeline,
      Collection<Placement> chosen,
      Collection<String> kept,
      Collection<String> discarded) {
    this.kept = kept;
    this.discarded = discarded;
    this.pipeline = pipeline;
    catalog = pipeline.catalog();
    purge = pipeline.purge();
    emitted = new EmittedColumns(pipeline, purge);
    review =
        new CutReview(
            purge,
            catalog.endings().stream().flatMap(last -> last.lanes().stream()).toList(),
            pipeline.progress().allLanes(pipeline.shards()).toList());
    ColumnLists lists = config.gates().lists();
    List<Route> routes = catalog.history();
    List<GateHistory> histories = catalog.gates();
    Set<TableName> wanted = new HashSet<>(chosen.stream().map(Placement::table).toList());
    Map<Long, Set<TableName>> names = Route.names(routes);
    Map<TableName, Long> below = new HashMap<>();
    Map<Long, Gate> gates = new HashMap<>();
    Set<String> unheeded = new HashSet<>(lists.all());
    living = living(config);
    boolean anyOwed = false;
    for (GateHistory history : histories) {
      Gate gate = history.latest();
      if (gate != null && history.relation() != 0) {
        gates.put(history.relation(), gate);
        gate.denied().forEach(unheeded::remove);
      }
      Set<TableName> own = new HashSet<>(names.getOrDefault(history.relation(), Set.of()));
      own.add(history.name());
      catalog.formerNames().reversed().stream()
          .filter(ofOne -> !Collections.disjoint(ofOne, own))
          .forEach(own::addAll);
      long purgeBelow = purgeBelow(history, living.get(history.name()));
      anyOwed |= purgeBelow != 0;
      if (purgeBelow != 0 && !Collections.disjoint(own, wanted)) {
        owed.add(history);
        own.forEach(name -> below.merge(name, purgeBelow, Math::max));
      }
    }
    Set<TableName> reused = reused(names);
    living.values().forEach(table -> usedTopics.add(table.topic()));
    boolean allDoubted = anyOwed || !unheeded.isEmpty();
    for (Placement table : new LinkedHashSet<>(routes.stream().map(Route::placement).toList())) {
      List<LaneProgress> lanes = pipeline.progress().lanes(table);
      boolean retired = lanes.stream().allMatch(lane -> lane.state() == TableState.RETIRED);
      if (retired) {
        retirees.add(table);
      }
      if (!kept.contains(table.topic())) {
        if (retired && !goesOnIn(table, living.get(table.table()))) {
          if (allDoubted) {
            doubt(table, hasRecords(table));
          } else if (!living.containsKey(table.table())) {
            search(table, lists.of(table.table(), table.parents()));
          }
        } else if (allDoubted
            && reused.contains(table.table())
            && !below.containsKey(table.table())
            && (retired ? hasRecords(table) : hasEarlierRecords(table, lanes))) {
          name(table, retired ? List.of() : lanes);
        }
      }
      if (!retired && (wanted.contains(table.table()) || below.containsKey(table.table()))) {
        live(table, lanes, below.getOrDefault(table.table(), 0L), lists, gates);
      }
    }
    Map<TableName, List<TableName>> endedParents = new HashMap<>();
    retirees.forEach(table -> endedParents.put(table.table(), table.parents()));
    for (Placement events : catalog.eventsTopics()) {
      TableName name = events.table();
      List<TableName> parents = living.getOrDefault(name, events).parents();
      if (!living.containsKey(name)) {
        endedEvents(events, allDoubted, lists.of(name, endedParents.getOrDefault(name, parents)));
        continue;
      }
      usedTopics.add(events.topic());
      // An earlier table of the name had a gate of its own, so its records must tell.
      boolean hasOwn =
          below.containsKey(name) && purge.includeEvents(events, requireNonNull(below.get(name)));
      if (hasOwn
          || (reused.contains(name) && purge.includeEventsWith(events, lists.of(name, parents)))) {
        exposed.add(name);
      }
    }
    // The blobs of a table that has only moved go by its own gate.
    doubtedNames.removeIf(name ->
        living.containsKey(name)
            && names.values().stream().filter(own -> own.contains(name)).count() == 1);
    gates.forEach((relation, gate) ->
        names.getOrDefault(relation, Set.of()).forEach(name -> renamedAside(gate, name, lists)));
    early.forEach((shard, tables) -> purge.includeEarly(shard, tables));
  }

  /** For {@code check}. Until consumers have read those records, they are right to stay. */
  public List<String> notes() {
    List<String> notes = new ArrayList<>(renamedAside);
    exposed.forEach(table ->
        notes.add(
            "earlier records of %s may hold what is now excluded; see tidemark purge"
                .formatted(table)));
    if (!owed.isEmpty() && exposed.isEmpty() && !purge.plan().isEmpty()) {
      notes.add("earlier records may hold what is now excluded; see tidemark purge");
    }
    return notes;
  }

  /** Throws if one table's records cannot go without rows that consumers still need. */
  public Purge purge() {
    if (!obstacles.isEmpty()) {
      throw new IllegalStateException(obstacles.getFirst());
    }
    List<String> inTheWay = review.obstacles(discarded);
    if (!inTheWay.isEmpty()) {
      throw new IllegalStateException(String.join("; ", inTheWay));
    }
    strays.forEach(this::includeStrays);
    if (early.keySet().stream().anyMatch(purge::hasParked)) {
      throw new IllegalStateException(
          "records are parked, as a topic refuses them; see tidemark status, and mend that first");
    }
    early.keySet().forEach(shard -> purge.includeStaged(shard, () -> isCopying(shard)));
    Set<String> blobOwners = blobOwners();
    if (!blobOwners.isEmpty()) {
      new BlobPurge(pipeline, purge)
          .include(blobOwners, living.values())
          .forEach(this::requireNoLeftRows);
    }
    return purge;
  }

  private void requireNoLeftRows(String losingBlobs) {
    for (String topic : review.topicsWithLeftRows(losingBlobs)) {
      if (!kept.contains(topic) && !discarded.contains(topic)) {
        throw new IllegalStateException(
            "the blobs of %s would go, which the rows that it left in %s may need; save those rows, and name that topic with --keep or --discard"
                .formatted(losingBlobs, topic));
      }
    }
  }

  /** Those of dropped, renamed or excluded tables that still have records. */
  public Set<String> endedTopics() {
    return new TreeSet<>(endedTopics.stream().filter(not(usedTopics::contains)).toList());
  }

  /** Those that have such records too, but also a table that goes on. */
  public Set<String> mixedTopics() {
    return new TreeSet<>(endedTopics.stream().filter(usedTopics::contains).toList());
  }

  /** A line for each table that has left a name before that name's list was written. */
  public Set<String> renamedAside() {
    return renamedAside;
  }

  /** Records that nothing is left. A gate that has changed meanwhile is still owed its purge. */
  public void settle() {
    var _ =
        catalog.reviseGates(
            owed.stream()
                .map(history -> history.next(history.boot(), history.steps(), 0))
                .toList());
  }

  /** A table whose shard has yet to report it counts too. */
  private Map<TableName, Placement> living(Config config) {
    Map<TableName, Placement> living = new HashMap<>();
    for (TableRecord table : catalog.tables().values()) {
      List<LaneProgress> lanes = pipeline.progress().lanes(table.placement());
      if (lanes.isEmpty()
          ? !table.isBuried() && config.includes(table.name())
          : lanes.stream().anyMatch(lane -> lane.state() != TableState.RETIRED)) {
        living.put(table.name(), table.placement());
      }
    }
    return living;
  }

  /** The names that several tables have had. */
  private static Set<TableName> reused(Map<Long, Set<TableName>> names) {
    Set<TableName> seen = new HashSet<>();
    return names.entrySet().stream()
        .filter(ofOne -> ofOne.getKey() != 0)
        .flatMap(ofOne -> ofOne.getValue().stream())
        .filter(not(seen::add))
        .collect(Collectors.toSet());
  }

  /** Whether its records lie before those of the table's later lanes, whose cuts then take them. */
  private static boolean goesOnIn(Placement earlier, @Nullable Placement later) {
    return later != null
        && later.version() > earlier.version()
        && later.topic().equals(earlier.topic())
        && Collections.indexOfSubList(later.shards(), earlier.shards()) == 0;
  }

  private void renamedAside(Gate gate, TableName former, ColumnLists lists) {
    Set<String> captured = lists.of(former, List.of());
    captured.retainAll(gate.logged());
    gate.denied().forEach(captured::remove);
    if (!captured.isEmpty() && !lists.hasSection(gate.name(), gate.parents())) {
      renamedAside.add(
          "%s was once %s, and is captured with %s; give it a section with exclude_columns, which may be []"
              .formatted(gate.name(), former, String.join(", ", captured)));
    }
  }

  /**
   * Zero if no purge is owed. Earlier releases could fail to record one, or count it as done too
   * soon, so the records must tell too.
   */
  private long purgeBelow(GateHistory history, @Nullable Placement living) {
    Gate gate = history.latest();
    if (history.purgeBelow() != 0
        || gate == null
        || living == null
        || pipeline.progress().lanes(living).stream()
            .noneMatch(lane -> lane.relation() == history.relation())) {
      return history.purgeBelow();
    }
    Set<String> dropped =
        gate.cells().stream()
            .filter(cell -> cell.state() == Gate.State.DROPPED && !cell.recalled())
            .map(Gate.Cell::name)
            .collect(Collectors.toCollection(HashSet::new));
    gate.present().forEach(cell -> dropped.remove(cell.name()));
    Set<Integer> withheld =
        gate.cells().stream()
            .filter(cell -> cell.withheld() && cell.id() != 0)
            .map(Gate.Cell::id)
            .collect(Collectors.toSet());
    long until =
        emitted.holdsAny(living, dropped)
            ? Long.MAX_VALUE
            : emitted.heldUntil(living, history.relation(), withheld);
    return Math.min(until, pipeline.progress().pos(living));
  }

  /** For an ended table, of which anything may hold an excluded column. */
  private void doubt(Placement table, boolean hasRecords) {
    if (hasRecords) {
      name(table, List.of());
    }
    includeEarly(table, Long.MAX_VALUE);
    doubtedNames.add(table.table());
  }

  /** Nothing can bring an ended table's events back, so they too are left to the operator. */
  private void endedEvents(Placement events, boolean isDoubted, Set<String> listed) {
    if (kept.contains(events.topic())
        || !(isDoubted
            ? purge.hasRecordsBefore(events, 0, Long.MAX_VALUE)
            : purge.hasEventsWith(events, listed))) {
      return;
    }
    if (discarded.contains(events.topic())) {
      var _ = purge.includeEvents(events, Long.MAX_VALUE);
    } else {
      endedTopics.add(events.topic());
      if (!owed.isEmpty()) {
        exposed.add(events.table());
      }
    }
  }

  /** For an ended table that only its own list concerns. Early and blobs can outlast its topic. */
  private void search(Placement table, Set<String> listed) {
    if (emitted.holdsAny(table, listed)) {
      withRecords.put(table, true);
      doubt(table, true);
    } else if (emitted.everHad(table.table(), listed)) {
      doubtedNames.add(table.table());
      for (int shard : table.shards()) {
        strays.computeIfAbsent(shard, _ -> new HashMap<>()).put(table.table().toString(), listed);
      }
    }
  }

  private void includeStrays(int shard, Map<String, Set<String>> columns) {
    Map<String, Long> found = purge.lastEarlyWith(shard, columns);
    if (!found.isEmpty()) {
      Map<String, Long> tables = early.computeIfAbsent(shard, _ -> new HashMap<>());
      found.forEach((table, pos) -> tables.merge(table, pos, Math::max));
      purge.includeEarly(shard, tables);
    }
  }

  /**
   * The names whose blobs go. No read can store those of a retired placement again, so one that has
   * records keeps them, unless a living table of its name is being purged.
   */
  private Set<String> blobOwners() {
    Set<TableName> ended = new HashSet<>(doubtedNames);
    for (Placement table : retirees) {
      if (ended.contains(table.table())
          && !discarded.contains(table.topic())
          && hasRecords(table)) {
        ended.remove(table.table());
      }
    }
    Set<String> owners = new HashSet<>(purgedNames);
    ended.forEach(name -> owners.add(name.toString()));
    return owners;
  }

  /** Leaves the records before the {@code present} lanes' table to the operator. */
  private void name(Placement table, List<LaneProgress> present) {
    Placement later = living.get(table.table());
    // A table that has no lane yet may begin to write at any moment.
    boolean awaitsLanes = present.isEmpty() && later != null && later.id().equals(table.id());
    if (discarded.contains(table.topic()) && !awaitsLanes) {
      discard(table, present, later);
      return;
    }
    endedTopics.add(table.topic());
    if (!owed.isEmpty()) {
      exposed.add(table.table());
    }
  }

  private void discard(Placement table, List<LaneProgress> present, @Nullable Placement later) {
    for (LaneProgress lane : present) {
      OptionalLong since = table.shared() ? emitted.presentTableSince(lane) : OptionalLong.empty();
      OptionalLong first =
          since.isEmpty() ? since : purge.firstRowFrom(table, lane.lane(), since.getAsLong());
      var _ =
          review.includeBefore(
              table, lane.lane(), Math.min(lane.firstSeq(), first.orElse(Long.MAX_VALUE)));
    }
    long end =
        later != null && later.topic().equals(table.topic()) ? later.baseSeq() + 1 : Long.MAX_VALUE;
    for (int lane = 0; present.isEmpty() && lane < table.lanes(); lane++) {
      var _ = review.includeBefore(table, lane, end);
    }
  }

  private boolean hasRecords(Placement retired) {
    return withRecords.computeIfAbsent(retired, _ -> hasEarlierRecords(retired, List.of()));
  }

  /** Any record may be an ended table's, but for those of the {@code present} lanes' copy. */
  private boolean hasEarlierRecords(Placement table, List<LaneProgress> present) {
    Map<Integer, Long> firstSeqs =
        present.stream().collect(Collectors.toMap(LaneProgress::lane, LaneProgress::firstSeq));
    return IntStream.range(0, table.lanes())
        .anyMatch(lane ->
            purge.hasRecordsBefore(table, lane, firstSeqs.getOrDefault(lane, Long.MAX_VALUE)));
  }

  private void live(
      Placement table,
      List<LaneProgress> lanes,
      long below,
      ColumnLists lists,
      Map<Long, Gate> gates) {
    Gate gate = gates.get(lanes.getFirst().relation());
    Set<String> awaited = lists.of(table.table(), gate == null ? table.parents() : gate.parents());
    if (gate != null) {
      gate.denied().forEach(awaited::remove);
    }
    boolean hasEmitted = lanes.stream().anyMatch(lane -> lane.seq() > 0 || lane.earlySeq() > 0);
    if (hasEmitted && (!awaited.isEmpty() || (below != 0 && !isCopiedAfter(lanes, below)))) {
      exposed.add(table.table());
      obstacles.add(
          "%s is not being copied without %s yet; restart the nodes with this config, and see tidemark status"
              .formatted(
                  table.table(),
                  awaited.isEmpty() ? "its excluded columns" : String.join(", ", awaited)));
    } else if (below != 0) {
      includeEarly(table, below);
      purgedNames.add(table.table().toString());
      for (LaneProgress lane : lanes) {
        if (emitted.hasLostAColumn(lane, below)) {
          review.requireFreshCopy(table.table());
          exposed.add(table.table());
        } else if (review.includeBefore(table, lane.lane(), firstCleanSeq(lane, below, gate))) {
          exposed.add(table.table());
        }
      }
    }
  }

  /**
   * Where its records end that may hold a denied column. In a shared topic that must not move with
   * a fresh copy, or two tables could each lie in the other's way for ever.
   */
  private long firstCleanSeq(LaneProgress lane, long below, @Nullable Gate gate) {
    if (!lane.placement().shared() || gate == null) {
      return lane.firstSeq();
    }
    OptionalLong first =
        purge.firstRowAfter(lane.placement(), lane.lane(), below, Set.copyOf(gate.denied()));
    return Math.min(lane.firstSeq(), first.orElse(Long.MAX_VALUE));
  }

  /** A lane that has passed the edit goes on only in the gate's shape. */
  private boolean isCopiedAfter(List<LaneProgress> lanes, long pos) {
    Placement table = lanes.getFirst().placement();
    if (table.shards().stream().anyMatch(shard -> pipeline.progress().pos(shard) < pos)) {
      return false;
    }
    List<LaneProgress> now = pipeline.progress().lanes(table);
    return now.size() == table.lanes()
        && firstSeqs(now).equals(firstSeqs(lanes))
        && now.stream()
            .allMatch(lane ->
                !lane.retracting()
                    && (isCopying(lane)
                        || lane.state() == TableState.LIVE
                        || lane.state() == TableState.STREAMING));
  }

  private static List<Long> firstSeqs(List<LaneProgress> lanes) {
    return lanes.stream().map(LaneProgress::firstSeq).toList();
  }

  private void includeEarly(Placement table, long upToPos) {
    for (int shard : table.shards()) {
      early
          .computeIfAbsent(shard, _ -> new HashMap<>())
          .merge(table.table().toString(), upToPos, Math::max);
    }
  }

  private boolean isCopying(int shard) {
    return pipeline.progress().shard(shard).stream()
        .flatMap(report -> report.lanes().stream())
        .anyMatch(PurgePlan::isCopying);
  }

  static boolean isCopying(LaneProgress lane) {
    return lane.state() == TableState.COPYING || lane.state() == TableState.REPAIRING;
  }
}

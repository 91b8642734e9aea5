package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.catalog.TableRecords;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.History;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.source.Description;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.gate.GateHistories;
import dev.tidemark.source.gate.Gates;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.TableColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A source, catalog and mergers that do just enough for a table keeper. */
final class FakeWorld implements Session, Protection, Catalog, ProgressView, TableTopics {
  final Map<TableName, Listing> tables = new TreeMap<>();
  final Map<TableName, String> refusals = new HashMap<>();
  final Map<TableName, Shape> shapes = new HashMap<>();

  final List<Slice> schemas = new ArrayList<>();
  final List<TableName> released = new ArrayList<>();
  final Map<TableName, List<LaneProgress>> lanes = new HashMap<>();
  final List<LaneProgress> endedLanes = new ArrayList<>();

  /** Their lanes heed no mark. */
  final Set<TableName> frozenTables = new HashSet<>();

  final Set<String> forbiddenTopics = new HashSet<>();
  final List<Tombstone> buried = new ArrayList<>();
  final List<List<Mark>> transactions = new ArrayList<>();
  final List<Long> openTransactions = new ArrayList<>();
  Gates lists = Fixtures.noGates();
  final GateHistories gates = new GateHistories();
  final Map<TableName, List<String>> labels = new HashMap<>();
  int layout = 1;
  boolean locked;
  long boot;
  long reach;
  long notedReach;
  boolean isNew;
  long seqBase;
  String boundIdentity = "identity";

  /** Runs once. */
  Runnable afterListing = () -> {};

  /** Whether the first shard's report lists every lane. Otherwise no shard has one. */
  boolean reports;

  private final TableRecords records = new TableRecords();
  private final Set<String> topics = new HashSet<>();
  private final List<Mark.ForTable> unmerged = new ArrayList<>();
  private long logPos;
  int epoch = 1;
  private long mergedPos;

  TableName create(String table, long bytes) {
    TableName name = new TableName("public", table);
    tables.put(name, new Listing(name, ++logPos, bytes, bytes / 100, 0));
    return name;
  }

  /** Lets the shards catch up, and returns the marks for tables that they met. */
  List<Mark.ForTable> merge() {
    List<Mark.ForTable> marks = List.copyOf(unmerged);
    unmerged.clear();
    mergedPos = logPos;
    for (Mark.ForTable mark : marks) {
      List<LaneProgress> states = new ArrayList<>();
      for (int lane = 0; lane < mark.placement().lanes(); lane++) {
        states.add(
            switch (mark) {
              case Mark.Start start -> lane(start.capture(), lane, TableState.LIVE, logPos);
              case Mark.Refuse refuse ->
                  lane(
                      mark.placement(),
                      null,
                      lane,
                      TableState.FAILED,
                      logPos,
                      refuse.reason(),
                      refuse.relation());
              default -> lane(mark.placement(), null, lane, TableState.RETIRED, logPos, null, 0);
            });
      }
      if (!frozenTables.contains(mark.placement().table())) {
        lanes.put(mark.placement().table(), states);
      }
      if (mark instanceof Mark.Start start) {

        tell(new Lane(start.capture(), 0));
      }
    }
    return marks;
  }

  /** Leaves the catalog with nothing but this. */
  void restore(TableRecord only) {
    records.restore(List.of(only), List.of());
  }

  @Override
  public List<ShardProgress> endings() {
    return List.of(Fixtures.report(0, 0, mergedPos, 0, 0, true, endedLanes));
  }

  void tell(Lane lane) {
    Recorder out = new Recorder(lane.capture());
    SchemaJson.write(lane, schemas.size() + 1, 0, out);
    schemas.add(out.records.getFirst().value());
  }

  @Override
  public void readSchemas(Consumer<Slice> visitor) {
    schemas.forEach(visitor);
  }

  static LaneProgress lane(Capture capture, int lane, TableState state, long generation) {
    return lane(capture.placement(), capture, lane, state, generation, null, 0);
  }

  /** The lane in this state, with these facts of its merger's. */
  static LaneProgress with(LaneProgress lane, TableState state, long rows, long alteredBy) {
    return Fixtures.lane(
        lane.placement(),
        lane.lane(),
        state,
        lane.relation(),
        lane.layout(),
        lane.settings(),
        lane.generation(),
        rows,
        0,
        1,
        new Digest(rows, rows, rows),
        null,
        0,
        0,
        0,
        false,
        false,
        null,
        false,
        null,
        null,
        "",
        0,
        0,
        alteredBy,
        0);
  }

  private static LaneProgress lane(
      Placement placement,
      @Nullable Capture capture,
      int lane,
      TableState state,
      long generation,
      @Nullable String refusal,
      long refusedRelation) {
    return Fixtures.lane(
        placement,
        lane,
        state,
        capture == null ? 0 : capture.shape().relation(),
        capture == null ? 0 : capture.shape().layout(),
        capture == null ? null : capture.settings(),
        generation,
        0,
        0,
        1,
        Digest.EMPTY,
        null,
        0,
        0,
        0,
        false,
        false,
        refusal,
        refusal != null,
        null,
        null,
        "",
        0,
        refusedRelation,
        0,
        0);
  }

  @Override
  public List<Listing> list() {
    List<Listing> listed = List.copyOf(tables.values());
    afterListing.run();
    afterListing = () -> {};
    return listed;
  }

  @Override
  public List<Description> capture(List<TableName> names, Consumer<Duration> rest) {
    names.stream().skip(1).forEach(_ -> rest.accept(Duration.ZERO));
    return capture(names);
  }

  @Override
  public List<Description> capture(List<TableName> names) {
    List<Description> descriptions = new ArrayList<>();
    for (TableName name : names) {
      Column id =
          new Column(
                  "id",
                  "int",
                  Column.Kind.INTEGER,
                  Column.Order.NUMBER,
                  false,
                  labels.getOrDefault(name, List.of()))
              .withId(1);
      long relation = requireNonNull(tables.get(name)).relation();
      String refusal = refusals.get(name);
      List<String> omitted =
          List.copyOf(lists.in(this).denied().apply(columns(List.of(relation)).getFirst()));
      descriptions.add(
          refusal != null
              ? new Description.Refused(name, refusal)
              : new Description.Usable(
                  shapes.getOrDefault(
                      name,
                      new Shape(
                          name,
                          relation,
                          layout,
                          omitted.isEmpty() ? List.of(id) : List.of(),
                          omitted.isEmpty() ? List.of(0) : List.of(),
                          List.of(),
                          omitted))));
    }
    return descriptions;
  }

  @Override
  public boolean release(List<TableName> names) {
    if (!locked) {
      released.addAll(names);
    }
    return !locked;
  }

  @Override
  public Token token() {
    return new Token(logPos + 1, List.copyOf(openTransactions));
  }

  @Override
  public List<Fingerprint> fingerprints(List<Long> relations) {
    return labels.keySet().stream()
        .map(tables::get)
        .filter(table -> relations.contains(table.relation()))
        .map(table ->
            new Fingerprint(
                table.relation(),
                1,
                1,
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(new Fingerprint.Enumeration(List.of("id"), labels.get(table.name()))),
                0))
        .toList();
  }

  @Override
  public long mark(List<byte[]> marks) {
    marks.forEach(mark -> assertThat(mark.length).isLessThanOrEqualTo(16 << 20));
    transactions.add(marks.stream().map(bytes -> Mark.decode(Slice.of(bytes))).toList());
    for (Mark logged : transactions.getLast()) {
      if (logged instanceof Mark.ForTable mark && !(mark instanceof Mark.Watch)) {
        unmerged.add(mark);
        if (mark instanceof Mark.Start start) {
          assertThat(topics).contains(start.placement().topic());
          assertThat(routes())
              .contains(new Route(start.capture().shape().relation(), start.placement()));
        }
      }
    }
    return ++logPos;
  }

  @Override
  public List<TableColumns> columns(List<Long> relations) {
    return tables.values().stream()
        .filter(table -> relations.contains(table.relation()))
        .map(table ->
            new TableColumns(
                table.relation(),
                table.name(),
                table.parents(),
                List.of(new TableColumns.Member(1, "id")),
                false))
        .toList();
  }

  @Override
  public List<GateHistory> gates() {
    return gates.gates();
  }

  @Override
  public boolean reviseGates(List<GateHistory> records) {
    reach++;
    return gates.reviseGates(records);
  }

  @Override
  public void editGates(List<Occasion.Edit> edits) {
    LogGates relay = lists.in(this).inLog(boot);
    relay.begin(++logPos);
    for (Occasion.Edit edit : edits) {
      columns(List.of(edit.relation())).forEach(table -> relay.define(table, edit));
    }
    var _ = relay.commit();
  }

  @Override
  public Set<KeyedTopic> keyedTopics() {
    return records.keyedTopics();
  }

  @Override
  public Map<TableName, TableRecord> tables() {
    return records.all();
  }

  @Override
  public Map<TableName, TableRecord> write(List<TableRecord> offered) {
    offered.forEach(records::write);
    return tables();
  }

  @Override
  public void bury(List<Tombstone> dead) {
    buried.addAll(dead);
    Catalog.super.bury(dead);
  }

  @Override
  public long pos(int shard) {
    return mergedPos;
  }

  @Override
  public List<LaneProgress> lanes(Placement placement) {
    return lanes.getOrDefault(placement.table(), List.of());
  }

  @Override
  public Optional<String> refusal(Placement table) {
    return forbiddenTopics.contains(table.topic()) ? Optional.of("not allowed") : Optional.empty();
  }

  @Override
  public CompletableFuture<Void> create(List<Placement> placements) {
    placements.stream()
        .filter(one -> refusal(one).isEmpty())
        .forEach(one -> topics.add(one.topic()));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public String identity() {
    return "identity";
  }

  @Override
  public Optional<ShardProgress> shard(int shard) {
    List<LaneProgress> all = lanes.values().stream().flatMap(List::stream).toList();
    return Optional.of(Fixtures.report(shard, 0, mergedPos, 0, 0, true, all))
        .filter(_ -> reports && shard == 0);
  }

  @Override
  public Optional<Binding> binding() {
    return Optional.of(
        Fixtures.binding("source", boundIdentity, epoch)
            .with(new History(seqBase, isNew, null, null)));
  }

  @Override
  public long boot() {
    return boot;
  }

  @Override
  public long reach() {
    return reach;
  }

  @Override
  public void expect(long expected) {
    if (reach < expected) {
      throw new IllegalStateException("the catalog has gone back");
    }
  }

  @Override
  public long noteCatalogReach(long reached) {
    notedReach = Math.max(notedReach, reached);
    return notedReach;
  }

  @Override
  public Binding bind(Binding binding) {
    return binding;
  }

  @Override
  public Snapshot snapshot(Shape shape) {
    throw new ShapeChangedException(shape.name());
  }

  @Override
  public Optional<Snapshot> join(Shape shape, String shared) {
    return Optional.empty();
  }

  @Override
  public OptionalLong headroomBytes() {
    return OptionalLong.empty();
  }

  @Override
  public int yieldToWriters() {
    return 0;
  }

  @Override
  public void setUp() {}

  @Override
  public void disconnect(String owner) {}

  @Override
  public Protection protection() {
    return this;
  }

  @Override
  public void close() {}
}

package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.relay.NewTableFilter;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Session;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places new tables for the relay, by the rules that the coordinator will apply when it starts
 * them. Either may come first, as the catalog's first word on a table stands.
 */
public record NewTablePlacer(Config config, Catalog catalog, int shards) implements NewTableFilter {

  @Override
  public boolean includes(TableName name) {
    return config.includes(name);
  }

  @Override
  public Map<Arrival, Mark> admit(List<Arrival> tables, Runnable fence) {
    List<Arrival> included =
        tables.stream().filter(table -> config.includes(table.shape().name())).toList();
    List<Optional<String>> objections =
        included.stream()
            .map(table ->
                Optional.ofNullable(table.refusal())
                    .or(() -> config.doubt(table.shape().name(), List::of)))
            .toList();
    Families families = new Families(config, shards, catalog.tables().values());
    List<Route> routes =
        catalog.add(
            IntStream.range(0, included.size())
                .mapToObj(
                    index -> route(included.get(index), families, objections.get(index).isEmpty()))
                .toList(),
            false,
            fence);
    Map<TableName, TableRecord> records = reserveEventsTopics(included);
    Map<TableName, Tombstone> tombstones = catalog.tombstones();
    long seqBase = seqBase();
    Map<Arrival, Mark> marks = new HashMap<>();
    for (int index = 0; index < included.size(); index++) {
      Arrival table = included.get(index);
      Placement placement = routes.get(index).placement();
      Tombstone buried = tombstones.get(placement.table());
      EventsTopic events =
          Optional.ofNullable(records.get(placement.table()))
              .flatMap(record -> config.reservedEvents(record, table.parents()))
              .orElse(null);
      marks.put(table, mark(table, placement, events, objections.get(index), buried, seqBase));
    }
    return marks;
  }

  @Override
  public Map<Naming, Mark> notice(List<Naming> tables, Runnable fence) {
    List<Naming> included = tables.stream().filter(table -> config.includes(table.name())).toList();
    if (included.isEmpty()) {
      return Map.of();
    }
    Collection<TableRecord> records = catalog.tables().values();
    // A rename leaves a table's parents as they were.
    Map<Long, List<TableName>> parents = new HashMap<>();
    records.forEach(record -> record.relations().forEach(id -> parents.put(id, record.parents())));
    Families families = new Families(config, shards, records);
    List<Route> routes =
        catalog.add(
            included.stream()
                .map(one ->
                    place(one.name(), parents.getOrDefault(one.relation(), List.of()), 0, families))
                .map(placement -> new Route(0, placement))
                .toList(),
            false,
            fence);
    Map<TableName, TableRecord> placed = catalog.tables();
    long seqBase = seqBase();
    Map<Naming, Mark> marks = new HashMap<>();
    for (int index = 0; index < included.size(); index++) {
      Naming table = included.get(index);
      Placement placement = routes.get(index).placement();
      TableRecord record = placed.getOrDefault(table.name(), TableRecord.of(placement, false));
      Tombstone namesake = namesake(placement, record.tombstone(), seqBase, true);
      marks.put(
          table, new Mark.Named(placement, table.relation(), namesake, record.leaving() != null));
    }
    return marks;
  }

  /** Returns the records with those topics, or none if no table can have one. */
  private Map<TableName, TableRecord> reserveEventsTopics(List<Arrival> tables) {
    if (!config.eventsTopics().areWanted()) {
      return Map.of();
    }
    Map<TableName, List<Arrival>> byName =
        tables.stream()
            .collect(
                Collectors.groupingBy(
                    table -> table.shape().name(), TreeMap::new, Collectors.toList()));
    return catalog.update(
        byName.keySet(),
        (name, last) -> {
          TableRecord record = last;
          for (Arrival table : byName.getOrDefault(name, List.of())) {
            record = record == null ? null : config.reservingEvents(record, table.parents());
          }
          return record;
        });
  }

  private long seqBase() {
    return catalog.binding().map(bound -> bound.history().seqBase()).orElse(0L);
  }

  /** After a lost history, any name may have records in Kafka that the catalog does not know of. */
  static @Nullable Tombstone namesake(
      Placement placement, @Nullable Tombstone buried, long seqBase, boolean afresh) {
    Tombstone last = buried == null ? Tombstone.of(placement, List.of()) : buried;
    return buried == null && seqBase == 0 ? null : last.above(seqBase, afresh);
  }

  /** Gives each of these a placement if it has none. None of their rows are routed yet. */
  public void place(List<Session.Listing> tables) {
    Families families = new Families(config, shards, catalog.tables().values());
    catalog.add(
        tables.stream()
            .map(table -> new Route(0, place(table.name(), table.parents(), 0, families)))
            .toList());
  }

  private Mark mark(
      Arrival table,
      Placement placement,
      @Nullable EventsTopic events,
      Optional<String> objection,
      @Nullable Tombstone buried,
      long seqBase) {
    Shape shape = table.shape();
    // A debezium lane marks the jump by itself, and can then still be exact.
    boolean afresh = objection.isPresent() || config.table(shape.name()).format().hasTruncate();
    Tombstone namesake = namesake(placement, buried, seqBase, afresh);
    boolean afterALoss = buried != null && !buried.equals(namesake);
    if (objection.isPresent()) {
      return new Mark.Blocked(placement, shape.relation(), objection.get(), afterALoss, namesake);
    }
    Settings settings =
        config.settings(shape.name(), table.parents(), List.of(), catalog.evolves());
    return new Mark.Created(
        new Capture(
                shape, placement, settings, List.of(), RowHashes.first(shape, placement, settings))
            .withEvents(events),
        table.past() == Arrival.Past.UNLOGGED,
        table.past() == Arrival.Past.ELSEWHERE,
        afterALoss,
        namesake);
  }

  @Override
  public List<Arrival> withoutForgotten(List<Arrival> tables, IntPredicate journaled) {
    Set<Long> routed = catalog.routes().stream().map(Route::relation).collect(Collectors.toSet());
    List<Shape> unrouted =
        tables.stream()
            .map(Arrival::shape)
            .filter(one -> !routed.contains(one.relation()) && config.includes(one.name()))
            .toList();
    Map<TableName, Tombstone> recent = catalog.tombstones();
    Map<TableName, Tombstone> buried =
        unrouted.stream().map(Shape::name).allMatch(recent::containsKey)
            ? recent
            : catalog.allTombstones();
    return tables.stream()
        .filter(table ->
            !(unrouted.contains(table.shape()) && isAmong(table.shape(), buried, journaled)))
        .toList();
  }

  private static boolean isAmong(
      Shape table, Map<TableName, Tombstone> buried, IntPredicate journaled) {
    Tombstone namesake = buried.get(table.name());
    return namesake != null
        && namesake.relations().contains(table.relation())
        && namesake.placement().shards().stream().allMatch(journaled::test);
  }

  private Route route(Arrival table, Families families, boolean followed) {
    Shape shape = table.shape();
    return new Route(
        followed ? shape.relation() : 0,
        place(shape.name(), table.parents(), table.bytes(), families));
  }

  /** The load of the shards is not known here, so the name picks them. */
  private Placement place(TableName name, List<TableName> parents, long bytes, Families families) {
    int lanes =
        Sizing.guessed(config, shards, families.knownTables(), Sizing.mostPartitions(catalog))
            .lanes(name, parents, bytes);
    return families.place(name, parents, ShardChooser.byName(name.toString(), lanes, shards));
  }
}

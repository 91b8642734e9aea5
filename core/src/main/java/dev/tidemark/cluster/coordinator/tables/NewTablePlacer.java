package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.relay.NewTableFilter;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Birth;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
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
import java.util.function.BiFunction;
import java.util.function.Function;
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
  public Map<Arrival, Mark> admit(List<Arrival> tables, long pos, Runnable fence) {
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
    ParentsEvents events = new ParentsEvents(config, shards, families);
    boolean evolves = catalog.evolves();
    BiFunction<TableRecord, Arrival, Birth> own =
        (record, table) -> birth(record, table, pos, events, evolves);
    Map<TableName, TableRecord> records =
        update(
            included,
            table -> table.shape().name(),
            (record, table) -> recording(record, own.apply(record, table), events));
    Map<TableName, Tombstone> tombstones = catalog.tombstones();
    long seqBase = seqBase();
    Map<Arrival, Mark> marks = new HashMap<>();
    for (int index = 0; index < included.size(); index++) {
      Arrival table = included.get(index);
      Placement placement = routes.get(index).placement();
      Tombstone buried = tombstones.get(placement.table());
      // If this relay was held up, the name may have been buried and archived meanwhile.
      TableRecord record =
          records.getOrDefault(placement.table(), TableRecord.of(placement, false));
      Birth birth = record.birth(own.apply(record, table));
      marks.put(
          table, mark(table, record, placement, birth, objections.get(index), buried, seqBase));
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

  @Override
  public Function<Shape, List<Redirect>> redirects(List<Shape> altered) {
    List<Shape> included = altered.stream().filter(one -> config.includes(one.name())).toList();
    if (included.isEmpty() || !config.eventsTopics().areWanted()) {
      return _ -> List.of();
    }
    ParentsEvents events =
        new ParentsEvents(config, shards, new Families(config, shards, catalog.tables().values()));
    Map<TableName, TableRecord> records =
        update(included, Shape::name, (record, one) -> events.reserving(record, one.parents()));
    return table -> {
      TableRecord record = records.get(table.name());
      return record == null ? List.of() : events.redirects(record, table.parents());
    };
  }

  /** By this node's config. */
  private Birth birth(
      TableRecord record, Arrival table, long pos, ParentsEvents events, boolean evolves) {
    List<TableName> parents = table.parents();
    Optional<Redirect> redirect = events.ofNewLanes(record, parents);
    return new Birth(
        table.shape().relation(),
        pos,
        parents,
        config.settings(record.name(), parents, List.of(), evolves),
        redirect
            .map(Redirect::atOnce)
            .or(() -> config.reservedEvents(record, parents))
            .orElse(null),
        redirect.map(Redirect::awaited).orElse(null));
  }

  /** Its events topics come first, as the catalog may give them other names than were asked for. */
  private TableRecord recording(TableRecord record, Birth birth, ParentsEvents events) {
    TableRecord reserving =
        config.reservingEvents(events.reserving(record, birth.parents()), birth.parents());
    boolean isSpread = record.placement().shards().stream().distinct().count() > 1;
    return isSpread && reserving.equals(record) ? record.recording(birth) : reserving;
  }

  /** Applies the change for each of the tables in turn, if its name has a record. */
  private <T> Map<TableName, TableRecord> update(
      List<T> tables,
      Function<T, TableName> nameOf,
      BiFunction<TableRecord, T, TableRecord> change) {
    Map<TableName, List<T>> byName =
        tables.stream().collect(Collectors.groupingBy(nameOf, TreeMap::new, Collectors.toList()));
    return catalog.update(
        byName.keySet(),
        (name, last) -> {
          TableRecord record = last;
          for (T table : byName.getOrDefault(name, List.of())) {
            record = record == null ? null : change.apply(record, table);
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
      TableRecord record,
      Placement placement,
      Birth birth,
      Optional<String> objection,
      @Nullable Tombstone buried,
      long seqBase) {
    Shape shape = table.shape();
    // A debezium lane marks the jump by itself, and can then still be exact.
    boolean afresh = objection.isPresent() || birth.settings().format().hasTruncate();
    Tombstone namesake = namesake(placement, buried, seqBase, afresh);
    boolean afterALoss = buried != null && !buried.equals(namesake);
    if (objection.isPresent()) {
      boolean awaitsGrant = table.lacksGrant() && table.past() == Arrival.Past.NONE;
      return new Mark.Blocked(
          placement, shape.relation(), objection.get(), afterALoss, namesake, awaitsGrant);
    }
    Settings settings = birth.settings();
    // A consumer may skip the former lane's last gap record, if that lies in another partition.
    boolean changesShard =
        birth.events() != null
            && !record
                .placements()
                .getFirst()
                .shards()
                .getFirst()
                .equals(placement.shards().getFirst());
    return new Mark.Created(
        new Capture(
                shape, placement, settings, List.of(), RowHashes.first(shape, placement, settings))
            .withEvents(birth.events()),
        table.past() == Arrival.Past.UNLOGGED,
        table.past() == Arrival.Past.ELSEWHERE,
        afterALoss || changesShard,
        namesake,
        0,
        birth.awaited());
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

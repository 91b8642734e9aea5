package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Admission;
import dev.tidemark.model.table.TableRecord.Suspects;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's records as they were last read, and placements for tables that have none. */
final class Placements {
  private final Catalog catalog;
  private final int shards;
  private final Map<TableName, TableRecord> records = new LinkedHashMap<>();

  /** Of the names that are not buried. */
  private final Map<TableName, Placement> placed = new TreeMap<>();

  private final Map<Long, Set<TableName>> names = new HashMap<>();

  private final Map<Long, Set<TableName>> started = new HashMap<>();

  Placements(Catalog catalog, int shards) {
    this.catalog = catalog;
    this.shards = shards;
    refresh();
  }

  /** Takes in the tables that the relay has placed, and lets go of those that were buried. */
  void refresh() {
    Map<TableName, TableRecord> read = catalog.tables();
    records.clear();
    placed.clear();
    names.clear();
    started.clear();
    read.values().forEach(this::remember);
  }

  boolean isNew() {
    return Sizing.isNew(records());
  }

  /** Whether the pipeline found this name when it was new, and has never forgotten it. */
  boolean isFirst(TableName table) {
    TableRecord record = records.get(table);
    return record != null && record.first() && record.tombstone() == null;
  }

  /** The marks that let these tables go on from earlier ones of their names. */
  List<Mark> revivals(List<Placement> tables) {
    Map<TableName, Tombstone> tombstones = tables.isEmpty() ? Map.of() : catalog.tombstones();
    return tables.stream()
        .flatMap(table ->
            Stream.ofNullable(tombstones.get(table.table()))
                .filter(dead -> dead.placement().version() == table.version()))
        .<Mark>map(dead -> new Mark.Revive(dead, isLeaving(dead.placement().table())))
        .toList();
  }

  Collection<Placement> all() {
    return placed.values();
  }

  Collection<TableRecord> records() {
    return records.values();
  }

  @Nullable TableRecord record(TableName table) {
    return records.get(table);
  }

  boolean isLeaving(TableName table) {
    TableRecord record = records.get(table);
    return record != null && record.leaving() != null;
  }

  /** Whether the table has moved on from this placement. */
  boolean hasLeft(Placement placement) {
    TableRecord record = records.get(placement.table());
    return record != null && record.placement().version() > placement.version();
  }

  boolean isRouted(long relation) {
    return names.containsKey(relation);
  }

  /** The records whose latest starts were of this relation, or may have been. */
  List<TableRecord> lastStartedWith(long relation) {
    return started.getOrDefault(relation, Set.of()).stream()
        .map(records::get)
        .filter(one -> one.possibleOwners().anyMatch(id -> id == relation))
        .toList();
  }

  /**
   * A new epoch forgets every relation, and a partition that is left out gets no start that would
   * record its own again. Its rows stay in its root's topic, so it must be known after a rename.
   */
  void recognize(List<Listing> leftOut) {
    List<TableRecord> revised = new ArrayList<>();
    for (Listing table : leftOut) {
      TableRecord record = records.get(table.name());
      Admission last = record == null ? null : record.admission();
      if (record != null
          && last != null
          && last.relation() == 0
          && record.placement().tie() != null) {
        Suspects itself = new Suspects(record.placement().topic(), List.of(table.relation()));
        revised.add(
            record
                .with(last.of(table.relation(), table.attachment()))
                .suspecting(requireNonNullElse(record.suspects(), itself)));
      }
    }
    offer(revised);
  }

  /** A table that is copied into the topic where its name had left rows has taken those back. */
  void clearSuspects(ProgressView progress) {
    offer(
        records().stream()
            .filter(record -> hasTakenLeftRowsBack(record, progress))
            .map(record -> record.suspecting(null))
            .toList());
  }

  private static boolean hasTakenLeftRowsBack(TableRecord record, ProgressView progress) {
    Admission admission = record.admission();
    if (admission == null || admission.relation() == 0 || !record.hasSuspectsInItsTopic()) {
      return false;
    }
    return progress.lanes(record.placement()).stream()
            .filter(lane -> lane.relation() == admission.relation())
            .filter(lane -> lane.state().hasCopy() || lane.state() == TableState.LIVE)
            .count()
        == record.placement().lanes();
  }

  List<ShardProgress> endings() {
    return catalog.endings();
  }

  boolean hadName(long relation, TableName name) {
    return names.getOrDefault(relation, Set.of()).contains(name);
  }

  boolean hadOtherName(long relation, TableName name) {
    return names.getOrDefault(relation, Set.of()).stream().anyMatch(other -> !other.equals(name));
  }

  @Nullable Placement of(TableName table) {
    return placed.get(table);
  }

  /**
   * Places each of these tables that has no placement.
   *
   * @param first whether the pipeline is new, so that no earlier change of theirs is owed
   * @param routed whether one's rows may reach the journal even before it is started
   */
  void place(
      Collection<Listing> tables,
      Predicate<Listing> due,
      Config config,
      boolean first,
      Predicate<TableName> routed) {
    List<Listing> homeless = new ArrayList<>(tables);
    homeless.removeIf(table -> placed.containsKey(table.name()) || !due.test(table));

    if (homeless.isEmpty()) {
      return;
    }
    ShardChooser placer =
        new ShardChooser(
            shards, Sizing.shardsForTopics(config, tables, catalog::brokers), tables, placed);
    homeless.sort(Comparator.comparingDouble(table -> -placer.weight(table)));
    // Leaves come first, as they keep other tables out of their topic.
    homeless.sort(
        Comparator.comparing(table -> !Families.isLeaf(config, table.name(), table.parents())));
    Families families = new Families(config, shards, records());
    Sizing sizing = Sizing.of(config, shards, tables, catalog);
    List<Route> added = new ArrayList<>();
    for (Listing table : homeless) {
      List<Integer> lanes = placer.place(table, sizing.lanes(table));
      Placement placement = families.place(table.name(), table.parents(), lanes);
      added.add(new Route(routed.test(table.name()) ? table.relation() : 0, placement));
    }
    route(added, first);
  }

  /** Takes back the buried tables whose topics have lost records, so that an operator sees them. */
  void exhume(ProgressView progress) {
    route(
        progress
            .allLanes(shards)
            .filter(lane -> lane.state() == TableState.FAILED && !lane.retry())
            .filter(lane -> !placed.containsKey(lane.placement().table()))
            .map(lane -> new Route(0, lane.placement()))
            .distinct()
            .toList(),
        false);
  }

  private void route(List<Route> needed, boolean first) {
    if (!needed.isEmpty()) {
      catalog.add(needed, first);
      remember(catalog.tables(), needed.stream().map(Route::table).toList());
    }
  }

  /** Writes those that differ from what was read. One stands only if that is still in force. */
  void offer(List<TableRecord> revised) {
    List<TableRecord> changed =
        revised.stream()
            .filter(record -> !record.equals(records.get(record.name())))
            .map(record -> record.withVersion(record.version() + 1))
            .toList();
    if (!changed.isEmpty()) {
      remember(catalog.write(changed), changed.stream().map(TableRecord::name).toList());
    }
  }

  /**
   * Puts the captures' relations on record, with what their starts are based on. Returns the tables
   * whose records have moved on since those were chosen.
   */
  Set<TableName> admit(List<Capture> captures) {
    Map<TableName, Capture> byName = new LinkedHashMap<>();
    captures.forEach(capture -> byName.put(capture.name(), capture));
    if (!byName.isEmpty()) {
      remember(
          catalog.update(
              byName.keySet(),
              (name, record) -> {
                Capture capture = requireNonNull(byName.get(name));
                return record != null && fits(record, capture) && !hasBuriedMore(record)
                    ? record.admitting(capture)
                    : record;
              }),
          byName.keySet());
    }
    return captures.stream()
        .filter(capture -> !isAdmitted(capture))
        .map(Capture::name)
        .collect(Collectors.toSet());
  }

  /**
   * Puts the relation on the name's record unless that has moved on. Returns whether it is there.
   */
  boolean relate(TableName table, long relation) {
    offer(Stream.ofNullable(record(table)).map(record -> record.withRelation(relation)).toList());
    return hadName(relation, table);
  }

  /** Since it was read. A coordinator that was held up must not bring such a relation back. */
  private boolean hasBuriedMore(TableRecord record) {
    TableRecord read = records.get(record.name());
    return read != null && !Objects.equals(read.tombstone(), record.tombstone());
  }

  private boolean isAdmitted(Capture capture) {
    TableRecord record = records.get(capture.name());
    return record != null && fits(record, capture) && record.equals(record.admitting(capture));
  }

  private static boolean fits(TableRecord record, Capture capture) {
    Attachment attachment = requireNonNullElse(capture.shape().attachment(), Attachment.NONE);
    return record.placement().id().equals(capture.placement().id())
        && !(record.placement().family()
            && record.excludes(capture.shape().relation(), attachment));
  }

  /** Only these, as another table may have been placed since the source was listed. */
  private void remember(Map<TableName, TableRecord> read, Collection<TableName> written) {
    written.stream().map(read::get).filter(Objects::nonNull).forEach(this::remember);
  }

  private void remember(TableRecord record) {
    if (record.placement().shards().stream().anyMatch(shard -> shard >= shards)) {
      // Its lanes would seem to be gone, as the reports of those shards are not looked at.
      throw new SourceException("the pipeline has been given more shards");
    }
    records.put(record.name(), record);
    record
        .possibleOwners()
        .forEach(
            relation -> started.computeIfAbsent(relation, _ -> new TreeSet<>()).add(record.name()));
    for (long relation : record.relations()) {
      names.computeIfAbsent(relation, _ -> new HashSet<>()).add(record.name());
      placed.put(record.name(), record.placement());
    }
  }
}

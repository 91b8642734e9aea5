package dev.tidemark.recovery;

import static java.util.stream.Collectors.toMap;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares what is left of a pipeline with its source. It changes nothing. */
public record Survey(Config config, Remains remains, Session session) {

  public Prospect prospect(KafkaFate fate) {
    Optional<Halt> halt = halt();
    List<Integer> shards =
        halt.filter(_ -> fate != KafkaFate.RESTORED).map(_ -> scope()).orElse(List.of());
    Map<TableName, Listing> included = included();
    Map<TableName, List<LaneProgress>> lanes = new TreeMap<>();
    Map<TableName, TableRecord> records =
        remains.isCatalogLost() ? Map.of() : remains.catalog().tables();
    records.values().stream()
        .filter(table -> !table.isBuried())
        .filter(table ->
            shards.isEmpty() || table.placement().shards().stream().anyMatch(shards::contains))
        .forEach(table -> lanes.put(table.name(), new ArrayList<>()));
    reports().stream()
        .filter(report -> shards.isEmpty() || shards.contains(report.shard()))
        .flatMap(report -> report.lanes().stream())
        .forEach(lane ->
            lanes.computeIfAbsent(lane.placement().table(), _ -> new ArrayList<>()).add(lane));
    lanes
        .values()
        .removeIf(own ->
            !own.isEmpty() && own.stream().allMatch(lane -> lane.state() == TableState.RETIRED));
    List<TableName> dropped = new ArrayList<>();
    List<TableName> replaced = new ArrayList<>();
    List<TableName> undecided = new ArrayList<>();
    Doubts doubts = doubts();
    List<TableName> absent = new ArrayList<>();
    lanes.forEach((name, own) -> {
      Listing now = included.get(name);
      TableRecord record = records.get(name);
      if (now == null) {
        TableRecord known =
            record == null ? TableRecord.of(own.getFirst().placement(), false) : record;
        if (Debts.goWithTheirTable(config, name, known.parents(), own)) {
          dropped.add(name);
        } else {
          (config.includes(name) && doubts.askAboutAbsent(known, own) ? undecided : absent)
              .add(name);
        }
      } else if (!config.table(name).format().hasTruncate()
          && own.stream().anyMatch(doubts::isOrphaned)) {
        undecided.add(name);
      } else if (own.stream()
          .anyMatch(lane ->
              lane.keepsOnDrop()
                  && lane.digest().rows() > 0
                  && lane.relation() != 0
                  && lane.relation() != now.relation())) {
        replaced.add(name);
      }
    });
    undone(doubts).tables().stream()
        .filter(name -> !undecided.contains(name))
        .forEach(undecided::add);
    List<TableName> copied =
        shards.isEmpty()
            ? List.copyOf(included.keySet())
            : lanes.keySet().stream().filter(included::containsKey).toList();
    // With no halt, the operator knows of a loss that no node has seen.
    boolean wentBack =
        halt.map(one -> one.reason().equals(Halt.WENT_BACK)).orElse(true)
            || (fate != KafkaFate.INTACT
                && halt.filter(one -> one.reason().equals(Halt.MAY_HAVE_GONE_BACK)).isPresent())
            || remains.hasCatalogGoneBack()
            || fate == KafkaFate.RESTORED;
    boolean hasKeyedSinks =
        Stream.concat(
                Stream.concat(copied.stream(), lanes.keySet().stream())
                    .map(name -> config.table(name).format()),
                lanes.values().stream()
                    .flatMap(List::stream)
                    .flatMap(lane -> Stream.ofNullable(lane.settings()))
                    .map(Settings::format))
            .anyMatch(format -> !format.hasTruncate());
    return new Prospect(
        halt,
        wentBack,
        fate == KafkaFate.UNSAID
            && !wentBack
            && hasKeyedSinks
            && !doubts.hasItsSource()
            && remains.mayHaveRestarted(),
        shards,
        copied,
        dropped,
        replaced,
        undecided,
        absent,
        reshaped(copied.stream().map(included::get).toList()),
        lanes.values().stream()
            .flatMap(List::stream)
            .filter(lane -> lane.keepsOnDrop() && lane.parked() != null)
            .map(lane -> lane.placement().table())
            .distinct()
            .toList());
  }

  Optional<Halt> halt() {
    return remains.isCatalogLost()
        ? Optional.of(Halt.LOST_CATALOG)
        : binding().flatMap(Binding::halt);
  }

  /** Empty if the catalog is lost, or no relay has run. */
  Optional<Binding> binding() {
    return remains.isCatalogLost() ? Optional.empty() : remains.catalog().binding();
  }

  Optional<Binding> unfinished() {
    return binding().filter(bound -> bound.history().isNew() && bound.halt().isPresent());
  }

  /** Only until the epoch has been raised. */
  Doubts doubts() {
    // Such a run has told the source of its epoch, perhaps before it recorded its questions.
    boolean isCutShort = unfinished().isPresent();
    boolean hasItsSource = hasItsSource();
    Map<Long, TableName> names =
        session.list().stream().collect(toMap(Listing::relation, Listing::name));
    List<ShardProgress> reports = reports();
    // Only the last report before an earlier loss says whose rows an unpaid debt has.
    boolean hasDebts =
        reports.stream()
            .flatMap(report -> report.lanes().stream())
            .anyMatch(LaneProgress::inherited);
    Stream<ShardProgress> earlier =
        hasDebts ? remains.catalog().endings().stream() : Stream.empty();
    return new Doubts(
        hasItsSource,
        names,
        isCutShort ? Session.Relayed.NOTHING : session.relayed(),
        Doubts.disputedAmong(reports, hasItsSource),
        Doubts.orphanedAmong(
            Stream.concat(earlier, reports.stream()).toList(), hasItsSource, names));
  }

  Undone undone(Doubts doubts) {
    List<ShardProgress> all =
        doubts.hasItsSource()
            ? List.of()
            : Stream.concat(remains.catalog().endings().stream(), reports().stream()).toList();
    return Undone.among(all, config, included().keySet(), doubts);
  }

  /** Whether a relay has accepted this very run of the source, so that no restore has followed. */
  private boolean hasItsSource() {
    long boot = session.boot();
    return boot != 0
        && binding()
            .map(bound ->
                !bound.history().isNew()
                    && bound.boot() == boot
                    && bound.identity().equals(session.identity()))
            .orElseGet(() -> remains.hasJournaled(boot));
  }

  /** The shards that can start blank while others go on in the same epoch; empty if none can. */
  List<Integer> scope() {
    return binding()
        .filter(bound -> !bound.history().isNew())
        .flatMap(Binding::halt)
        .map(Halt::shards)
        .filter(halted -> halted.size() < remains.shards())
        .orElse(List.of());
  }

  List<ShardProgress> reports() {
    return remains.progress().reports(remains.shards()).toList();
  }

  Map<TableName, Listing> included() {
    return session.list().stream()
        .filter(table -> config.includes(table.name()))
        .collect(toMap(Listing::name, table -> table, (first, _) -> first, TreeMap::new));
  }

  /** One that the source refuses to describe counts too, as it may be let in later. */
  private List<TableName> reshaped(List<Listing> tables) {
    List<Listing> stopping =
        tables.stream().filter(table -> config.table(table.name()).stopOnSchemaChange()).toList();
    if (stopping.isEmpty()) {
      return List.of();
    }
    Map<TableName, Shape> told = new HashMap<>(remains.lastShapes());
    session
        .shapes(stopping.stream().map(Listing::relation).toList())
        .forEach(now ->
            told.computeIfPresent(
                now.name(), (_, last) -> outline(last).equals(outline(now)) ? null : last));
    return stopping.stream().map(Listing::name).filter(told::containsKey).toList();
  }

  /** As much of a shape as consumers are told. */
  private static List<?> outline(Shape shape) {
    List<Column> columns = shape.columns();
    return List.of(
        columns.stream().map(Column::name).toList(),
        columns.stream().map(Column::type).toList(),
        shape.key());
  }
}

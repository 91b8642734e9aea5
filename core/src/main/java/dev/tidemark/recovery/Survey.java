package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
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
import dev.tidemark.recovery.Prospect.Sinks;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what is left of a pipeline with its source. It changes nothing. */
public record Survey(Config config, Remains remains, Session session) {

  public Prospect prospect(KafkaFate fate) {
    Optional<Halt> halt = halt();
    List<Integer> shards = halt.filter(_ -> !fate.isRestored()).map(_ -> scope()).orElse(List.of());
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
    LeftRowRules leftRows = leftRows();
    List<TableName> dropped = new ArrayList<>();
    List<TableName> absent = new ArrayList<>();
    List<TableName> closed = new ArrayList<>();
    Set<TableName> restarted = new HashSet<>();
    lanes.forEach((name, own) -> {
      List<TableName> parents =
          Optional.ofNullable(records.get(name))
              .map(TableRecord::parents)
              .orElseGet(() -> own.getFirst().placement().parents());
      boolean stay =
          own.isEmpty()
              ? leftRows.stay(name, parents, null)
              : own.stream().anyMatch(lane -> leftRows.stay(name, parents, lane));
      if (included.containsKey(name)) {
        boolean hasLeftRows = stay && own.stream().anyMatch(LaneProgress::leavesRows);
        (hasLeftRows && isDebezium(name) ? closed : restarted).add(name);
      } else if (own.isEmpty()
          || own.stream().anyMatch(lane -> lane.state() != TableState.RETIRED)) {
        (stay || !config.includes(name) ? absent : dropped).add(name);
      }
    });
    included.keySet().stream()
        .filter(name -> shards.isEmpty() && !lanes.containsKey(name) && isDebezium(name))
        .filter(name ->
            Optional.ofNullable(records.get(name))
                .map(TableRecord::tombstone)
                .filter(dead -> !dead.leftRows().isEmpty())
                .isPresent())
        .forEach(closed::add);
    List<TableName> copied = new ArrayList<>();
    List<TableName> streaming = new ArrayList<>();
    for (Listing table : included.values()) {
      TableName name = table.name();
      if (shards.isEmpty() ? !closed.contains(name) : restarted.contains(name)) {
        boolean streams = streams(table, records.get(name), lanes.getOrDefault(name, List.of()));
        (streams ? streaming : copied).add(name);
      }
    }
    Sinks sinks = sinks(halt, fate);
    Optional<String> question = Optional.empty();
    if (fate.isRestored() && mayFeedAKeylessSink(halt)) {
      question = Optional.of(Prospect.RUNNING_QUESTION);
    } else if (sinks == Sinks.AHEAD && shards.isEmpty() && mayHaveDebeziumSinks(copied)) {
      question = Optional.of(Prospect.SINKS_QUESTION);
    } else if (sinks == Sinks.IN_STEP
        && fate == KafkaFate.UNSAID
        && mayHaveDebeziumSinks(copied)
        && remains.mayHaveRestarted()) {
      question = Optional.of(Prospect.KAFKA_QUESTION);
    }
    return new Prospect(
        halt,
        sinks,
        question,
        shards,
        copied,
        streaming,
        dropped,
        absent,
        closed,
        reshaped(copied.stream().map(included::get).toList()));
  }

  /** A table that has been copied is copied again, whatever the config says. */
  private boolean streams(Listing table, @Nullable TableRecord record, List<LaneProgress> lanes) {
    if (!config.asksOnlyForEvents(table.name(), table.parents())) {
      return false;
    }
    return lanes.isEmpty()
        ? record == null || record.isBuried() || Debts.hasOnlyEvents(config, record, null)
        : lanes.stream()
            .allMatch(lane ->
                Debts.hasOnlyEvents(
                    config,
                    requireNonNullElse(record, TableRecord.of(lane.placement(), false)),
                    lane));
  }

  private boolean isDebezium(TableName table) {
    return config.table(table).format().hasKeyedSinks();
  }

  private Sinks sinks(Optional<Halt> halt, KafkaFate fate) {
    if (fate == KafkaFate.RESTORED_AND_EMPTIED) {
      return Sinks.EMPTIED;
    }
    // With no halt, the operator knows of a loss that no node has seen.
    String reason = halt.map(Halt::reason).orElse(Halt.MAY_HAVE_GONE_BACK);
    return fate == KafkaFate.RESTORED
            || reason.equals(Halt.WENT_BACK)
            || (reason.equals(Halt.MAY_HAVE_GONE_BACK) && fate != KafkaFate.INTACT)
            || remains.hasCatalogGoneBack()
        ? Sinks.AHEAD
        : Sinks.IN_STEP;
  }

  /**
   * Only those of the tables' own topics count, as no copy fills the sink of an events topic. The
   * config counts by itself, as Kafka may have forgotten every table that it was meant for.
   */
  private boolean mayHaveDebeziumSinks(List<TableName> copied) {
    return Stream.concat(
            Stream.concat(Stream.of(config.defaults()), config.tables().values().stream())
                .filter(_ -> !config.asksOnlyForEvents() || !copied.isEmpty())
                .map(Config.Table::format),
            reports().stream()
                .flatMap(report -> report.lanes().stream())
                .flatMap(lane -> Stream.ofNullable(lane.settings()))
                .map(Settings::format))
        .anyMatch(format -> format.hasKeyedSinks());
  }

  /**
   * Whether a shard that has not stopped has such a lane. An emptied sink gets no deletes for it.
   */
  private boolean mayFeedAKeylessSink(Optional<Halt> halt) {
    List<TableName> running =
        reports().stream()
            .filter(report -> halt.filter(some -> some.covers(report.shard())).isEmpty())
            .flatMap(report -> report.lanes().stream())
            .filter(lane ->
                lane.isCaptured() && requireNonNull(lane.settings()).format().hasKeyedSinks())
            .map(lane -> lane.placement().table())
            .toList();
    Map<TableName, Shape> shapes = running.isEmpty() ? Map.of() : remains.lastShapes();
    return running.stream()
        .map(shapes::get)
        .anyMatch(shape -> shape != null && shape.key().isEmpty());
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
  LeftRowRules leftRows() {
    return new LeftRowRules(
        config,
        session.list().stream().collect(toMap(Listing::relation, Listing::name)),
        hasItsSource());
  }

  /** Whether a relay has accepted this very run of the source, so that no restore has followed. */
  private boolean hasItsSource() {
    long boot = session.boot();
    return boot != 0
        && binding()
            .filter(bound -> !bound.history().isNew())
            .map(bound -> bound.boot() == boot && bound.identity().equals(session.identity()))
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
        tables.stream()
            .filter(table ->
                config.settings(table.name(), table.parents(), List.of()).stopOnSchemaChange())
            .toList();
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

package dev.tidemark.control;

import dev.tidemark.bytes.UpgradeNeededException;
import dev.tidemark.cluster.coordinator.ConnectionSizer;
import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.config.Spelling;
import dev.tidemark.config.TablePatterns;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.FixedSettings;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.status.StatusReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Looks for problems in the source, in Kafka and in how the configuration fits them. */
public final class Checks {
  private Checks() {}

  /** A fatal one stops all capture. */
  public static List<Problem> source(Config config) {
    Source source = Sources.open(config);
    try {
      List<Problem> problems = new ArrayList<>(source.admin().check());
      if (problems.stream().noneMatch(problem -> problem.fatal() && !problem.scripted())) {
        List<TableName> others = source.admin().otherNames();
        Set<Long> onlyUniqueIndexes = source.admin().withOnlyUniqueIndexes();
        try (Session session = source.connect(Source.COMMAND)) {
          List<Session.Listing> tables = session.list();
          problems.addAll(
              names(config, tables.stream().map(Session.Listing::name).toList(), others));
          problems.addAll(chunkColumns(config, session, tables));
          problems.addAll(withoutKafkaKeys(config, onlyUniqueIndexes, tables));
        }
      }
      return problems;
    } catch (SourceException e) {
      return List.of(new Problem(String.valueOf(e.getMessage()), "check source.url", true));
    }
  }

  /** A table that is live would otherwise fail only at its next repair. */
  private static List<Problem> chunkColumns(
      Config config, Session session, List<Session.Listing> tables) {
    List<Long> configured =
        tables.stream()
            .filter(table -> config.includes(table.name()))
            .filter(table -> config.table(table.name()).chunkColumn().isPresent())
            .map(Session.Listing::relation)
            .toList();
    List<Problem> problems = new ArrayList<>();
    for (TableColumns table : session.columns(configured)) {
      List<String> captured = table.names();
      config
          .table(table.name())
          .chunkColumn()
          .filter(name -> !captured.contains(name))
          .ifPresent(name ->
              problems.add(
                  new Problem(
                      "chunk_column \"%s\" is not a captured column of %s"
                          .formatted(name, table.name()),
                      "correct or remove the setting" + Spelling.suggestion(name, captured))));
    }
    return problems;
  }

  /** Debezium keys such a table by a unique index, so a sink that worked behind it may stop. */
  private static List<Problem> withoutKafkaKeys(
      Config config, Set<Long> onlyUniqueIndexes, List<Session.Listing> tables) {
    String effect = " a unique index but no primary key, and so no Kafka keys";
    String remedy =
        "if a sink goes by key, run ALTER TABLE ... ADD PRIMARY KEY USING INDEX before the first copy";
    return tables.stream()
        .filter(table -> onlyUniqueIndexes.contains(table.relation()))
        .map(Session.Listing::name)
        .filter(table -> config.includes(table) && config.table(table).format().hasKeyedSinks())
        .map(table ->
            Problem.note("the debezium table " + table + " has" + effect, remedy)
                .grouped(table, "debezium tables have" + effect, remedy))
        .toList();
  }

  /** A misspelt name would quietly leave a table out, or let an excluded column through. */
  static List<Problem> names(Config config, List<TableName> tables, List<TableName> others) {
    List<String> names = tables.stream().map(TableName::toString).toList();
    List<Problem> problems = new ArrayList<>();
    for (String section : config.tables().keySet()) {
      TablePatterns pattern = new TablePatterns(List.of(section));
      if (tables.stream().anyMatch(pattern::matches)) {
        continue;
      }
      if (others.stream().anyMatch(pattern::matches)) {
        if (!config.inheritableSections().contains(section)) {
          problems.add(
              new Problem(
                  "[tables.\""
                      + section
                      + "\"] names no table with rows of its own, and partitions take only topic, on_drop and exclude_columns from a parent",
                  "put its other keys under a pattern that matches the partitions"));
        }
      } else {
        problems.add(
            new Problem(
                "[tables.\"" + section + "\"] names no table of the source",
                "correct the name" + Spelling.suggestion(section, names)));
      }
    }
    for (String pattern : config.source().include().patterns()) {
      if (!pattern.equals("*")
          && tables.stream().noneMatch(new TablePatterns(List.of(pattern))::matches)) {
        problems.add(
            new Problem(
                pattern + " in source.include matches no table",
                "correct the pattern" + Spelling.suggestion(pattern, names)));
      }
    }
    for (String pattern : config.source().exclude().patterns()) {
      if (!pattern.contains("*")
          && !names.contains(pattern)
          && others.stream().noneMatch(other -> other.toString().equals(pattern))) {
        problems.add(
            Problem.note(
                pattern + " in source.exclude names no table that could be captured",
                "correct the name, or remove it if it is not needed"
                    + Spelling.suggestion(pattern, names)));
      }
    }
    return problems;
  }

  public static List<Problem> kafka(Config config) {
    try (Pipeline pipeline = Pipeline.open(config)) {
      List<Problem> problems = new ArrayList<>();
      List<Session.Listing> all = listed(config);
      List<Session.Listing> listed = copied(config, all);
      List<Placement> included = placed(config, listed);
      uncompacted(config, included).ifPresent(problems::add);
      problems.addAll(
          ExpiryRisk.of(
              config,
              asStored(pipeline, included),
              table -> pipeline.expires(table, config.settings(table.table()).compact()),
              () -> keyed(config, listed)));
      problems.addAll(
          pipeline.check(
              included,
              eventsTopics(config, pipeline, all),
              table -> config.settings(table).compact()));
      problems.addAll(FixedSettings.conflicts(config, pipeline));
      otherSource(config, pipeline).ifPresent(problems::add);
      return problems;
    } catch (PipelineException e) {
      String remedy = "check kafka.bootstrap and [kafka.properties]";
      return List.of(new Problem(String.valueOf(e.getMessage()), remedy, true));
    } catch (UpgradeNeededException e) {
      return List.of(
          new Problem(UpgradeNeededException.CAUSE, UpgradeNeededException.REMEDY, true));
    }
  }

  private static List<Placement> asStored(Pipeline pipeline, List<Placement> tables) {
    Map<TableName, TableRecord> stored = stored(pipeline);
    return tables.stream()
        .map(table -> stored.getOrDefault(table.table(), TableRecord.of(table, false)).placement())
        .toList();
  }

  /** Only a note if the wish for compaction holds for some other table. */
  private static Optional<Problem> uncompacted(Config config, List<Placement> included) {
    List<Placement> wished =
        included.stream().filter(table -> config.table(table.table()).compact()).toList();
    List<TableName> denied =
        wished.stream()
            .filter(table -> table.shared() || !config.settings(table.table()).compact())
            .map(Placement::table)
            .toList();
    String others = denied.size() > 1 ? " and " + (denied.size() - 1) + " more" : "";
    return denied.stream()
        .findFirst()
        .map(first ->
            new Problem(
                first
                    + others
                    + ": not compacted, as that takes the debezium format and a topic for each table",
                "set those, or bound the topics with topic.retention.ms instead",
                false,
                denied.size() < wished.size()));
  }

  /** As they would be placed now. */
  private static List<Session.Listing> copied(Config config, List<Session.Listing> tables) {
    return tables.stream()
        .filter(table -> !config.asksOnlyForEvents(placed(config, table), table.parents()))
        .toList();
  }

  /** The names that these tables' events topics have, or would ask for. */
  private static List<String> eventsTopics(
      Config config, Pipeline pipeline, List<Session.Listing> tables) {
    Map<TableName, TableRecord> stored = stored(pipeline);
    List<String> names = new ArrayList<>();
    for (Session.Listing table : tables) {
      Optional<TableRecord> record = Optional.ofNullable(stored.get(table.name()));
      Placement placement =
          record.map(TableRecord::placement).orElseGet(() -> placed(config, table));
      record
          .flatMap(known -> config.reservedEvents(known, table.parents()))
          .or(() -> config.events(placement, table.parents()))
          .ifPresent(events -> names.add(events.topic()));
    }
    return names;
  }

  private static Map<TableName, TableRecord> stored(Pipeline pipeline) {
    return pipeline.binding().isPresent() ? pipeline.catalog().tables() : Map.of();
  }

  private static Placement placed(Config config, Session.Listing table) {
    return config.topics().place(table.name(), table.parents(), List.of());
  }

  private static List<Placement> placed(Config config, List<Session.Listing> tables) {
    return tables.stream().map(table -> placed(config, table)).toList();
  }

  /** Those of them that have a primary key; none if the source cannot be asked. */
  private static Set<TableName> keyed(Config config, List<Session.Listing> tables) {
    try (Session session = Sources.open(config).connect(Source.COMMAND)) {
      return session.shapes(tables.stream().map(Session.Listing::relation).toList()).stream()
          .filter(shape -> !shape.key().isEmpty())
          .map(Shape::name)
          .collect(Collectors.toSet());
    } catch (SourceException unreachable) {
      return Set.of();
    }
  }

  /** The included tables. */
  private static List<Session.Listing> listed(Config config) {
    return allTables(config).stream().filter(table -> config.includes(table.name())).toList();
  }

  /** None if the source cannot be asked. Reading Kafka must not need it, and its check says why. */
  static List<Session.Listing> allTables(Config config) {
    try (Session session = Sources.open(config).connect(Source.COMMAND)) {
      return session.list();
    } catch (SourceException unreachable) {
      return List.of();
    }
  }

  /** Empty once the pipeline has begun, or if it has no table. Kafka must be in reach. */
  public static Optional<Forecast> forecast(Config config) {
    BrokerCapacity kafka = BrokerCapacity.EMBEDDED;
    if (!embeddedBrokerIsDown(config)) {
      try (Pipeline pipeline = Pipeline.open(config)) {
        if (pipeline.exists()) {
          return Optional.empty();
        }
        kafka = pipeline.capacity();
      }
    }
    List<Session.Listing> tables = copied(config, listed(config));
    int topics = (int) placed(config, tables).stream().map(Placement::topic).distinct().count();
    if (tables.isEmpty()) {
      return Optional.empty();
    }
    try (Session session = Sources.open(config).connect(Source.COMMAND)) {
      int connections = ConnectionSizer.limit(config, session);
      return Optional.of(Forecast.of(config, tables, connections, topics, kafka));
    }
  }

  /** Notes, and no problems: until consumers have read those records, they are right to stay. */
  public static List<String> leftovers(Config config) {
    if (config.excludingSections().patterns().isEmpty()) {
      return List.of();
    }
    try (StatusReader reader = new StatusReader(config)) {
      Pipeline pipeline = reader.pipeline();
      return pipeline.exists() && !pipeline.isCatalogLost()
          ? Stream.concat(
                  new PurgePlan(
                          config, pipeline, reader.placementsEver().values(), List.of(), List.of())
                      .notes().stream(),
                  Allowance.notes(config, pipeline.catalog()).stream())
              .toList()
          : List.of();
    }
  }

  /** Whether the pipeline's name is bound to another database. Empty if that cannot be told. */
  public static Optional<Problem> otherSource(Config config, Pipeline pipeline) {
    Source source = Sources.open(config);
    Optional<Catalog.Binding> bound = pipeline.binding();
    if (bound.isEmpty() || bound.get().address().equals(source.address())) {
      return Optional.empty();
    }
    try (Session session = source.connect(Source.COMMAND)) {
      return bound.get().admits(source.address(), session.identity())
          ? Optional.empty()
          : Optional.of(
              new Problem(
                  "the name %s already captures the database at %s, and %s is another one"
                      .formatted(config.name(), bound.get().address(), source.address()),
                  "choose another name, or run tidemark destroy first, with the old source.url",
                  true));
    } catch (SourceException unreachable) {
      return Optional.empty();
    }
  }

  /** Whether the broker is one that {@code up} starts, and nothing listens at its address. */
  public static boolean embeddedBrokerIsDown(Config config) {
    if (!config.kafka().embedded()) {
      return false;
    }
    InetSocketAddress address = config.kafka().address();
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()), 2000);
      return false;
    } catch (IOException refused) {
      return true;
    }
  }
}

package dev.tidemark.config;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.IntegerType;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.gate.GateHistories;
import dev.tidemark.source.gate.Gates;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A pipeline's configuration, with every default filled in.
 *
 * @param shards used only when the pipeline is created
 * @param shardsAreSet whether the file names that number; if not, any that the pipeline has will do
 * @param tables by the name that users see, or by a pattern
 * @param exclusions the lists of the sections that set {@code exclude_columns}
 * @param inheritableSections those with no keys but the ones that partitions take from a parent
 */
public record Config(
    String name,
    int shards,
    boolean shardsAreSet,
    boolean restartsLostHistory,
    Source source,
    Kafka kafka,
    Output output,
    Copy copy,
    Node node,
    Map<String, Table> tables,
    TablePatterns sections,
    Table defaults,
    Map<String, Set<String>> exclusions,
    TablePatterns excludingSections,
    Set<String> inheritableSections,
    TopicNaming topics,
    InheritedKey<Boolean> ignoresDrops,
    EventsTopics eventsTopics) {

  /**
   * The database.
   *
   * @param maxConnections for the whole cluster; empty to go by the data and the server
   * @param maxReadBytesPerSecond for the whole cluster; zero for no cap
   * @param maxSlowdownPercent how much longer a copy may make writes take; zero for no limit
   */
  public record Source(
      String url,
      List<String> replicas,
      TablePatterns include,
      TablePatterns exclude,
      OptionalInt maxConnections,
      long maxReadBytesPerSecond,
      int maxSlowdownPercent,
      Set<String> acceptRisks,
      Optional<OnSchemaChange> onSchemaChange) {
    /** Leaves out the URL, which may hold a password. */
    @Override
    public String toString() {
      return "Source[include=" + include + ", exclude=" + exclude + "]";
    }
  }

  /**
   * The brokers, and what to pass to their clients.
   *
   * @param embeddedUsers who may use the embedded broker besides its own user and root
   */
  public record Kafka(
      String bootstrap,
      boolean embedded,
      List<String> embeddedUsers,
      Map<String, String> properties) {
    /** The address of the embedded broker, or else of the first. */
    public InetSocketAddress address() {
      return Addresses.parseAll("kafka.bootstrap", bootstrap).getFirst();
    }

    /** Whether the topics of tables are to be compacted, where they can be. */
    public boolean compacts() {
      return properties.getOrDefault("topic.cleanup.policy", "").contains("compact");
    }

    /** Whether the topics of tables are to have a retention. */
    public boolean expires() {
      return Stream.of("topic.retention.ms", "topic.retention.bytes")
          .anyMatch(key -> !properties.getOrDefault(key, "-1").startsWith("-"));
    }

    /** Leaves out the properties' values, which may hold passwords. */
    @Override
    public String toString() {
      return "Kafka[" + bootstrap + ", " + properties.keySet() + "]";
    }
  }

  /** What consumers get. */
  public record Output(
      Format format,
      boolean sharedTopics,
      boolean debeziumSchemas,
      boolean tombstones,
      boolean decimalStrings,
      boolean truncateEvents) {}

  public record Copy(long chunkBytes, int addedLagMillis) {}

  /**
   * What may differ from node to node.
   *
   * @param listen unresolved; port zero stands for any free port
   */
  public record Node(Path spillDirectory, InetSocketAddress listen) {}

  /** A section of the file. {@code partitions} is zero if it is left to the table's size. */
  public record Table(
      Optional<String> chunkColumn,
      Format format,
      int partitions,
      Optional<OnSchemaChange> onSchemaChange,
      boolean compact) {}

  /** Reads a file. Relative paths in it start at its folder. */
  public static Config load(Path file) {
    return load(file, System.getenv());
  }

  /** As a process with this environment would read it. */
  public static Config load(Path file, Map<String, String> environment) {
    try {
      Path folder = requireNonNull(file.toAbsolutePath().getParent());
      return ConfigParser.parse(Files.readString(file), environment, folder);
    } catch (ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage());
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file");
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + ": not UTF-8 text; save it as UTF-8");
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot be read (" + e + ")");
    }
  }

  public static Config parse(String toml) {
    return ConfigParser.parse(toml, System.getenv(), Path.of("").toAbsolutePath());
  }

  public boolean excludesColumns() {
    return !excludedColumns().isEmpty();
  }

  public boolean includes(TableName table) {
    return source.include().matches(table) && !source.exclude().matches(table);
  }

  /**
   * The closest section that sets {@code exclude_columns}, so that no other can lift it by chance.
   */
  public Optional<String> excludingSection(TableName table) {
    return excludingSections.closest(table);
  }

  /** The table's closest section, or the defaults if it has none. */
  public Table table(TableName table) {
    return sections.closest(table).map(tables::get).orElse(defaults);
  }

  /** For a new table that is no partition. */
  public Settings settings(TableName name) {
    return settings(name, List.of(), List.of());
  }

  /** For callers to which it does not matter whether the pipeline follows migrations by default. */
  public Settings settings(TableName name, List<TableName> parents, List<LaneProgress> lanes) {
    return settings(name, parents, lanes, false);
  }

  /**
   * A table for which the file has no {@code on_drop} keeps what its {@code lanes} have. A
   * partition is often detached just before it is dropped, and its parent's section then no longer
   * reaches it. Lanes also keep the name that their records give, as a key's bytes can include it.
   *
   * @param evolvesByDefault as the pipeline's history has it
   */
  public Settings settings(
      TableName name, List<TableName> parents, List<LaneProgress> lanes, boolean evolvesByDefault) {
    Table table = table(name);
    boolean ignores = ignoresDrops(name, parents, lanes);
    OnSchemaChange usual = evolvesByDefault ? OnSchemaChange.EVOLVE : OnSchemaChange.COPY;
    OnSchemaChange onChange = table.onSchemaChange().orElse(ignores ? OnSchemaChange.STOP : usual);
    // Other formats have no use for its options, so changing them must not restart such a table.
    boolean debezium = table.format() == Format.DEBEZIUM;
    return new Settings(
        table.format(),
        onChange == OnSchemaChange.STOP,
        debezium && output.debeziumSchemas(),
        debezium && output.tombstones(),
        debezium && output.decimalStrings(),
        debezium && table.compact(),
        ignores,
        debezium
            ? lanes.stream()
                .flatMap(lane -> lane.sourceName().stream())
                .findFirst()
                .orElse(this.name)
            : null,
        false,
        debezium && output.debeziumSchemas() && lanes.stream().noneMatch(Config::hasOlderKeys),
        debezium && output.truncateEvents(),
        onChange == OnSchemaChange.EVOLVE || onChange == OnSchemaChange.EVOLVE_SILENTLY,
        debezium && onChange == OnSchemaChange.EVOLVE_SILENTLY,
        debezium && output.debeziumSchemas() ? keyTypes(lanes) : Map.of());
  }

  /** The events topic that a table with this placement is to ask the catalog for. */
  public Optional<EventsTopic> events(Placement table, List<TableName> parents) {
    return eventsTopics.areWanted()
        ? eventsTopics.of(table, parents, table(table.table()).format(), topics())
        : Optional.empty();
  }

  /**
   * The record with the events topic that its table is to have, which the catalog then reserves.
   */
  public TableRecord reservingEvents(TableRecord table, List<TableName> parents) {
    return events(table.placement(), parents)
        .map(wanted -> EventsTopics.reserving(table, table.placement(), wanted))
        .orElse(table);
  }

  /** Empty unless the table is to have an events topic, and its record has that. */
  public Optional<EventsTopic> reservedEvents(TableRecord table, List<TableName> parents) {
    return events(table.placement(), parents)
        .flatMap(wanted -> EventsTopics.reserved(table, table.placement(), wanted));
  }

  /** Whether {@code copy = false} holds for the table, given that it has not been copied yet. */
  public boolean asksOnlyForEvents(Placement table, List<TableName> parents) {
    return asksOnlyForEvents(table.table(), parents);
  }

  /** The same for a table that may have no placement yet. */
  public boolean asksOnlyForEvents(TableName table, List<TableName> parents) {
    return eventsTopics.areAllThereIs(table, parents);
  }

  /** Whether {@code copy = false} holds for every table that has not been copied yet. */
  public boolean asksOnlyForEvents() {
    return eventsTopics.areAllThereIs();
  }

  /** Whether a lane of a table with these parents has the events topic that it is to have. */
  public boolean hasItsEvents(LaneProgress lane, List<TableName> parents) {
    return EventsTopics.isInForce(events(lane.placement(), parents), lane.events());
  }

  private static Map<String, IntegerType> keyTypes(List<LaneProgress> lanes) {
    return lanes.stream()
        .flatMap(lane -> Stream.ofNullable(lane.settings()))
        .map(Settings::keyTypes)
        .filter(types -> !types.isEmpty())
        .findFirst()
        .orElse(Map.of());
  }

  /** Other keys would have its rows deleted downstream, so it gets them only once it has none. */
  private static boolean hasOlderKeys(LaneProgress lane) {
    Settings settings = lane.settings();
    return settings != null
        && settings.debeziumSchemas()
        && !settings.plainKeys()
        && !settings.keyPrecision()
        && (lane.state() == TableState.LIVE || lane.state().hasCopy() || lane.digest().rows() != 0);
  }

  /** If no section says, a table keeps the value that it has, so it can be detached first. */
  public boolean ignoresDrops(TableName table, List<TableName> parents, List<LaneProgress> lanes) {
    return ignoresDrops
        .of(table, parents)
        .orElseGet(() ->
            table(table).format().hasKeyedSinks()
                && lanes.stream().anyMatch(LaneProgress::ignoresDrops));
  }

  /** Whether a section that spells its name sets {@code on_drop}. */
  public boolean namesOnDrop(TableName table) {
    return ignoresDrops.section(table, List.of()).equals(Optional.of(table.toString()));
  }

  /** With no gate stored. */
  public Gates gates() {
    Set<String> all = new TreeSet<>();
    exclusions.values().forEach(all::addAll);
    ColumnLists lists = new ColumnLists(table -> excludingSection(table).map(exclusions::get), all);
    return new Gates(lists, this::includes, new GateHistories());
  }

  /** Why an included table, one of {@code all}, may be meant to be left out. */
  public Optional<String> doubt(TableName table, Supplier<List<TableName>> all) {
    return new MissedExclusions(source.include(), source.exclude())
        .about(table, List.of(), all)
        .map(doubt -> doubt.cause() + "; " + doubt.remedy());
  }

  public SourceOptions sourceOptions() {
    return new SourceOptions(
        source.url(),
        source.replicas(),
        name,
        this::includes,
        source.acceptRisks(),
        node.spillDirectory(),
        source.maxConnections(),
        gates(),
        new MissedExclusions(source.include(), source.exclude()),
        new SourceOptions.Patterns(source.include().patterns(), source.exclude().patterns()),
        () -> MarkKey.OF_THIS_PROCESS,
        _ -> {});
  }

  /** By section, for those that exclude any. */
  public Map<String, Set<String>> excludedColumns() {
    Map<String, Set<String>> all = new TreeMap<>(exclusions);
    all.values().removeIf(Set::isEmpty);
    return all;
  }
}

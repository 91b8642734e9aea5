package dev.tidemark.config;

import dev.tidemark.model.table.Format;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Holds every key, with its default and its limits. */
final class ConfigParser {
  private ConfigParser() {}

  static Config parse(String toml, Map<String, String> environment, Path folder) {
    Section root =
        new Section("", Toml.parse(toml), environment)
            .allowing(
                "name",
                "shards",
                "on_lost_history",
                "source",
                "kafka",
                "output",
                "copy",
                "node",
                "tables");
    String name = root.required("name");
    // The name is part of the names of topics and of objects in the source.
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,39}")) {
      throw root.invalid(
          "name", "must be 1 to 40 letters, digits, - or _, starting with a letter or a digit");
    }
    int shards = root.integer("shards", 8, 1, 1024);

    Config.Source source = source(root.section("source"));
    Config.Output output = output(root.section("output"));
    Config.Kafka kafka = kafka(root.section("kafka"));
    Section sections = root.section("tables");
    Map<String, Config.Table> tables = new TreeMap<>();
    Map<String, Set<String>> exclusions = new TreeMap<>();
    for (String table : sections.keys()) {
      if (!table.contains(".")) {
        throw sections.invalid(
            table,
            "must name a table or a pattern with its schema, in quotes: [tables.\"public.orders\"]");
      }
      Section section = sections.section(table);
      tables.put(table, table(section, source, kafka, output));
      if (section.keys().contains("exclude_columns")) {
        exclusions.put(table, sorted(section.texts("exclude_columns", List.of())));
      }
    }
    // always_replicate has no effect, but the config of an earlier release must still start.
    Section copy = root.section("copy").allowing("chunk_mb", "added_lag_ms", "always_replicate");
    return new Config(
        name,
        shards,
        root.keys().contains("shards"),
        root.choice("on_lost_history", "stop", "restart").equals("restart"),
        source,
        kafka,
        output,
        new Config.Copy(
            copy.mebibytes("chunk_mb", "4", "0.001", "32"),
            copy.integer("added_lag_ms", 1000, 50, 60_000)),
        node(root.section("node"), folder),
        Collections.unmodifiableMap(tables),
        new TablePatterns(List.copyOf(tables.keySet())),
        table(Section.EMPTY, source, kafka, output),
        Collections.unmodifiableMap(exclusions),
        new TablePatterns(List.copyOf(exclusions.keySet())),
        tables.keySet().stream()
            .filter(table ->
                Set.of(
                        "topic",
                        "on_drop",
                        "exclude_columns",
                        "events",
                        "events_topic",
                        "events_format",
                        "copy")
                    .containsAll(sections.section(table).keys()))
            .collect(Collectors.toUnmodifiableSet()),
        new TopicNaming(
            name,
            outputTopic(root.section("output"), name, output),
            InheritedKey.parse(
                sections, "topic", section -> TopicTemplate.parse(section, "topic", name))),
        InheritedKey.parse(
            sections, "on_drop", section -> ignoresDrops(section, output, tables.values())),
        new EventsTopics(name, output, root.section("output"), sections));
  }

  /** A partition may have its format from another section, so each start checks that again. */
  private static boolean ignoresDrops(
      Section section, Config.Output output, Collection<Config.Table> tables) {
    if (section.text("on_drop").equals(Optional.of("keep"))) {
      throw section.invalid(
          "on_drop",
          "cannot be \"keep\", as every topic mirrors the source. First have your consumers keep a dropped table's rows, as docs/upgrading.md says. Then remove the key, or write \"ignore\" for a debezium table with a primary key");
    }
    boolean ignores = section.choice("on_drop", "delete", "ignore").equals("ignore");
    boolean mayBeDebezium =
        section.keys().contains("format")
            ? format(section) == Format.DEBEZIUM
            : output.format() == Format.DEBEZIUM
                || tables.stream().anyMatch(table -> table.format() == Format.DEBEZIUM);
    if (ignores && !mayBeDebezium) {
      throw section.invalid(
          "on_drop",
          "can be \"ignore\" only with format = \"debezium\". In the other formats a consumer keeps a dropped table's rows by the origin of its truncate");
    }
    return ignores;
  }

  private static TopicTemplate outputTopic(Section section, String name, Config.Output output) {
    if (!section.keys().contains("topic")) {
      return output.sharedTopics() ? TopicTemplate.SHARED : TopicTemplate.PER_TABLE;
    }
    if (output.sharedTopics()) {
      throw section.invalid("topic", "and topics = \"shared\" each name the topics; remove one");
    }
    return TopicTemplate.parse(section, "topic", name);
  }

  private static Config.Source source(Section section) {
    section.allowing(
        "url",
        "replicas",
        "password",
        "include",
        "exclude",
        "max_connections",
        "max_read_mb_s",
        "max_slowdown_percent",
        "accept_risks",
        "on_schema_change");
    String url = section.required("url");
    if (!url.matches("(?s)(postgresql|postgres|store)://.+")) {
      throw section.invalid("url", "must start with postgresql:// or store://");
    }
    List<String> replicas = section.texts("replicas", List.of());
    if (!replicas.isEmpty() && url.startsWith("store:")) {
      throw section.invalid("replicas", "is for PostgreSQL; the store's replicas go in its URL");
    }
    if (!replicas.stream().allMatch(replica -> replica.matches("(?s)postgres(ql)?://.+"))) {
      throw section.invalid("replicas", "must be URLs that start with postgresql://");
    }
    String password = section.text("password").orElse("");
    return new Config.Source(
        Passwords.insert(password, url),
        replicas.stream().map(replica -> Passwords.insert(password, replica)).toList(),
        patterns(section, "include", List.of("*")),
        patterns(section, "exclude", List.of()),
        section.keys().contains("max_connections")
            ? OptionalInt.of(section.integer("max_connections", 0, 7, 10_000))
            : OptionalInt.empty(),
        section.mebibytes("max_read_mb_s", "0", "0", "1000000"),
        section.integer("max_slowdown_percent", 10, 0, 10_000),
        sorted(section.texts("accept_risks", List.of())),
        onSchemaChange(section));
  }

  private static TablePatterns patterns(Section section, String key, List<String> fallback) {
    List<String> patterns = section.texts(key, fallback);
    for (String pattern : patterns) {
      if (!pattern.contains(".") && !pattern.startsWith("*")) {
        throw section.invalid(key, "needs a schema in each pattern, as in public." + pattern);
      }
    }
    return new TablePatterns(patterns);
  }

  private static Config.Kafka kafka(Section section) {
    section.allowing("bootstrap", "embedded", "embedded_users", "properties");
    String bootstrap = section.required("bootstrap");
    int brokers = Addresses.parseAll("kafka.bootstrap", bootstrap).size();
    boolean embedded = section.flag("embedded", false);
    if (embedded && brokers > 1) {
      throw section.invalid("embedded", "starts one broker, so kafka.bootstrap must name just one");
    }
    return new Config.Kafka(
        bootstrap,
        embedded,
        section.texts("embedded_users", List.of()),
        section.section("properties").flattened());
  }

  private static Config.Output output(Section section) {
    section.allowing(
        "format",
        "topic",
        "topics",
        "debezium_schemas",
        "tombstones",
        "decimal_strings",
        "truncate_events",
        "events",
        "events_topic",
        "events_format",
        "copy",
        "transactions",
        "forget_dropped_tables");
    if (!section.text("transactions").orElse("always").equals("always")) {
      throw section.invalid(
          "transactions",
          "can only be \"always\", as every record is written in a transaction. Remove the key; if nodes have run with \"auto\", stop them in order and run `tidemark upgrade`");
    }
    if (!section.flag("forget_dropped_tables", true)) {
      throw section.invalid(
          "forget_dropped_tables",
          "can only be true. Remove the key, once no consumer has a client library older than 0.4.0");
    }
    return new Config.Output(
        format(section),
        section.choice("topics", "per-table", "shared").equals("shared"),
        section.flag("debezium_schemas", false),
        section.flag("tombstones", false),
        section.flag("decimal_strings", false),
        section.flag("truncate_events", false));
  }

  private static Config.Node node(Section section, Path folder) {
    section.allowing("spill_directory", "listen");
    String spill = section.text("spill_directory").orElse(System.getProperty("java.io.tmpdir"));
    try {
      return new Config.Node(
          folder.resolve(spill),
          Addresses.parse("node.listen", section.text("listen").orElse("127.0.0.1:0")));
    } catch (InvalidPathException e) {
      throw section.invalid("spill_directory", "is not a path: " + e.getReason());
    }
  }

  private static Config.Table table(
      Section section, Config.Source source, Config.Kafka kafka, Config.Output output) {
    section.allowing(
        "chunk_column",
        "exclude_columns",
        "format",
        "partitions",
        "on_schema_change",
        "compact",
        "topic",
        "on_drop",
        "events",
        "events_topic",
        "events_format",
        "copy");
    Optional<String> chunkColumn = section.text("chunk_column");
    List<String> excluded = section.texts("exclude_columns", List.of());
    if (chunkColumn.filter(excluded::contains).isPresent()) {
      throw section.invalid("chunk_column", "is in exclude_columns; choose another column");
    }
    List<String> own = section.keys();
    Format format = own.contains("format") ? format(section) : output.format();
    if (section.flag("compact", false) && format != Format.DEBEZIUM) {
      throw section.invalid(
          "compact",
          "needs format = \"debezium\", as a consumer of the other formats needs every record");
    }
    return new Config.Table(
        chunkColumn,
        format,
        own.contains("partitions") ? section.integer("partitions", 1, 1, 1024) : 0,
        onSchemaChange(section).or(source::onSchemaChange),
        section.flag("compact", kafka.compacts()));
  }

  private static Format format(Section section) {
    return Format.valueOf(
        section.choice("format", "json", "debezium", "arrow").toUpperCase(Locale.ROOT));
  }

  private static Optional<OnSchemaChange> onSchemaChange(Section section) {
    return section
        .text("on_schema_change")
        .map(_ -> section.choice("on_schema_change", "evolve", "evolve_silently", "copy", "stop"))
        .map(choice -> OnSchemaChange.valueOf(choice.toUpperCase(Locale.ROOT)));
  }

  private static Set<String> sorted(List<String> values) {
    return Collections.unmodifiableSet(new TreeSet<>(values));
  }
}

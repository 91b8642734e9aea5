package dev.tidemark.testing;

import dev.tidemark.load.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What a {@link Rig} is made of. */
public final class RigBuilder {
  final TestSource.Kind kind;
  final List<Table> tables = new ArrayList<>();
  final List<String> sourceOptions = new ArrayList<>();
  final Map<String, String> settings = new LinkedHashMap<>();
  Map<String, String> brokerSettings = Map.of();
  int nodes = 3;
  int brokers = 1;
  int heapMegabytes = 256;

  RigBuilder(TestSource.Kind kind) {
    this.kind = kind;
    settings.put("shards", "4");
  }

  /** Tables that the load creates, fills and writes to. */
  public RigBuilder tables(List<Table> more) {
    tables.addAll(more);
    return this;
  }

  public RigBuilder tables(Table... more) {
    return tables(List.of(more));
  }

  /** One dotted key of the configuration, such as {@code set("copy.chunk_mb", 0.1)}. */
  public RigBuilder set(String key, Object value) {
    settings.put(key, toml(value));
    return this;
  }

  public RigBuilder unset(String key) {
    settings.remove(key);
    return this;
  }

  static String toml(Object value) {
    return switch (value) {
      case String text -> '"' + text + '"';
      case List<?> items -> items.stream().map(RigBuilder::toml).toList().toString();
      case Map<?, ?> table ->
          table.entrySet().stream()
              .map(entry -> toml(entry.getKey()) + " = " + toml(entry.getValue()))
              .collect(Collectors.joining(", ", "{", "}"));
      default -> value.toString();
    };
  }

  public RigBuilder nodes(int count) {
    nodes = count;
    return this;
  }

  /** With more than one, nodes cannot be cut off from Kafka. */
  public RigBuilder brokers(int count) {
    brokers = count;
    return this;
  }

  /** Properties for every broker, over the usual ones. */
  public RigBuilder brokerSettings(Map<String, String> overrides) {
    brokerSettings = overrides;
    return this;
  }

  public RigBuilder heapMegabytes(int megabytes) {
    heapMegabytes = megabytes;
    return this;
  }

  /** Arguments for {@code tidemark store}, if that is the source. */
  public RigBuilder storeOptions(String... arguments) {
    return sourceOptions(TestSource.Kind.STORE, arguments);
  }

  /** Lines for postgresql.conf, if that is the source. */
  public RigBuilder postgresSettings(String... lines) {
    return sourceOptions(TestSource.Kind.POSTGRES, lines);
  }

  private RigBuilder sourceOptions(TestSource.Kind only, String... options) {
    if (kind == only) {
      sourceOptions.addAll(List.of(options));
    }
    return this;
  }

  /** Starts Kafka and the source, fills the tables and starts the checker. No node runs yet. */
  public Rig build() {
    return new Rig(this);
  }
}

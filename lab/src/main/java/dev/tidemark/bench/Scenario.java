package dev.tidemark.bench;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.ConfigException;
import dev.tidemark.config.Spelling;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.load.Wear;
import dev.tidemark.testbed.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What a run does, as settings that each have a default.
 *
 * @param settings every one of them, in a fixed order
 */
public record Scenario(String name, Map<String, String> settings) {
  /** What is timed. */
  enum Measure {
    /** Copying {@code tables} big tables on a cluster that is already running. */
    COPY,
    /** From starting the nodes until Tidewater's tables are live. */
    START,
    /** Catching up with {@code changes} changes that were written while no node ran. */
    DRAIN,
    /** From commit to consumer, for {@code seconds}. */
    LAG,
    /** One {@code command}, once every table is live. */
    COMMAND,
    /** The {@link Roofline} of one big table, with no nodes. */
    ROOFLINE
  }

  private static final String DEFAULTS =
      "measure=copy tables=0 rows=5000000 layout=keyed shape=order tidewater_tables=0"
          + " tidewater_rows=400000 rate=0 changes=2000000 seconds=15 format=json topics=per-table"
          + " partitions=0 nodes=1 node_cores=0 heap_mb=0 connections=16 flush=on chunk_mb=0 compression=zstd brokers=1"
          + " stock=off fetchers=1 shards=0 consumers=4 huge=0 command=verify wear=none sizes=even"
          + " round_trip_ms=0 slow_broker_ms=0 slow_broker_mb=0";

  private static final String TIDEWATER = "tidewater_tables=4000";
  private static final String STOCK_BROKERS = "tables=1 rows=20000000 brokers=3 stock=on ";
  private static final Map<String, String> NAMED = new LinkedHashMap<>();

  static {
    NAMED.put("copy", "tables=1");
    NAMED.put("copy-eight", "tables=8 rows=10000000");
    NAMED.put("copy-arrow", "tables=1 rows=10000000 format=arrow");
    NAMED.put("copy-debezium", "tables=1 format=debezium");
    NAMED.put("copy-one-lane", "tables=1 partitions=1");
    NAMED.put("copy-lanes", "tables=1 partitions=8");
    NAMED.put("copy-loaded", "tables=1 rate=60000");
    NAMED.put("copy-eight-loaded", "tables=8 rows=10000000 rate=60000");
    NAMED.put("copy-arrow-loaded", "tables=1 rows=10000000 format=arrow rate=60000");
    NAMED.put("copy-keyless", "tables=1 layout=distinct");
    NAMED.put("copy-no-index", "tables=1 layout=heap");
    NAMED.put("copy-tie", "tables=1 rows=3000000 layout=tie");
    NAMED.put("copy-narrow", "tables=1 rows=10000000 shape=narrow");
    NAMED.put("copy-wide", "tables=1 rows=500000 shape=wide");
    NAMED.put("roofline", "measure=roofline tables=1 partitions=16");
    NAMED.put("copy-bloated", "tables=1 wear=bloat");
    NAMED.put("copy-skewed", "tables=1 wear=skew");
    NAMED.put("copy-shuffled", "tables=1 wear=shuffle");
    NAMED.put("copy-uuid", "tables=1 wear=uuid");
    NAMED.put("copy-unanalyzed", "tables=1 wear=unanalyzed");
    NAMED.put("copy-uneven", "tables=200 sizes=uneven");
    NAMED.put("copy-beside-topics", STOCK_BROKERS + "rate=60000 " + TIDEWATER);
    NAMED.put("copy-distant", STOCK_BROKERS + "round_trip_ms=10");
    NAMED.put("copy-slow-broker", STOCK_BROKERS + "round_trip_ms=10 slow_broker_ms=40");
    NAMED.put("drain", "measure=drain tables=1 rows=1000000");
    NAMED.put("lag-shared", "measure=lag rate=60000 topics=shared " + TIDEWATER);
    NAMED.put("lag-per-table", "measure=lag rate=60000 " + TIDEWATER);
    NAMED.put("lag-during-copy", "tables=1 rows=10000000 rate=60000 topics=shared " + TIDEWATER);
    NAMED.put("lag-120k", "measure=lag rate=120000 topics=shared " + TIDEWATER);
    NAMED.put(
        "lag-huge",
        "measure=lag rate=5000 tidewater_tables=100 tables=1 rows=1000 huge=3000000 seconds=5");
    NAMED.put("verify", "measure=command tables=1");
    NAMED.put("repair", "measure=command command=resnapshot tables=1");
    NAMED.put("tail", "measure=command command=tail tables=1");
    NAMED.put("status", "measure=command command=status " + TIDEWATER);
    NAMED.put("small-tables", "measure=start " + TIDEWATER);
    NAMED.put(
        "small-heap", "measure=lag rate=60000 topics=shared nodes=1 heap_mb=512 " + TIDEWATER);
  }

  /** One line for each scenario, and one for the defaults. */
  public static List<String> catalog() {
    List<String> lines = new ArrayList<>();
    NAMED.forEach((name, settings) -> lines.add("%-18s %s".formatted(name, settings)));
    lines.add("%-18s %s".formatted("(defaults)", DEFAULTS));
    return lines;
  }

  public static List<String> names() {
    return List.copyOf(NAMED.keySet());
  }

  /** A named scenario, with some of its settings replaced by {@code key=value} pairs. */
  public static Scenario of(String name, List<String> overrides) {
    String own = NAMED.get(name);
    if (own == null) {
      throw new ConfigException(
          "there is no scenario " + name + Spelling.suggestion(name, NAMED.keySet()));
    }
    List<String> pairs = new ArrayList<>(List.of(DEFAULTS.split(" ")));
    int defaults = pairs.size();
    pairs.addAll(List.of(own.split(" ")));
    pairs.addAll(overrides);
    Map<String, String> settings = new LinkedHashMap<>();
    for (String pair : pairs) {
      String[] parts = pair.split("=", 2);
      if (settings.put(parts[0], parts[1]) == null && settings.size() > defaults) {
        throw new ConfigException(
            "there is no setting "
                + parts[0]
                + Spelling.suggestion(parts[0], firstKeys(settings, defaults)));
      }
      if (!parts[1].matches("[a-z0-9_-]+")) {
        throw new ConfigException(parts[0] + " must be a word or a whole number");
      }
    }
    Scenario scenario = new Scenario(name, Collections.unmodifiableMap(settings));
    scenario.validate();
    return scenario;
  }

  Measure measure() {
    return choice("measure", Measure.class);
  }

  TimedCommand command() {
    return choice("command", TimedCommand.class);
  }

  Wear wear() {
    return choice("wear", Wear.class);
  }

  Network network() {
    return new Network(
        Duration.ofMillis(number("round_trip_ms")),
        Duration.ofMillis(number("slow_broker_ms")),
        1_000_000L * number("slow_broker_mb"));
  }

  String text(String key) {
    return requireNonNull(settings.get(key));
  }

  int number(String key) {
    if (!text(key).matches("\\d{1,9}")) {
      throw new ConfigException(key + " must be a whole number below a billion");
    }
    return Integer.parseInt(text(key));
  }

  /** The big tables, which share {@code rows} evenly, or as 1, 1/2, 1/3 and so on. */
  List<Table> bigTables(String prefix) {
    int count = number("tables");
    IntToDoubleFunction weight = index -> text("sizes").equals("even") ? 1 : 1.0 / (index + 1);
    double total = IntStream.range(0, count).mapToDouble(weight).sum();
    return IntStream.range(0, count)
        .mapToObj(index ->
            new Table(
                prefix + "big_" + index,
                choice("shape", RowShape.class),
                choice("layout", Layout.class),
                (long) (number("rows") * weight.applyAsDouble(index) / total),
                1))
        .toList();
  }

  List<Table> tidewaterTables(String prefix) {
    return Tidewater.tables(number("tidewater_tables"), number("tidewater_rows")).stream()
        .map(table -> table.withName(prefix + table.name()))
        .toList();
  }

  /** The store's writer would cut a huge transaction into small ones, and wear is SQL. */
  public boolean needsPostgres() {
    return number("huge") > 0 || wear() != Wear.NONE;
  }

  /** Whether the run measures lag. */
  boolean probes() {
    return measure() == Measure.LAG
        || (measure() == Measure.COPY && number("rate") > 0 && number("tidewater_tables") > 0);
  }

  private void validate() {
    List.of(
            "rate",
            "node_cores",
            "heap_mb",
            "partitions",
            "connections",
            "chunk_mb",
            "shards",
            "huge")
        .forEach(this::number);
    List.of("nodes", "brokers", "fetchers", "consumers", "changes", "seconds")
        .forEach(key -> require(number(key) > 0, key + " must be above 0"));
    require(text("flush").matches("on|off|none"), "flush must be on, off or none");
    require(text("sizes").matches("even|uneven"), "sizes must be even or uneven");
    require(wear().keepsKeys() || number("rate") == 0, "that wear needs rate=0");
    require(text("stock").matches("on|off"), "stock must be on or off");
    require(
        network().equals(Network.LOOPBACK) || number("brokers") > 1,
        "round_trip_ms, slow_broker_ms and slow_broker_mb need brokers above 1");
    command();
    int big = bigTables("").size();
    int small = tidewaterTables("").size();
    require(big + small > 0, "tables and tidewater_tables cannot both be 0");
    require(measure() != Measure.COPY || big > 0, "measure=copy needs tables above 0");
    require(
        measure() != Measure.ROOFLINE
            || (big == 1 && number("partitions") > 0 && number("rate") == 0),
        "measure=roofline needs tables=1, partitions and rate=0");
    require(measure() != Measure.START || big == 0, "measure=start needs tables=0");
    require(measure() != Measure.LAG || number("rate") > 0, "measure=lag needs a rate");
    require(measure() != Measure.DRAIN || number("rate") == 0, "measure=drain needs rate=0");
    require(
        number("huge") == 0 || (measure() == Measure.LAG && big > 0 && small > 0),
        "huge needs measure=lag, tables and tidewater_tables");
    require(!probes() || text("format").equals("json"), "lag is measured only with format=json");
  }

  private void require(boolean condition, String message) {
    if (!condition) {
      throw new ConfigException(name + ": " + message);
    }
  }

  private <T extends Enum<T>> T choice(String key, Class<T> type) {
    try {
      return Enum.valueOf(type, text(key).toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException unknown) {
      throw new ConfigException(
          key
              + " must be one of "
              + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
    }
  }

  private static Set<String> firstKeys(Map<String, String> settings, int count) {
    return Set.copyOf(settings.keySet().stream().limit(count).toList());
  }
}

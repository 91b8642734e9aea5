package dev.tidemark.acceptance.history;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A trial's settings.
 *
 * @param format "mixed" gives the tables all three in turn
 * @param topics "per-table", "shared", or "named" for a template under which three tables share one
 */
public record Setup(
    String pipeline, String source, String format, String topics, int shards, Set<Trait> traits) {
  public static final int MAX_CONNECTIONS = 10;
  private static final int DEFAULT_CONNECTIONS = 16;
  public static final List<Table> IN_THE_YARD = List.of(Table.TIES, Table.PINGS, Table.HEAP);
  public static final List<Table> BULKY = List.of(Table.RESHAPED, Table.SCANS);

  public Setup(String source, String format, String topics, int shards, Trait... traits) {
    this("trial", source, format, topics, shards, Set.of(traits));
  }

  public boolean has(Trait trait) {
    return traits.contains(trait);
  }

  public int maxConnections() {
    return has(Trait.DEFAULTS) ? DEFAULT_CONNECTIONS : MAX_CONNECTIONS;
  }

  public boolean bulky() {
    return has(Trait.BULKY);
  }

  public boolean isBulky(Table table) {
    return bulky() && BULKY.contains(table);
  }

  public String formatOf(Table table) {
    return format.equals("mixed")
        ? List.of("json", "debezium", "arrow").get(List.of(Table.values()).indexOf(table) % 3)
        : format;
  }

  public boolean isCompacted(Table table) {
    return has(Trait.COMPACTED) && table.keyed() && formatOf(table).equals("debezium");
  }

  public String topicOf(Table table) {
    return switch (topics) {
      case "shared" -> topic("tables");
      case "named" ->
          IN_THE_YARD.contains(table) ? namedTopic("yard") : ownTopic(table.simpleName());
      default -> ownTopic(table.simpleName());
    };
  }

  /** Of a table of the schema public that shares its topic with no other. */
  public String ownTopic(String table) {
    return topics.equals("named") ? namedTopic(table) : topic("public." + table);
  }

  /**
   * It does not begin with the pipeline's name, so nothing but a record ties it to the pipeline.
   */
  public String namedTopic(String suffix) {
    return "of-" + pipeline + "." + suffix;
  }

  public boolean owns(String topic) {
    return topic.startsWith(topic("")) || topic.startsWith(namedTopic(""));
  }

  public String topic(String suffix) {
    return pipeline + "." + suffix;
  }

  @Override
  public String toString() {
    return source
        + "-"
        + format
        + "-"
        + topics
        + traits.stream()
            .sorted()
            .map(trait -> "-" + trait.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining());
  }
}

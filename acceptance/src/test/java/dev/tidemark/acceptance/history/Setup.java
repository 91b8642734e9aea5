package dev.tidemark.acceptance.history;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** A trial's settings. The format "mixed" gives the tables all three in turn. */
public record Setup(
    String pipeline, String source, String format, String topics, int shards, Set<Trait> traits) {
  public static final int MAX_CONNECTIONS = 10;
  private static final int DEFAULT_CONNECTIONS = 16;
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

  public String topicOf(Table table) {
    return topic(topics.equals("shared") ? "tables" : table.toString());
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

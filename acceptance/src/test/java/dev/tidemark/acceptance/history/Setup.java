package dev.tidemark.acceptance.history;

import java.util.List;

/**
 * A trial's settings. The format "mixed" gives the tables all three in turn.
 *
 * @param bulky whether the {@link #BULKY} tables are large, and the nodes have ordinary heaps
 */
public record Setup(
    String pipeline, String source, String format, String topics, int shards, boolean bulky) {
  public static final int MAX_CONNECTIONS = 10;
  public static final List<Table> BULKY = List.of(Table.RESHAPED, Table.SCANS);

  public Setup(String source, String format, String topics, int shards) {
    this("trial", source, format, topics, shards, false);
  }

  public boolean isBulky(Table table) {
    return bulky && BULKY.contains(table);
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
    return source + "-" + format + "-" + topics + (bulky ? "-bulky" : "");
  }
}

package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * Where a table lives, for good. Lane {@code n} is merged by shard {@code shards.get(n)}, and no
 * two lanes share a shard.
 *
 * @param shared whether {@code topic} holds many tables, in one partition per shard
 * @param parents the tables that it was a partition of when it was placed, the nearest first
 */
public record Placement(
    TableName table,
    String topic,
    boolean shared,
    List<Integer> shards,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<TableName> parents) {
  /** For a table that is no partition. */
  public Placement(TableName table, String topic, boolean shared, List<Integer> shards) {
    this(table, topic, shared, shards, List.of());
  }

  public Placement withTopic(String other) {
    return new Placement(table, other, shared, shards, parents);
  }

  /**
   * Whether a row can pass between it and this other table, within their topic. A table that was
   * filled first and attached later has no parents, and is in the topic because the config says so.
   */
  public boolean isSiblingOf(Placement other) {
    if (table.equals(other.table) || !topic.equals(other.topic)) {
      return false;
    }
    return (parents.isEmpty() || other.parents.isEmpty())
        ? parents.isEmpty() != other.parents.isEmpty() && !isInTopicForAll()
        : hasRootOf(other);
  }

  /**
   * Whether an attach could make them {@linkplain #isSiblingOf siblings} of one table. Nothing says
   * which root a table with no parents will get.
   */
  public boolean mayShareASiblingWith(Placement other) {
    return topic.equals(other.topic)
        && (hasRootOf(other)
            || !(isInTopicForAll() || (parents.isEmpty() && other.parents.isEmpty())));
  }

  /** Whether both were placed as partitions of one table. */
  public boolean hasRootOf(Placement other) {
    return !parents.isEmpty()
        && !other.parents.isEmpty()
        && parents.getLast().equals(other.parents.getLast());
  }

  /** Whether some table could be its {@linkplain #isSiblingOf sibling}. */
  public boolean mayHaveSiblings() {
    return shared && !(parents.isEmpty() && isInTopicForAll());
  }

  /** A pipeline's name has no dot. */
  public boolean isInTopicForAll() {
    return topic.endsWith(".tables") && topic.indexOf('.') == topic.lastIndexOf('.');
  }

  public int lanes() {
    return shards.size();
  }

  /** As if the table had only the lane in this shard. */
  public Placement only(int shard) {
    return new Placement(table, topic, shared, List.of(shard), parents);
  }

  public int partition(int lane) {
    return shared ? shards.get(lane) : lane;
  }
}

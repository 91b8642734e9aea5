package dev.tidemark.model.table;

import java.util.List;

/**
 * Where a table lives, for good. Lane {@code n} is merged by shard {@code shards.get(n)}, and no
 * two lanes share a shard.
 *
 * @param shared whether {@code topic} holds many tables, in one partition per shard
 */
public record Placement(TableName table, String topic, boolean shared, List<Integer> shards) {
  public int lanes() {
    return shards.size();
  }

  /** As if the table had only the lane in this shard. */
  public Placement only(int shard) {
    return new Placement(table, topic, shared, List.of(shard));
  }

  public int partition(int lane) {
    return shared ? shards.get(lane) : lane;
  }
}

package dev.tidemark.table;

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

  public int partition(int lane) {
    return shared ? shards.get(lane) : lane;
  }
}

package dev.tidemark.follow.relay;

import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The shards that get each relation's changes. A route lasts as long as its relation. */
final class Routes {
  private static final int[] NONE = {};

  private final Map<Long, int[]> shardsByRelation = new HashMap<>();

  void add(long relation, Placement placement) {
    IntStream both = IntStream.concat(IntStream.of(of(relation)), IntStream.of(lanes(placement)));
    shardsByRelation.put(relation, both.distinct().toArray());
  }

  void remove(long relation) {
    shardsByRelation.remove(relation);
  }

  int[] of(long relation) {
    return shardsByRelation.getOrDefault(relation, NONE);
  }

  static int[] lanes(Placement placement) {
    return placement.shards().stream().mapToInt(Integer::intValue).toArray();
  }
}

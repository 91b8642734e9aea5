package dev.tidemark.follow.relay;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The shards that get each relation's changes. A route lasts as long as its relation. */
final class Routes {
  private static final int[] NONE = {};

  private final Map<Long, int[]> shardsByRelation = new HashMap<>();
  private final Map<TableName, int[]> shardsByName = new HashMap<>();

  void add(long relation, Placement placement) {
    shardsByRelation.put(relation, union(of(relation), lanes(placement)));
    shardsByName.put(placement.table(), lanes(placement));
  }

  /** The name's lanes are gone, and its next table will add a route. */
  void forget(TableName table) {
    shardsByName.remove(table);
  }

  void remove(long relation) {
    shardsByRelation.remove(relation);
  }

  int[] of(long relation) {
    return shardsByRelation.getOrDefault(relation, NONE);
  }

  /** With the lanes of the name that it has now, which must not take that name for vacant. */
  int[] of(long relation, Description now) {
    return union(of(relation), now.table().map(shardsByName::get).orElse(NONE));
  }

  private static int[] union(int[] some, int[] others) {
    return IntStream.concat(IntStream.of(some), IntStream.of(others)).distinct().toArray();
  }

  static int[] lanes(Placement placement) {
    return placement.shards().stream().mapToInt(Integer::intValue).toArray();
  }
}

package dev.tidemark.follow.relay;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The shards that get each relation's changes. A route lasts as long as its relation. */
final class Routes {
  private static final int[] NONE = {};

  private final Map<Long, int[]> shardsByRelation = new HashMap<>();
  private final Map<Long, Set<TableName>> keptNames = new HashMap<>();
  private final Predicate<Placement> keepsOnDrop;

  Routes(Predicate<Placement> keepsOnDrop) {
    this.keepsOnDrop = keepsOnDrop;
  }

  void add(long relation, Placement placement) {
    if (keepsOnDrop.test(placement)) {
      keptNames.computeIfAbsent(relation, _ -> new TreeSet<>()).add(placement.table());
    }
    IntStream both = IntStream.concat(IntStream.of(of(relation)), IntStream.of(lanes(placement)));
    shardsByRelation.put(relation, both.distinct().toArray());
  }

  void remove(long relation) {
    shardsByRelation.remove(relation);
    keptNames.remove(relation);
  }

  /** The relation's names whose rows are to outlast its drop. */
  List<TableName> keptAs(long relation) {
    return List.copyOf(keptNames.getOrDefault(relation, Set.of()));
  }

  int[] of(long relation) {
    return shardsByRelation.getOrDefault(relation, NONE);
  }

  static int[] lanes(Placement placement) {
    return placement.shards().stream().mapToInt(Integer::intValue).toArray();
  }
}

package dev.tidemark.follow.relay;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The shards that get each relation's changes. A route lasts as long as its relation. */
final class Routes {
  private static final int[] NONE = {};

  private final Map<Long, int[]> shardsByRelation = new HashMap<>();
  private final Map<Long, Set<Placement.Id>> placements = new HashMap<>();
  private final Map<TableName, int[]> shardsByName = new HashMap<>();

  /**
   * Empty where the routes give a relation several, as they do not say which is the present one.
   */
  private final Map<Long, Optional<TableName>> names = new HashMap<>();

  void add(long relation, Placement placement) {
    names.merge(
        relation,
        Optional.of(placement.table()),
        (old, now) -> old.equals(now) ? old : Optional.empty());
    shardsByRelation.put(relation, union(of(relation), lanes(placement)));
    if (relation != 0) {
      placements.computeIfAbsent(relation, _ -> new TreeSet<>()).add(placement.id());
    }
    shardsByName.put(placement.table(), lanes(placement));
  }

  /** The log itself says that the relation has this name now. */
  void rename(long relation, TableName name) {
    names.replace(relation, Optional.of(name));
  }

  /** Whether its changes are routed, but perhaps to no lane of this name. */
  boolean isStranger(long relation, TableName name) {
    return !names.getOrDefault(relation, Optional.of(name)).equals(Optional.of(name));
  }

  /** The name's lanes are gone, and its next table will add a route. */
  void forget(TableName table) {
    shardsByName.remove(table);
  }

  void remove(long relation) {
    shardsByRelation.remove(relation);
    names.remove(relation);
    placements.remove(relation);
  }

  /** Those whose lanes may follow it. */
  Set<Placement.Id> placements(long relation) {
    return placements.getOrDefault(relation, Set.of());
  }

  Stream<Long> relations(Placement table) {
    Placement.Id id = table.id();
    return placements.keySet().stream().filter(relation -> placements(relation).contains(id));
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
    return placement.shards().stream().mapToInt(Integer::intValue).distinct().toArray();
  }
}

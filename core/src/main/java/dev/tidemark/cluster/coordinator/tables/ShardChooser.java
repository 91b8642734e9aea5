package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses shards for new tables. A table weighs its share of all bytes, of all writes and of all
 * tables, and goes to the lightest shards. Placing the heavy ones first leaves a huge or hot table
 * with few neighbours.
 */
final class ShardChooser {
  /** So many keep a few nodes busy, whatever the other tables do. */
  private static final int LEAST_SPREAD = 8;

  private final double[] shardWeights;
  private final double totalBytes;
  private final double totalWrites;
  private final double totalTables;

  ShardChooser(int shards, Collection<Listing> tables, Map<TableName, Placement> placed) {
    shardWeights = new double[shards];
    totalBytes = 1 + tables.stream().mapToDouble(Listing::bytes).sum();
    totalWrites = 1 + tables.stream().mapToDouble(Listing::writes).sum();
    totalTables = tables.size();
    for (Listing table : tables) {
      Placement placement = placed.get(table.name());
      if (placement != null) {
        add(table, placement.shards());
      }
    }
  }

  /** A shard for each lane, as every node would choose them. */
  static List<Integer> byName(String name, int lanes, int shards) {
    int first = Math.floorMod(name.hashCode(), shards);
    return IntStream.range(0, lanes).mapToObj(lane -> (first + lane) % shards).toList();
  }

  double weight(Listing table) {
    return table.bytes() / totalBytes + table.writes() / totalWrites + 1 / totalTables;
  }

  /**
   * A shard for each lane. Each further shard costs every chunk a write and a mark, so a table has
   * no more than its share of them.
   */
  List<Integer> place(Listing table, int lanes) {
    int share =
        Math.max(LEAST_SPREAD, (int) Math.ceil(shardWeights.length * (table.bytes() / totalBytes)));
    int lanesEach = Math.max(1, lanes / share);
    List<Integer> lightest =
        IntStream.range(0, shardWeights.length)
            .boxed()
            .sorted(Comparator.comparingDouble(shard -> shardWeights[shard]))
            .limit(Math.ceilDiv(lanes, lanesEach))
            .toList();
    List<Integer> shards =
        IntStream.range(0, lanes).mapToObj(lane -> lightest.get(lane % lightest.size())).toList();
    add(table, shards);
    return shards;
  }

  private void add(Listing table, List<Integer> shards) {
    shards.forEach(shard -> shardWeights[shard] += weight(table) / shards.size());
  }
}

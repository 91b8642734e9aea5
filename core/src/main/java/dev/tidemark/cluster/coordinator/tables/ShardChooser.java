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

  /** Distinct shards that every node would choose. */
  static List<Integer> byName(String name, int lanes, int shards) {
    int first = Math.floorMod(name.hashCode(), shards);
    return IntStream.range(0, lanes).mapToObj(lane -> (first + lane) % shards).toList();
  }

  double weight(Listing table) {
    return table.bytes() / totalBytes + table.writes() / totalWrites + 1 / totalTables;
  }

  /** Distinct shards, one for each lane. */
  List<Integer> place(Listing table, int lanes) {
    List<Integer> shards =
        IntStream.range(0, shardWeights.length)
            .boxed()
            .sorted(Comparator.comparingDouble(shard -> shardWeights[shard]))
            .limit(lanes)
            .toList();
    add(table, shards);
    return shards;
  }

  private void add(Listing table, List<Integer> shards) {
    shards.forEach(shard -> shardWeights[shard] += weight(table) / shards.size());
  }
}

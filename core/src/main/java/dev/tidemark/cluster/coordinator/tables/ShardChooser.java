package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses shards for new tables. A table weighs its share of all bytes, of all writes and of all
 * tables, and goes to the lightest shards. Placing the heavy ones first leaves a huge or hot table
 * with few neighbours.
 *
 * <p>In a pipeline of many shards, a <em>giant</em> has its shards to itself. A commit waits for
 * every broker that it writes to, so beside hundreds of small tables it would wait for all of them,
 * and their changes would wait for the giant's rows.
 */
final class ShardChooser {
  /** So many keep a few nodes busy, whatever the other tables do. */
  private static final int LEAST_SPREAD = 8;

  /** With fewer, giants and the other tables would each get too few. */
  private static final int LEAST_SHARDS_TO_DIVIDE = 16;

  /** What the other tables keep, however small they are, as they may take most of the writes. */
  private static final int LEAST_COMMON_SHARDS = 4;

  private static final int SHARDS_PER_COMMON_SHARD = 8;

  /** A smaller table could not be given about its share in whole shards. */
  private static final int LEAST_SHARDS_OF_A_GIANT = 2;

  private final double[] shardWeights;
  private final int commonShards;
  private final Set<Integer> giantsShards = new HashSet<>();
  private final double totalBytes;
  private final double totalWrites;
  private final double totalTables;

  /** {@code forTopics} is as {@link Sizing#shardsForTopics}. Giants get at least half, or none. */
  ShardChooser(
      int shards, int forTopics, Collection<Listing> tables, Map<TableName, Placement> placed) {
    shardWeights = new double[shards];
    commonShards =
        shards < LEAST_SHARDS_TO_DIVIDE || forTopics > shards / 2
            ? shards
            : Math.max(forTopics, Math.max(LEAST_COMMON_SHARDS, shards / SHARDS_PER_COMMON_SHARD));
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
    int spare = shardWeights.length - giantsShards.size() - commonShards;
    List<Integer> lightest =
        IntStream.range(0, shardWeights.length)
            .boxed()
            // Giants may have grown, or been placed by an earlier release, and hold nearly all.
            .filter(shard -> spare < 0 || !giantsShards.contains(shard))
            .sorted(Comparator.comparingDouble(shard -> shardWeights[shard]))
            .limit(
                isGiant(table) && spare >= LEAST_SHARDS_OF_A_GIANT
                    ? Math.min(Math.round(ownShards(table)), spare)
                    : spread(table, lanes))
            .toList();
    List<Integer> shards =
        IntStream.range(0, lanes).mapToObj(lane -> lightest.get(lane % lightest.size())).toList();
    add(table, shards);
    return shards;
  }

  /** Over how many shards a table is spread that shares them with others. */
  private int spread(Listing table, int lanes) {
    int share =
        Math.max(LEAST_SPREAD, (int) Math.ceil(shardWeights.length * (table.bytes() / totalBytes)));
    return Math.ceilDiv(lanes, Math.max(1, lanes / share));
  }

  private boolean isGiant(Listing table) {
    return ownShards(table) >= LEAST_SHARDS_OF_A_GIANT;
  }

  private double ownShards(Listing table) {
    return (shardWeights.length - commonShards) * (table.bytes() / totalBytes);
  }

  private void add(Listing table, List<Integer> shards) {
    shards.forEach(shard -> shardWeights[shard] += weight(table) / shards.size());
    if (isGiant(table)) {
      giantsShards.addAll(shards);
    }
  }
}

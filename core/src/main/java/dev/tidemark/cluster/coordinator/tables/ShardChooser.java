package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
  static List<Integer> byName(TableName name, int lanes, int shards) {
    return byName(name.toString(), lanes, shards);
  }

  private static List<Integer> byName(String name, int lanes, int shards) {
    int first = Math.floorMod(name.hashCode(), shards);
    return IntStream.range(0, lanes).mapToObj(lane -> (first + lane) % shards).toList();
  }

  /**
   * Places a table on the {@code chosen} shards, unless it shares a debezium topic with the other
   * partitions of its table. A row can move between those, and a consumer that goes by key needs
   * its delete and its return in one Kafka partition, which in a shared topic is the shard. So it
   * joins a sibling among those {@code placed}. Where a section spells the topic out, any table
   * there may be attached later. In a schema's topic it may go to any root, so all those share
   * their shards. If no sibling has as many lanes as its config asks for, a {@code keyed} partition
   * still does, and is then refused until that config agrees.
   *
   * @param attached tables that have its root now, whatever that was called when they were placed
   */
  static Placement place(
      Config config,
      TableName table,
      List<TableName> parents,
      List<Integer> chosen,
      int shards,
      Supplier<Collection<Placement>> placed,
      Supplier<Set<TableName>> attached,
      BooleanSupplier keyed) {
    Placement placement = config.topics().place(table, parents, chosen);
    if (!placement.mayHaveSiblings() || config.table(table).format() != Format.DEBEZIUM) {
      return placement;
    }
    boolean pinned = config.topics().isPinned(placement);
    Set<TableName> beside = attached.get();
    Predicate<Placement> sameRoot =
        other -> placement.hasRootOf(other) || beside.contains(other.table());
    // The first partitions of two roots may be placed at once, each unaware of the other.
    String family = placement.isInTopicForAll() ? parents.getLast().toString() : placement.topic();
    List<Integer> lanes =
        placed.get().stream()
            .filter(other -> other.topic().equals(placement.topic()))
            .filter(
                other -> pinned || placement.mayShareASiblingWith(other) || sameRoot.test(other))
            .filter(other -> config.table(other.table()).format() == Format.DEBEZIUM)
            .min(
                Comparator.comparing((Placement sibling) -> !sameRoot.test(sibling))
                    .thenComparing(sibling -> sibling.lanes() != chosen.size())
                    .thenComparing(sibling -> sibling.parents().isEmpty()))
            .filter(sibling ->
                sibling.lanes() == chosen.size()
                    || (sameRoot.test(sibling) && keyed.getAsBoolean()))
            .map(Placement::shards)
            .orElse(parents.isEmpty() ? chosen : byName(family, chosen.size(), shards));
    return config.topics().place(table, parents, lanes);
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

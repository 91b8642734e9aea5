package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.Source;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Chooses from the data's size what the config leaves unset. So many partitions should be busy at
 * once during a copy, and a table gets its share of them, so that all tables can end together.
 * Nodes may see different sizes, as the catalog's first word on a table stands.
 */
public final class Sizing {
  private static final int LEAST_SHARDS = 8;
  public static final int MOST_SHARDS = 128;

  /** A shard copies so much in about two minutes. */
  private static final long BYTES_PER_SHARD = 2_000_000_000L;

  /** So much data gets a shard's partitions, even if the brokers allow no more shards. */
  private static final long BYTES_PER_PAIR_OF_PARTITIONS = 8_000_000_000L;

  private static final int SHARDS_OF_ANY_KAFKA = 16;
  private static final int SHARDS_PER_BROKER = 4;

  /**
   * A broker's work for one commit grows faster than that commit's partitions there, and delays all
   * its replication. See journal/commit-path.md.
   */
  private static final int TOPICS_PER_SHARD_AND_BROKER = 100;

  /**
   * However many brokers there are, one sender encodes a commit's batches and awaits its markers.
   */
  private static final int MOST_TOPICS_PER_SHARD = 512;

  /** So few fit the shards that any pipeline leaves to its small tables, on two brokers. */
  private static final int FEW_TOPICS = 800;

  private static final int BUSY_PARTITIONS_PER_SHARD = 2;
  private static final long LEAST_PARTITION_BYTES = 128_000_000;

  /** Each leaf of a family has a lane for each partition. */
  private static final int MOST_FAMILY_LANES = 4096;

  private final Config config;
  private final int shards;
  private final ToIntFunction<String> mostPartitions;
  private final long totalBytes;
  private final Map<String, LongSummaryStatistics> familyBytes;

  /**
   * For one look at the tables.
   *
   * @param mostPartitions how many a topic of this name may be given
   */
  public Sizing(
      Config config,
      int shards,
      Collection<Listing> included,
      ToIntFunction<String> mostPartitions) {
    this(config, shards, included, bytes(included), mostPartitions);
  }

  private Sizing(
      Config config,
      int shards,
      Collection<Listing> included,
      long totalBytes,
      ToIntFunction<String> mostPartitions) {
    this.config = config;
    this.shards = shards;
    this.mostPartitions = mostPartitions;
    this.totalBytes = totalBytes;
    familyBytes =
        included.stream()
            .filter(table -> Families.isLeaf(config, table.name(), table.parents()))
            .collect(
                Collectors.groupingBy(
                    table -> meant(table.name(), table.parents()).topic(),
                    Collectors.summarizingLong(Listing::bytes)));
  }

  static Sizing of(Config config, int shards, Collection<Listing> included, Catalog catalog) {
    return new Sizing(config, shards, included, mostPartitions(catalog));
  }

  /**
   * For the relay, which has no list of the database's tables. Shards beyond those that a small
   * database with as many tables would have tell roughly how much data there is.
   */
  static Sizing guessed(
      Config config, int shards, int tables, ToIntFunction<String> mostPartitions) {
    int ofSmallDatabase = tables > FEW_TOPICS ? SHARDS_OF_ANY_KAFKA : LEAST_SHARDS;
    long totalBytes = shards > ofSmallDatabase ? shards * BYTES_PER_PAIR_OF_PARTITIONS : 0;
    return new Sizing(config, shards, List.of(), totalBytes, mostPartitions);
  }

  /** A topic that exists may be all that its owner allows, or that its consumers read. */
  static ToIntFunction<String> mostPartitions(Catalog catalog) {
    return topic -> appliesTo(catalog) ? catalog.partitionsOf(topic).orElse(Integer.MAX_VALUE) : 1;
  }

  /** Whether the pipeline's shards are still to be chosen. */
  public static boolean isDue(Catalog catalog) {
    return appliesTo(catalog) && isNew(catalog.tables().values());
  }

  /** Whether the pipeline has had no table but those whose arrivals the relay has just placed. */
  static boolean isNew(Collection<TableRecord> tables) {
    return tables.stream()
        .noneMatch(one -> one.first() || one.admission() != null || one.tombstone() != null);
  }

  private static boolean appliesTo(Catalog catalog) {
    return catalog.binding().map(bound -> bound.history().sized()).orElse(true);
  }

  /**
   * Those of a new pipeline with these tables. Each costs commits for good, and speeds the copy up
   * only if there is a reader to feed it and a broker to take its records. Thousands of topics need
   * shards whatever the readers.
   *
   * @param connections the cluster's limit
   */
  public static int shards(
      Config config, Collection<Listing> included, int connections, IntSupplier brokers) {
    if (config.shardsAreSet()) {
      return config.shards();
    }
    long useful = Math.ceilDiv(bytes(included), BYTES_PER_SHARD);
    int fed = rounded(Math.min(useful, Source.readerConnections(connections)));
    int wanted = Math.max(fed, rounded(shardsForTopics(config, included, brokers)));
    return wanted <= SHARDS_OF_ANY_KAFKA
        ? wanted
        : Math.clamp(
            rounded((long) SHARDS_PER_BROKER * brokers.getAsInt()), SHARDS_OF_ANY_KAFKA, wanted);
  }

  /** How many keep commits quick if all these tables are busy. A lone broker replicates nothing. */
  static int shardsForTopics(Config config, Collection<Listing> included, IntSupplier brokers) {
    long topics =
        included.stream()
            .map(table -> config.topics().place(table.name(), table.parents(), List.of()).topic())
            .distinct()
            .count();
    int count = topics > FEW_TOPICS ? brokers.getAsInt() : 1;
    int each = Math.min(TOPICS_PER_SHARD_AND_BROKER * count, MOST_TOPICS_PER_SHARD);
    return count > 1 ? (int) Math.ceilDiv(topics, each) : 0;
  }

  private static int rounded(long shards) {
    return Integer.highestOneBit(2 * Math.clamp(shards, LEAST_SHARDS, MOST_SHARDS) - 1);
  }

  public int lanes(Listing table) {
    return lanes(table.name(), table.parents(), table.bytes());
  }

  int lanes(TableName table, List<TableName> parents, long bytes) {
    int asked = config.table(table).partitions();
    Placement meant = meant(table, parents);
    int wanted = asked > 0 ? asked : bySize(meant, bytes);
    // The config may be ahead of the pipeline's shards. The table then gets the rest later.
    return meant.shared() ? Math.min(shards, wanted) : wanted;
  }

  private int bySize(Placement table, long bytes) {
    int wanted = isTied(table) ? ofFamily(table.topic()) : share(bytes);
    return wanted == 1 || needsTruncate(table)
        ? 1
        : Math.min(wanted, mostPartitions.applyAsInt(table.topic()));
  }

  /** Whether it shares its topic with tables between which a key may pass. */
  private boolean isTied(Placement table) {
    return table.shared()
        && config.table(table.table()).format().hasKeyedSinks()
        && config.topics().hasTemplate(table);
  }

  /** A power of two, so that two nodes which place its first leaves at once seldom differ. */
  private int ofFamily(String topic) {
    LongSummaryStatistics leaves = familyBytes.get(topic);
    return leaves == null
        ? 1
        : Integer.highestOneBit(
            Math.clamp(MOST_FAMILY_LANES / leaves.getCount(), 1, share(leaves.getSum())));
  }

  /** Once its records have expired, only a debezium topic of one partition can be emptied. */
  private boolean needsTruncate(Placement table) {
    Settings settings = config.settings(table.table());
    return config.kafka().expires()
        && !settings.format().hasTruncate()
        && !settings.compact()
        && !table.shared();
  }

  private int share(long bytes) {
    long total = Math.max(1, Math.max(totalBytes, bytes));
    int pairs = rounded(Math.ceilDiv(total, BYTES_PER_PAIR_OF_PARTITIONS));
    int busy = BUSY_PARTITIONS_PER_SHARD * Math.clamp(shards, pairs, MOST_SHARDS);
    long due = (long) Math.ceil((double) busy * bytes / total);
    int lanes = Math.clamp(Math.min(due, bytes / LEAST_PARTITION_BYTES), 1, busy);
    // The shard with the most lanes sets the pace, so all get as many.
    return lanes > shards ? lanes - lanes % shards : lanes;
  }

  private Placement meant(TableName table, List<TableName> parents) {
    return config.topics().place(table, parents, List.of());
  }

  private static long bytes(Collection<Listing> tables) {
    return tables.stream().mapToLong(Listing::bytes).sum();
  }
}

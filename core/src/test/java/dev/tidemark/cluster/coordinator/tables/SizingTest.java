package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.ConnectionLimit;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SizingTest {
  private static final long MB = 1_000_000;
  private static final long GB = 1000 * MB;
  private static final int AMPLE = 1000;
  private static final String WIDE = "source.max_connections = 200";
  private static final TableName ROOT = new TableName("public", "root");

  @ParameterizedTest
  @CsvSource({"0, 8", "16, 8", "25, 16", "49, 32", "100, 64", "400, 128", "30000, 128"})
  void shardsFollowTheDatabaseUnlessTheyAreSet(long gigabytes, int shards) {
    List<Listing> tables = List.of(table("t", gigabytes * GB));

    assertThat(shards(config(""), tables, AMPLE, AMPLE)).isEqualTo(shards);
    assertThat(shards(config("shards = 3"), tables, AMPLE, AMPLE)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"22, 1000, 16", "46, 1000, 64", "1000, 1, 16", "1000, 6, 32", "1000, 12, 64"})
  void thereAreNoMoreShardsThanTheSourceCanFeedAndTheBrokersCanTake(
      int spareConnections, int brokers, int shards) {
    List<Listing> tables = List.of(table("t", 30_000 * GB));

    assertThat(shards(config(""), tables, spareConnections, brokers)).isEqualTo(shards);
    assertThat(shards(config("source.max_connections = 16"), tables, AMPLE, brokers)).isEqualTo(16);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1000, 16",
    "16, 1000, 16",
    "17, 1000, 26",
    "100, 1000, 86",
    "30000, 1000, 166",
    "400, 40, 40",
    "400, 3, 16"
  })
  void connectionsFollowTheDataAsFarAsTheServerHasRoom(long gigabytes, int spare, int limit) {
    List<Listing> tables = List.of(table("t", gigabytes * GB));

    assertThat(connections(config(""), tables, spare)).isEqualTo(limit);
    assertThat(connections(config(WIDE), tables, spare)).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "2000, 3, per-table, 8",
    "4000, 3, per-table, 16",
    "4000, 3, shared, 8",
    "4000, 1, per-table, 8",
    "4000, 12, per-table, 8",
    "8000, 12, per-table, 16",
    "20000, 3, per-table, 16",
    "20000, 8, per-table, 32"
  })
  void manyTopicsOnFewBrokersGetMoreShards(int count, int brokers, String topics, int shards) {
    List<Listing> tables = IntStream.range(0, count).mapToObj(n -> table("t" + n, MB)).toList();

    assertThat(shards(config("output.topics = '" + topics + "'"), tables, AMPLE, brokers))
        .isEqualTo(shards);
  }

  @Test
  void aGiantGetsItsShareAndThousandsOfOthersKeepOne() {
    List<Listing> tables = new ArrayList<>(List.of(table("giant", 6000 * GB)));
    IntStream.range(0, 4000).forEach(index -> tables.add(table("t" + index, 6 * GB)));

    assertThat(lanes(WIDE, tables).stream().distinct()).containsExactly(52, 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          250 | 1 | output.format = "json"
          700 | 5 | output.format = "debezium"
          700 | 5 | output.topics = "shared"
          700 | 1 | tables."public.t".partitions = 1
            0 | 3 | tables."public.t".partitions = 3
          700 | 5 | kafka.properties."topic.retention.ms" = "9"
          700 | 1 | kafka.properties."topic.retention.ms" = "9";output.format = "debezium"
          700 | 1 | tables."public.t*" = { topic = "all", format = "debezium" }
          """)
  void oneTable(long megabytes, int lanes, String settings) {
    assertThat(lanes(settings, List.of(table("t", megabytes * MB)))).containsExactly(lanes);
  }

  @Test
  void theLeavesOfAFamilyAreSizedByTheirRoot() {
    List<Listing> leaves =
        IntStream.range(0, 9)
            .mapToObj(index -> table("t" + index, index * 20L * MB, ROOT))
            .toList();

    assertThat(lanes("output = { topic = \"{root}\", format = \"debezium\" }", leaves))
        .containsOnly(4);
  }

  @Test
  void aTopicThatExistsGetsNoMorePartitions() {
    Listing table = table("t", 4 * GB);

    assertThat(new Sizing(config(""), 8, List.of(table), _ -> 2).lanes(table)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"8, 3, 7", "16, 3, 1", "16, 4000, 7", "128, 4000, 1"})
  void aTableThatArrivesAloneIsWeighedAgainstWhatTheShardsStandFor(
      int shards, int knownTables, int lanes) {
    Sizing sizing = Sizing.guessed(config(""), shards, knownTables, _ -> 1000);

    assertThat(sizing.lanes(table("t", GB))).isEqualTo(lanes);
  }

  @Test
  void theRelayAndTheCoordinatorGiveALateTableTheSamePartitions() {
    Listing late = table("late", 4_500_000_000L);
    List<Listing> all = List.of(table("giant", 54 * GB), table("large", 16 * GB), late);

    assertThat(Sizing.guessed(config(""), 16, 3, _ -> 1000).lanes(late))
        .isEqualTo(new Sizing(config(""), 16, all, _ -> 1000).lanes(late))
        .isEqualTo(2);
  }

  private static List<Integer> lanes(String settings, List<Listing> tables) {
    Config config = config(settings);
    Sizing sizing = new Sizing(config, shards(config, tables, AMPLE, AMPLE), tables, _ -> 1000);
    return tables.stream().map(sizing::lanes).toList();
  }

  private static int shards(Config config, List<Listing> tables, int spare, int brokers) {
    return Sizing.shards(config, tables, connections(config, tables, spare), () -> brokers);
  }

  private static int connections(Config config, List<Listing> tables, int spare) {
    return ConnectionLimit.of(config.source().maxConnections(), () -> tables).within(() -> spare);
  }

  private static Listing table(String name, long bytes, TableName... parents) {
    return new Listing(
        new TableName("public", name), 1, bytes, 0, 0, false, List.of(parents), Attachment.NONE);
  }

  private static Config config(String settings) {
    return Config.parse(
        ("name = 'p';source.url = 'store://h:1';kafka.bootstrap = 'h:2';" + settings)
            .replace(';', '\n'));
  }
}

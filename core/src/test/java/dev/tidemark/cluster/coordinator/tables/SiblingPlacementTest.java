package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A row can move between the partitions of a table, and keep its key. */
class SiblingPlacementTest {
  private static final TableName ROOT = new TableName("public", "events");
  private static final String TOPIC = "n.public.events";
  private static final String PINNED = "n.pinned";

  @Test
  void debeziumPartitionsInOneTopicGiveAKeyTheSameKafkaPartition() {
    assertThat(place("debezium", "n.{root}").stream().map(Placement::shards).distinct()).hasSize(1);
  }

  @Test
  void otherPartitionsAreSpreadOverTheShards() {
    assertThat(place("json", "n.{root}")).map(Placement::shards).doesNotHaveDuplicates();
    assertThat(place("debezium", "n.{table}")).map(Placement::shards).doesNotHaveDuplicates();
  }

  @Test
  void aNewPartitionJoinsOneThatAnEarlierReleasePlaced() {
    for (int shard = 0; shard < 4; shard++) {
      assertThat(place("debezium", "n.{root}", List.of(ROOT), earlier("old", shard)))
          .map(Placement::shards)
          .containsOnly(List.of(shard));
    }
  }

  @Test
  void soDoesATableThatIsYetToBeAttached() {
    assertThat(place("debezium", TOPIC, List.of(), earlier("old", 2)))
        .map(Placement::shards)
        .containsOnly(List.of(2));
  }

  @Test
  void aPartitionGetsNoOtherNumberOfLanesThanItsSiblings() {
    assertThat(place("debezium", "n.{root}", List.of(ROOT), earlier("old", 3, 1)))
        .map(Placement::shards)
        .containsOnly(List.of(3, 1));
  }

  @Test
  @KnownIssue("partitions that 0.4.0 placed on different shards stay apart")
  void partitionsThatAnEarlierReleasePlacedApartAreBroughtTogether() {
    List<Placement> all =
        place("debezium", "n.{root}", List.of(ROOT), earlier("one", 0), earlier("other", 1));

    assertThat(all.stream().map(Placement::shards).distinct()).hasSize(1);
  }

  @Test
  void aNewPartitionJoinsItsSiblingsThoughTheirRootWasRenamed() {
    List<TableName> renamed = List.of(new TableName("public", "renamed"));
    for (int shard = 0; shard < 4; shard++) {
      assertThat(place("debezium", TOPIC, renamed, earlier("day1", shard)))
          .map(Placement::shards)
          .containsOnly(List.of(shard));
    }
  }

  @Test
  void tablesThatAreAllYetToBeAttachedShareTheirShards() {
    assertThat(place("debezium", PINNED, List.of()).stream().map(Placement::shards).distinct())
        .hasSize(1);
  }

  @Test
  void theTablesOfASchemasTopicAreSpread() {
    assertThat(place("debezium", "n.{schema}", List.of()))
        .map(Placement::shards)
        .doesNotHaveDuplicates();
  }

  @Test
  void aTableInASchemasTopicCanBeAttachedToAnyRootThere() {
    for (int shard = 0; shard < 4; shard++) {
      Placement other = inSchemasTopic("other_1", shard, new TableName("public", "other"));

      assertThat(place("debezium", "n.{schema}", List.of(ROOT), other))
          .map(Placement::shards)
          .containsOnly(other.shards());
      assertThat(place("debezium", "n.{schema}", List.of(), other))
          .map(Placement::shards)
          .containsOnly(other.shards());
    }
  }

  @Test
  @KnownIssue("tables that precede a topic's first partition are spread, and stay so once attached")
  void soCanTablesThatCameBeforeItsFirstPartition() {
    List<Placement> all =
        place(
            "debezium",
            "n.{schema}",
            List.of(ROOT),
            place("debezium", "n.{schema}", List.of()).toArray(Placement[]::new));

    assertThat(all.stream().map(Placement::shards).distinct()).hasSize(1);
  }

  @Test
  void aPartitionInAnotherFormatIsNotJoined() {
    Placement json = inSchemasTopic("audit_1", 0, new TableName("public", "audit"));
    Placement debezium = inSchemasTopic("events_1", 1, ROOT);

    assertThat(place("debezium", "n.{schema}", List.of(), json, debezium))
        .filteredOn(table -> !table.equals(json))
        .map(Placement::shards)
        .containsOnly(debezium.shards());
  }

  @Test
  @KnownIssue("a new partition can join a dropped sibling that another format had placed apart")
  void aNewPartitionJoinsTheSiblingThatIsLeft() {
    Placement dropped = earlier("day0", 0);
    Placement left = earlier("day1", 1);

    assertThat(place("debezium", "n.{root}", List.of(ROOT), dropped, left))
        .filteredOn(table -> !table.equals(dropped))
        .map(Placement::shards)
        .containsOnly(left.shards());
  }

  @Test
  @KnownIssue("partitions stay spread after a switch to debezium that was not refused")
  void partitionsThatWereSwitchedToDebeziumShareTheirShards() {
    Placement[] spread = place("json", "n.{root}").toArray(Placement[]::new);
    List<Placement> all = place("debezium", "n.{root}", List.of(ROOT), spread);

    assertThat(all.stream().map(Placement::shards).distinct()).hasSize(1);
  }

  private static Placement inSchemasTopic(String table, int shard, TableName... parents) {
    return new Placement(
        new TableName("public", table), "n.public", true, List.of(shard), List.of(parents));
  }

  private static Placement earlier(String table, Integer... shards) {
    return new Placement(
        new TableName("public", table), TOPIC, true, List.of(shards), List.of(ROOT));
  }

  private static List<Placement> place(String format, String topic) {
    return place(format, topic, List.of(ROOT));
  }

  private static List<Placement> place(
      String format, String topic, List<TableName> parents, Placement... earlier) {
    Config config =
        Config.parse(
            """
            name = 'n'
            kafka.bootstrap = 'k:1'
            source.url = 'store://s:1'
            output.format = '%s'
            tables.'public.audit_*'.format = 'json'
            %s.topic = '%s'
            """
                .formatted(format, topic.equals(PINNED) ? "tables.'public.*'" : "output", topic));
    Placements placements = new Placements(new FakeWorld(), 4);
    placements.route(Stream.of(earlier).map(placed -> new Route(0, placed)).toList());
    placements.place(
        IntStream.range(1, 5)
            .mapToObj(day ->
                new Listing(new TableName("public", "day" + day), day, 1, 1, 0, false, parents))
            .toList(),
        config,
        _ -> true,
        _ -> true);
    return List.copyOf(placements.all());
  }
}

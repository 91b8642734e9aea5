package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A row can move between the partitions of a table, and keep its key. */
class SiblingPlacementTest {
  private static final TableName ROOT = new TableName("public", "events");

  @Test
  void debeziumPartitionsInOneTopicGiveAKeyTheSameKafkaPartition() {
    assertThat(place("debezium", "n.{root}").stream().map(Placement::shards).distinct()).hasSize(1);
  }

  @Test
  void otherPartitionsAreSpreadOverTheShards() {
    assertThat(place("json", "n.{root}")).map(Placement::shards).doesNotHaveDuplicates();
    assertThat(place("debezium", "n.{table}")).map(Placement::shards).doesNotHaveDuplicates();
  }

  private static List<Placement> place(String format, String topic) {
    Config config =
        Config.parse(
            """
            name = 'n'
            kafka.bootstrap = 'k:1'
            source.url = 'store://s:1'
            output = { format = '%s', topic = '%s' }
            """
                .formatted(format, topic));
    Placements placements = new Placements(new FakeWorld(), 4);
    placements.place(
        IntStream.range(1, 5)
            .mapToObj(day ->
                new Listing(
                    new TableName("public", "day" + day), day, 1, 1, 0, false, List.of(ROOT)))
            .toList(),
        config,
        true);
    return List.copyOf(placements.all());
  }
}

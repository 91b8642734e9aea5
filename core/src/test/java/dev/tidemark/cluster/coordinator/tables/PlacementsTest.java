package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementsTest {
  @ParameterizedTest
  @CsvSource({"per-table, 8", "shared, 16"})
  void aTableGetsThePartitionsThatItsConfigAsksFor(String topics, int shards) {
    Config config =
        Config.parse(
            """
            name = "p"
            source.url = "store://h:1"
            kafka.bootstrap = "h:2"
            output = { format = "debezium", topics = "%s" }
            tables."public.hot".partitions = 16
            """
                .formatted(topics));
    Listing hot = table("hot", 1, 1000);
    Placements placements = new Placements(new FakeWorld(), 16);

    placements.place(
        List.of(hot, table("large", 2, 1_000_000)), _ -> true, config, true, _ -> true);

    Placement placed = placements.of(hot.name());
    assertThat(placed.lanes()).isEqualTo(16);
    assertThat(placed.shards().stream().distinct()).hasSize(shards);
  }

  private static Listing table(String name, long relation, long bytes) {
    return new Listing(
        new TableName("public", name), relation, bytes, 0, 0, false, List.of(), Attachment.NONE);
  }
}

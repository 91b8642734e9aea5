package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.local.Broker;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogGoesBackIT {
  @Test
  void aCatalogThatHasLostItsEndPlacesNoTableUntilItIsRebuilt(@TempDir Path directory) {
    Path partition = directory.resolve("broker/data/p._catalog-0");
    Path copy = directory.resolve("copy");
    try (Broker broker = Broker.start(directory.resolve("broker"));
        Pipeline running = Observe.create(broker.bootstrap(), "p", Map.of())) {
      running.catalog().bind(new Catalog.Binding("a", "x", 1));
      broker.close();
      Programs.copy(partition, copy);
      broker.restart();
      running.catalog().add(route(0));
      running.catalog().bind(new Catalog.Binding("a", "x", 2));
      assertThat(running.isCatalogLost()).isFalse();
      broker.close();
      Programs.delete(partition);
      Programs.copy(copy, partition);
      broker.restart();

      try (Pipeline fresh = Observe.create(broker.bootstrap(), "p", Map.of())) {
        for (Pipeline one : List.of(running, fresh)) {
          assertThat(one.catalogLoss()).isPresent();
          assertThatThrownBy(() -> one.catalog().add(route(1))).hasMessageContaining("p._catalog");
        }
        fresh.restoreCatalog();
      }

      assertThat(running.catalogLoss()).isEmpty();
      assertThat(running.catalog().binding().orElseThrow().epoch()).isGreaterThan(2);
    }
  }

  private static List<Catalog.Route> route(int shard) {
    Placement table = Samples.placement("p", "t", shard);
    return List.of(new Catalog.Route(7, table));
  }
}

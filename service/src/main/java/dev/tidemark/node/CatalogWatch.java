package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;

/** Runs beside the relay. It restores a lost catalog, and has the relay bind the source anew. */
final class CatalogWatch {
  private static final long INTERVAL_MILLIS = 2000;

  private final Config config;
  private final Pipeline pipeline;
  private final Runnable restartRelay;
  private int restartedEpoch;

  CatalogWatch(Config config, Pipeline pipeline, Runnable restartRelay) {
    this.config = config;
    this.pipeline = pipeline;
    this.restartRelay = restartRelay;
  }

  Role role() {
    return new Role(
        "catalog", INTERVAL_MILLIS, () -> true, () -> new Run(_ -> look(), () -> {}), () -> {});
  }

  private void look() {
    if (!config.excludesColumns()) {
      pipeline.restoreCatalog();
    } else if (pipeline.isCatalogLost()) {
      throw new PipelineException(
          "Kafka has lost the tables' former names, by which a renamed table keeps its exclude_columns;"
              + " list those under each table's present name, then run tidemark resnapshot --restore-catalog");
    }
    Catalog.Binding binding = pipeline.catalog().binding().orElse(null);
    // Once is enough, and a relay may need longer to start than this takes to look again.
    if (binding != null && binding.isUnknown() && binding.epoch() != restartedEpoch) {
      restartedEpoch = binding.epoch();
      restartRelay.run();
    }
  }
}

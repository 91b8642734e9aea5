package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;

/** Runs beside the relay. It restores a lost catalog, and has the relay bind the source anew. */
record CatalogWatch(Config config, Pipeline pipeline, Runnable restartRelay) {
  private static final long INTERVAL_MILLIS = 2000;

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
    if (pipeline.catalog().binding().filter(Catalog.Binding::isUnknown).isPresent()) {
      restartRelay.run();
    }
  }
}

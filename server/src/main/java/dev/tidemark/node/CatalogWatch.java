package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;

/** Runs beside the relay. It restores a lost catalog, and has the relay bind the source anew. */
final class CatalogWatch {
  private static final long INTERVAL_MILLIS = 2000;

  /** A relay that is just connecting misses a restart, and one that follows needs time to bind. */
  private static final long RESTART_MILLIS = 20_000;

  private final Config config;
  private final Pipeline pipeline;
  private final Runnable restartRelay;
  private long nextRestartMillis = Long.MIN_VALUE;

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
    if (binding != null && binding.isUnknown() && Clock.nowMillis() >= nextRestartMillis) {
      nextRestartMillis = Clock.nowMillis() + RESTART_MILLIS;
      restartRelay.run();
    }
  }
}

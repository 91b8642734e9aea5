package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import java.util.function.IntSupplier;

/** Runs beside the relay. It restores a lost catalog, and has the relay bind the source anew. */
final class CatalogWatch {
  private static final long INTERVAL_MILLIS = 2000;

  private final Config config;
  private final Pipeline pipeline;
  private final Runnable restartRelay;
  private final IntSupplier relayEpoch;

  /** {@code relayEpoch} is zero while no relay writes, as one that starts reads the catalog. */
  CatalogWatch(Config config, Pipeline pipeline, IntSupplier relayEpoch, Runnable restartRelay) {
    this.relayEpoch = relayEpoch;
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
    int relayed = relayEpoch.getAsInt();
    int bound = pipeline.catalog().binding().map(Catalog.Binding::epoch).orElse(0);
    if (relayed != 0 && relayed != bound && relayed == relayEpoch.getAsInt()) {
      restartRelay.run();
    }
  }
}

package dev.tidemark.node;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import dev.tidemark.source.Source;

/**
 * Runs on every node, so that a failover which one has met moves them all. A connection to a former
 * primary that still answers would otherwise last for ever.
 */
record PrimaryWatch(Pipeline pipeline, Source source) {
  private static final long INTERVAL_MILLIS = 1000;

  Role role() {
    return new Role(
        "primary", INTERVAL_MILLIS, () -> true, () -> new Run(_ -> look(), () -> {}), () -> {});
  }

  private void look() {
    if (pipeline.isCatalogLost()) {
      return;
    }
    Catalog catalog = pipeline.catalog();
    Catalog.Binding binding = catalog.binding().orElse(null);
    // Until a relay has recorded a timeline, this process's may be that of a former primary.
    if (binding != null && binding.timeline() != 0) {
      source.expect(binding.primary());
      source
          .latestPrimary()
          .filter(latest -> latest.replaces(binding.primary()))
          .ifPresent(latest -> catalog.bind(binding.failedOverTo(latest)));
    }
  }
}

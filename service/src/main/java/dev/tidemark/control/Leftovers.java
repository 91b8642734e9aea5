package dev.tidemark.control;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.Purge;
import dev.tidemark.progress.LaneProgress;
import dev.tidemark.table.Placement;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What Kafka holds of columns that were excluded only after their table had been captured. */
public record Leftovers(Config config, Pipeline pipeline, Map<String, Placement> tables) {
  /** A line for each table whose topic has some. */
  public List<String> notes() {
    Purge purge = pipeline.purge();
    return exposures(purge).stream()
        .filter(exposure -> purge.remains(table(exposure), exposure))
        .map(exposure ->
            "earlier records of %s hold what is now excluded (%s); see tidemark purge"
                .formatted(exposure.table(), String.join(", ", exposure.columns())))
        .distinct()
        .toList();
  }

  /** Throws if one table's records cannot go without rows that consumers still need. */
  public Purge purge() {
    Purge purge = pipeline.purge();
    for (Purge.Exposure exposure : exposures(purge)) {
      Placement table = table(exposure);
      if (table.shared()) {
        throw new IllegalStateException(
            "%s shares its partition of %s with other tables' rows; start a pipeline with a new name, and destroy this one"
                .formatted(exposure.table(), table.topic()));
      }
      if (exposure.cleanSeq() == 0 || firstSeq(table, exposure.lane()) < exposure.cleanSeq()) {
        throw new IllegalStateException(
            "%s is not being copied without %s yet; restart the nodes with this config, or delete the topic %s if the table is gone"
                .formatted(exposure.table(), String.join(", ", exposure.columns()), table.topic()));
      }
      purge.include(table, exposure);
    }
    return purge;
  }

  private List<Purge.Exposure> exposures(Purge purge) {
    return purge.exposures(this::excluded).stream()
        .filter(exposure -> purge.hasTopic(table(exposure)))
        .toList();
  }

  private long firstSeq(Placement table, int lane) {
    return pipeline.progress().lanes(table).stream()
        .filter(progress -> progress.lane() == lane)
        .mapToLong(LaneProgress::firstSeq)
        .findFirst()
        .orElse(0);
  }

  private Set<String> excluded(String name) {
    Placement table = tables.get(name);
    return table == null ? Set.of() : config.table(table.table()).excludeColumns();
  }

  private Placement table(Purge.Exposure exposure) {
    return requireNonNull(tables.get(exposure.table()));
  }
}

package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * After Kafka has gone back, a move that is due may have been made once already, and a sink may
 * hold the keys of that time. So it goes on record before the lanes get their debts.
 */
public record ForgottenMoves(Config config, Catalog catalog, ProgressView progress, int shards) {
  /** {@code leastSeq} is what lanes counted from before the loss. */
  public void record(List<Listing> listed, long leastSeq) {
    Map<Long, Listing> existing = new HashMap<>();
    Map<TableName, Listing> keyed = new TreeMap<>();
    for (Listing table : listed) {
      existing.put(table.relation(), table);
      if (config.includes(table.name()) && !config.table(table.name()).format().hasTruncate()) {
        keyed.put(table.name(), table);
      }
    }
    Families families = new Families(config, shards, catalog.tables().values());
    MovePlanner planner = new MovePlanner(config, shards, families, progress, existing);
    catalog.update(
        keyed.keySet(),
        (name, record) -> {
          Listing table = requireNonNull(keyed.get(name));
          return record == null || record.isBuried() || record.leaving() != null
              ? record
              : planner
                  .destination(record, table, false)
                  .filter(next -> !next.topic().equals(record.placement().topic()))
                  .map(next -> planner.moved(record, table, next, leastSeq))
                  .orElse(record);
        });
  }
}

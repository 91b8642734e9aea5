package dev.tidemark.verify;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.status.Units;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which tables have rows to compare. The lanes decide that, as the nodes may run with another
 * config than the command, and a table that has been copied stays in its topic under any config.
 */
public final class VerifiedTables {
  private final Config config;
  private final Map<TableName, TableRecord> records;
  private final ProgressView progress;
  private final Set<TableName> leftOut = new HashSet<>();

  public VerifiedTables(Config config, Catalog catalog, ProgressView progress) {
    this.config = config;
    this.progress = progress;
    records = catalog.tables();
  }

  /** Whether a mirror should have the table. */
  public boolean hasRows(TableName table) {
    return anyLane(table, LaneProgress::isCaptured)
        || (config.includes(table) && !leavesOut(table));
  }

  /** Whether the table has only events. The {@link #note} counts those that were asked about. */
  public boolean leavesOut(TableName table) {
    TableRecord record = records.get(table);
    if (record != null
        && config.asksOnlyForEvents(record.placement(), record.parents())
        && !anyLane(table, LaneProgress::usesItsTopic)) {
      leftOut.add(table);
    }
    return leftOut.contains(table);
  }

  /** Empty if no table was left out. */
  public Optional<String> note() {
    return leftOut.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Not compared: %s with copy = false.".formatted(Units.count(leftOut.size(), "table")));
  }

  private boolean anyLane(TableName table, Predicate<LaneProgress> test) {
    TableRecord record = records.get(table);
    return record != null && progress.lanes(record.placement()).stream().anyMatch(test);
  }
}

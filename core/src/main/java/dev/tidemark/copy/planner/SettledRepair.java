package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds a repair back until the records that it subtracts can be read. Kafka can commit a report
 * before its records, and a reader would take those for lost. Only the shard's next report shows
 * that the commit is whole.
 */
final class SettledRepair {
  private final Map<Integer, Long> reportedPos = new HashMap<>();
  private @Nullable Repair seen;

  /** {@code repair} has just been read from that progress. */
  boolean allows(Repair repair, Placement placement, ProgressView progress) {
    if (!repair.equals(seen)) {
      seen = repair;
      placement.shards().forEach(shard -> reportedPos.put(shard, progress.pos(shard)));
    }
    reportedPos.entrySet().removeIf(one -> progress.pos(one.getKey()) > one.getValue());
    return reportedPos.isEmpty();
  }
}

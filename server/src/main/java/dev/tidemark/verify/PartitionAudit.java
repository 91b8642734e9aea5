package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.TopicReader;
import java.util.HashMap;
import java.util.Map;

/** Reads one partition once, however many of its tables are being verified. */
final class PartitionAudit {
  private static final int MAX_PASSES = 10;

  private final TopicReader reader;
  private final Placement placement;
  private final int lane;
  private final long settledPos;
  private final Map<Slice, LaneAudit> lanes = new HashMap<>();
  private long nextOffset;

  /** Every commit up to {@code settledPos} had been logged before the first snapshot was taken. */
  PartitionAudit(TopicReader reader, Placement placement, int lane, long settledPos) {
    this.reader = reader;
    this.placement = placement;
    this.settledPos = settledPos;
    this.lane = lane;
  }

  void add(LaneAudit audit) {
    lanes.put(audit.replay().table(), audit);
  }

  /** These records need no token, so they can be read while the source is. */
  void readSettled() {
    read(settledPos);
  }

  /** A record that compaction has just removed may have been replaced by one beyond the end. */
  void readRest() {
    int passes = 0;
    int holes;
    do {
      holes = compactedHoles();
      read(Long.MAX_VALUE);
    } while (compactedHoles() > holes && ++passes < MAX_PASSES);
  }

  private int compactedHoles() {
    return lanes.values().stream().mapToInt(LaneAudit::compactedHoles).sum();
  }

  private void read(long lastPos) {
    reader.read(
        placement,
        lane,
        nextOffset,
        record -> {
          if (record.pos() > lastPos) {
            return false;
          }
          nextOffset = record.offset() + 1;
          if (!placement.shared() || record.table() == null) {
            // A record that names no table is a flaw of all that share its partition.
            lanes.values().forEach(audit -> audit.accept(record));
          } else if (lanes.containsKey(record.table())) {
            lanes.get(record.table()).accept(record);
          }
          return true;
        });
  }
}

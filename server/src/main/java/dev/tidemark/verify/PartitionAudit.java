package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.LaneReplay;
import java.util.HashMap;
import java.util.Map;

/** Reads one partition once, however many of its tables are being verified. */
final class PartitionAudit {
  private final TopicReader reader;
  private final Placement placement;
  private final int lane;
  private final long settledPos;
  private final Map<Slice, LaneReplay> lanes = new HashMap<>();
  private long nextOffset;

  /** Every commit up to {@code settledPos} had been logged before the first snapshot was taken. */
  PartitionAudit(TopicReader reader, Placement placement, int lane, long settledPos) {
    this.reader = reader;
    this.placement = placement;
    this.settledPos = settledPos;
    this.lane = lane;
  }

  void add(LaneReplay replay) {
    lanes.put(replay.table(), replay);
  }

  /** These records need no token, so they can be read while the source is. */
  void readSettled() {
    read(settledPos);
  }

  void readRest() {
    read(Long.MAX_VALUE);
  }

  private void read(long lastPos) {
    LaneReplay owner = placement.shared() ? null : lanes.values().iterator().next();
    reader.read(
        placement,
        lane,
        nextOffset,
        record -> {
          if (record.pos() > lastPos) {
            return false;
          }
          nextOffset = record.offset() + 1;
          LaneReplay replay =
              owner != null || record.table() == null ? owner : lanes.get(record.table());
          if (replay != null) {
            replay.accept(record);
          }
          return true;
        });
  }
}

package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.merge.window.Windows;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One shard's lanes, by their placement and by their relations. */
final class Lanes {
  private final ShardContext shard;
  private final NavigableMap<Placement.Slot, LaneState> bySlot = new TreeMap<>();
  private final Map<Long, List<LaneState>> byRelation = new HashMap<>();
  private boolean indexed;

  Lanes(ShardContext shard, List<SavedLane> saved) {
    this.shard = shard;
    saved.stream()
        .map(lane -> new LaneState(shard, lane))
        .forEach(lane -> bySlot.put(lane.slot, lane));
  }

  /** In name order. */
  Collection<LaneState> all() {
    sweep();
    return bySlot.values();
  }

  /** Whether it has the lane that {@link #of(Placement, int)} gives. */
  boolean has(Placement placement, int index) {
    sweep();
    LaneState lane = bySlot.get(placement.slot(index));
    // Until a table is started, its lane may have been made from a mark of a lost catalog, or from
    // one that names a single lane.
    return lane != null
        && (lane.hasTable() || lane.output.isInherited() || lane.placement.equals(placement));
  }

  boolean hasAnyOf(TableName name) {
    sweep();
    Placement.Slot first = bySlot.ceilingKey(new Placement.Slot(new Placement.Id(name, 0), 0));
    return first != null && first.id().table().equals(name);
  }

  LaneState of(Placement placement, int index) {
    if (!has(placement, index)) {
      bySlot.put(placement.slot(index), new LaneState(shard, SavedLane.blank(placement, index)));
    }
    return requireNonNull(bySlot.get(placement.slot(index)));
  }

  /** A table's first lane plans its copy, and each lane plans its own deletes. */
  List<CopyView> planned() {
    List<CopyView> copies = new ArrayList<>();
    for (LaneState lane : all()) {
      LaneCopy copy =
          lane.retraction() != null || lane.index != 0 ? lane.retraction() : lane.copy();
      if (copy != null) {
        copies.add(copy);
      }
    }
    return copies;
  }

  /** The lowest position that a window needs from the journal; the maximum if none does. */
  long neededPos() {
    return copies().mapToLong(copy -> copy.windows.journalPos()).min().orElse(Long.MAX_VALUE);
  }

  /** A small table is read in a moment, and there may be thousands. */
  void archiveWindows(long olderThanPos) {
    copies()
        .filter(copy -> copy.estimatedBytes() >= shard.windowStore.stepBytes())
        .forEach(copy -> copy.windows.archiveIfOlderThan(olderThanPos));
  }

  /** The offsets in the {@link WindowStore} that are needed, from the first to the last. */
  LongSummaryStatistics archivedOffsets() {
    return copies().flatMapToLong(copy -> copy.windows.storeOffsets()).summaryStatistics();
  }

  /** The position of the oldest open window's low mark; the maximum if none is open. */
  long oldestLowPos() {
    return copies()
        .flatMap(copy -> copy.windows.all().stream())
        .mapToLong(Windows.Window::lowPos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The open reads that may be scans whose runs are in this shard's room, planned now or not. */
  Set<Long> scanReads() {
    Set<Long> reads = new HashSet<>();
    for (LaneState lane : all()) {
      LaneCopy copy = lane.copy();
      if (copy != null && lane.placement.shards().getFirst() == shard.index) {
        copy.windows()
            .forEach((read, range) -> {
              if (range.equals(Range.ALL)) {
                reads.add(read);
              }
            });
      }
    }
    return reads;
  }

  private void sweep() {
    if (!shard.forgotten.isEmpty()) {
      shard.forgotten.forEach(bySlot::remove);
      shard.forgotten.clear();
      reindex();
    }
  }

  private Stream<LaneCopy> copies() {
    return all().stream().flatMap(LaneState::copies);
  }

  /** To be called when a lane may have taken on another relation. */
  void reindex() {
    indexed = false;
  }

  /** The lanes of the other leaves of its family that have the same partition. */
  Stream<LaneState> siblingsOf(LaneState leaf) {
    return all().stream()
        .filter(
            lane -> lane != leaf && lane.placement.family() && lane.slot.rank() == leaf.slot.rank())
        .filter(lane -> lane.placement.topic().equals(leaf.placement.topic()));
  }

  /** The other leaves of its family that may get this one's keys as soon as it has gone. */
  List<LaneState> heirsOf(LaneState leaf) {
    return siblingsOf(leaf)
        .filter(lane -> !(lane.events() instanceof Events.Vacant))
        .filter(lane -> !lane.hasTable() || lane.table().capture().inheritsKeys())
        .toList();
  }

  /** The lanes whose table or rows are of this relation, and perhaps some whose were. */
  List<LaneState> of(long relation) {
    sweep();
    if (!indexed) {
      byRelation.clear();
      for (LaneState lane : all()) {
        Stream.of(
                lane.hasTable() ? lane.table().capture() : null,
                lane.output.isStarted() ? lane.output.capture() : null)
            .flatMap(Stream::ofNullable)
            .map(capture -> capture.shape().relation())
            .distinct()
            .forEach(own -> byRelation.computeIfAbsent(own, _ -> new ArrayList<>(1)).add(lane));
      }
      indexed = true;
    }
    return byRelation.getOrDefault(relation, List.of());
  }
}

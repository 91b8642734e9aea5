package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One shard's lanes, by name and by the relation that they follow. */
final class Lanes {
  private final ShardContext shard;
  private final Map<TableName, LaneState> byName = new TreeMap<>();
  private final Map<Long, List<LaneState>> byRelation = new HashMap<>();
  private boolean indexed;

  Lanes(ShardContext shard, List<SavedLane> saved) {
    this.shard = shard;
    saved.forEach(lane -> byName.put(lane.placement().table(), new LaneState(shard, lane)));
  }

  /** In name order. */
  Collection<LaneState> all() {
    sweep();
    return byName.values();
  }

  /** Whether it has the lane that {@link #of(Placement)} gives. */
  boolean has(Placement placement) {
    sweep();
    LaneState lane = byName.get(placement.table());
    // Until a table is started, its lane may have been made from a mark of a lost catalog, or from
    // one that names a single lane.
    return lane != null && (lane.hasCapture() || lane.placement.equals(placement));
  }

  LaneState of(Placement placement) {
    if (!has(placement)) {
      byName.put(placement.table(), new LaneState(shard, SavedLane.of(placement)));
    }
    return requireNonNull(byName.get(placement.table()));
  }

  /** Puts back a lane that was forgotten, unless a namesake has been started since. */
  void bringBack(SavedLane saved) {
    sweep();
    LaneState present = byName.get(saved.placement().table());
    if (present == null || !present.isKnown()) {
      LaneState lane = new LaneState(shard, saved);
      lane.paused = present != null && present.paused;
      byName.put(lane.placement.table(), lane);
      reindex();
    }
  }

  /** A table's first lane plans its copy. After a gap, only a lane itself knows its rows' shape. */
  List<CopyView> planned() {
    List<CopyView> copies = new ArrayList<>();
    for (LaneState lane : all()) {
      LaneCopy copy = lane.copy();
      if (copy != null && (lane.index == 0 || copy.retracting() || copy.isComplete())) {
        copy.debts = lane.debts;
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
    return copies().flatMapToLong(copy -> copy.windows.archive.offsets()).summaryStatistics();
  }

  /** The position of the oldest open window's low mark; the maximum if none is open. */
  long oldestLowPos() {
    return copies()
        .flatMap(copy -> copy.windows.all().stream())
        .mapToLong(Windows.Window::lowPos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void sweep() {
    if (!shard.forgotten.isEmpty()) {
      shard.forgotten.forEach(byName::remove);
      shard.forgotten.clear();
      reindex();
    }
  }

  private Stream<LaneCopy> copies() {
    return all().stream().flatMap(lane -> Stream.ofNullable(lane.copy()));
  }

  /** To be called when a lane may have taken on another relation. */
  void reindex() {
    indexed = false;
  }

  /** Some entries also concern lanes that do not follow their table. */
  void overhear(Entry entry) {
    if (entry instanceof Entry.Row row) {
      of(row.relation()).forEach(Lanes::overhearChange);
    } else if (entry instanceof Entry.Altered altered) {
      all().forEach(lane -> lane.overhear(altered));
      for (LaneState lane : of(altered.relation())) {
        lane.following.overhearDdl();
        if (altered.now() instanceof Description.Refused) {
          // The table may have changes from here on that the log does not show.
          overhearChange(lane);
        }
      }
    } else if (entry instanceof Entry.Truncate truncate) {
      for (LaneState lane : of(truncate.relation())) {
        KeptRows.truncated(lane);
        overhearChange(lane);
      }
    }
  }

  /** A lane that deletes its rows has had a mark whose writer saw the relation's new name. */
  private static void overhearChange(LaneState lane) {
    if (lane.copy() == null) {
      lane.following.overhearChange();
    }
  }

  /** The lanes whose shape has this relation. After a gap hid a rename, there can be two. */
  List<LaneState> of(long relation) {
    sweep();
    if (!indexed) {
      byRelation.clear();
      for (LaneState lane : all()) {
        if (lane.hasCapture()) {
          long key = lane.capture().shape().relation();
          byRelation.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(lane);
        }
      }
      indexed = true;
    }
    return byRelation.getOrDefault(relation, List.of());
  }
}

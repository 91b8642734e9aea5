package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Staged;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds how much of a shard's staging is no longer needed. All that was staged before a chunk was
 * staged before that chunk's high mark, by reads whose low marks are earlier still. So it can go
 * once the windows that were open at the high mark have closed.
 */
final class StagingFloor {
  private record Seen(long offset, long pos) {}

  private static final class Partition {
    final Deque<Seen> seen = new ArrayDeque<>();
    long floor;
  }

  private final Map<Integer, Partition> partitions = new TreeMap<>();

  void saw(Staged staged, long pos) {
    if (staged.offset() >= 0) {
      saw(Staged.OWN_PARTITION, staged.offset(), pos);
    }
    staged.copies().forEach(copy -> saw(copy.partition(), copy.offset(), pos));
  }

  private void saw(int number, long offset, long pos) {
    Partition partition = partitions.get(number);
    // Below the floor is a late mark, or a partition that has started anew or lost its end. The old
    // floor would delete its chunks unmerged.
    if (partition == null || offset < partition.floor) {
      partition = new Partition();
      partitions.put(number, partition);
    }
    if (partition.seen.isEmpty() || offset > partition.seen.getLast().offset()) {
      partition.seen.add(new Seen(offset, pos));
    }
  }

  /** By {@link Staged.Copy#partition} or {@link Staged#OWN_PARTITION}. */
  Map<Integer, Long> floor(long oldestLowPos) {
    Map<Integer, Long> floors = new TreeMap<>();
    partitions.forEach((number, partition) -> {
      while (!partition.seen.isEmpty() && partition.seen.getFirst().pos() < oldestLowPos) {
        partition.floor = partition.seen.removeFirst().offset() + 1;
      }
      floors.put(number, partition.floor);
    });
    return floors;
  }

  /** Offsets or positions may have started anew. */
  void forget() {
    partitions.clear();
  }
}

package dev.tidemark.simulator;

import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One shard's partitions for staged chunks: its own, and a further one. */
final class SimulatedStaging {
  private static final int FURTHER = 0;

  /** A staged lane of a chunk, with the stand-in for its hash. */
  private record StagedRows(long hash, List<Segment> segments) {}

  private final Partition<StagedRows> own = new Partition<>();
  private final Partition<StagedRows> further = new Partition<>();

  /** The hash stands in for whatever makes a reader prefer one partition. */
  Staged append(long hash, List<Segment> segments) {
    StagedRows rows = new StagedRows(hash, segments);
    return hash % 2 == 0
        ? new Staged(own.append(rows), hash)
        : new Staged(-1, hash, List.of(new Staged.Copy(FURTHER, further.append(rows))));
  }

  Optional<List<Segment>> fetch(Staged staged) {
    Optional<StagedRows> found =
        staged.copies().isEmpty()
            ? own.get(staged.offset())
            : further.get(staged.copies().getFirst().offset());
    return found.filter(rows -> rows.hash() == staged.hash()).map(StagedRows::segments);
  }

  void trim(Map<Integer, Long> offsets) {
    own.trim(offsets.getOrDefault(Staged.OWN_PARTITION, 0L));
    further.trim(offsets.getOrDefault(FURTHER, 0L));
  }

  void recreate() {
    own.recreate();
    further.recreate();
  }

  /** Returns what puts the partitions back as they are now. */
  Runnable backUp() {
    List<Runnable> steps = List.of(own.backUp(), further.backUp());
    return () -> steps.forEach(Runnable::run);
  }
}

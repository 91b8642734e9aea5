package dev.tidemark.merge.delivery;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Finds records that are ahead of the checkpoints, in partitions that have no saved offset. An
 * owner saves one for each partition that it has written to. So a committed record there is an
 * earlier owner's, unless the checkpoints have gone back or a marker has come late.
 */
public final class FirstWrites implements BatchScan {
  private final Manifest.Producer owner;
  private final Set<Long> laterIds;
  private final long from;
  private final long end;
  private boolean isWhole;
  private boolean isOpen;
  private boolean hasBegun;
  private long first;

  /** The offset of the last marker that commits such records, or -1. */
  private long marker = -1;

  private FirstWrites(Manifest.Producer owner, Set<Long> laterIds, long offsets, long end) {
    this.owner = owner;
    this.laterIds = laterIds;
    this.end = end;
    from = Math.max(0, end - offsets);
    first = from;
    isWhole = from == 0;
  }

  /**
   * Where the last commit's {@code owner}, or a later one, has committed records.
   *
   * @param laterIds the producer ids that only later owners have had
   */
  public static Map<Destination, Written> ahead(
      Consumer<Map<Destination, FirstWrites>> read,
      Manifest.Producer owner,
      Set<Long> laterIds,
      Map<Destination, Offsets.Next> ends) {
    Map<Destination, FirstWrites> scans = new TreeMap<>();
    ends.forEach((one, end) -> scans.put(one, new FirstWrites(owner, laterIds, 2, end.offset())));
    scans.values().removeIf(scan -> scan.end == 0);

    // Any number of aborted records can follow, so it reads back until it meets an earlier owner.
    Map<Destination, Written> ahead = new TreeMap<>();
    while (!scans.isEmpty()) {
      read.accept(scans);
      scans.forEach((one, scan) -> {
        if (scan.marker >= 0) {
          ahead.put(one, new Written(0, scan.first, scan.marker));
        }
      });
      scans.values().removeIf(scan -> scan.isWhole);
      scans.replaceAll(
          (_, scan) -> new FirstWrites(owner, laterIds, 8 * (scan.end - scan.from), scan.end));
    }
    return ahead;
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public void begin(long offset) {
    isWhole |= offset > from;
    first = offset;
  }

  @Override
  public void batch(Manifest.Producer of, int count, int lastSequence) {
    boolean isLate =
        of.id() == owner.id() ? of.epoch() >= owner.epoch() : laterIds.contains(of.id());
    isOpen |= isLate;
    hasBegun |= isLate;
    isWhole |= !isLate;
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    if (!hasBegun) {
      first = offset + 1;
    } else if (producerId == owner.id() || laterIds.contains(producerId)) {
      marker = isOpen && commits ? offset : marker;
      isOpen = false;
    }
  }

  @Override
  public boolean isDone(long offset) {
    return offset >= end;
  }
}

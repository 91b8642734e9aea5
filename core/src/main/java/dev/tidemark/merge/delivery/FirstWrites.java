package dev.tidemark.merge.delivery;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds commits that the checkpoints have lost, in partitions that have no saved offset. An owner
 * saves one for each partition that it has written to. So a committed record there is an earlier
 * owner's, unless the checkpoints have gone back.
 */
public final class FirstWrites implements BatchScan {
  private final Manifest.Producer owner;
  private final long from;
  private final long end;
  private boolean isWhole;
  private boolean isOpen;
  private boolean isOvertaken;

  private FirstWrites(Manifest.Producer owner, long offsets, long end) {
    this.owner = owner;
    this.end = end;
    from = Math.max(0, end - offsets);
    isWhole = from == 0;
  }

  /** The topics in which the last commit's {@code owner}, or a later one, has committed records. */
  public static Set<String> overtaken(
      Finisher.Log log, Manifest.Producer owner, Set<Destination> unsaved) {
    Map<Destination, FirstWrites> scans = new TreeMap<>();
    log.ends(unsaved)
        .forEach((one, end) -> scans.put(one, new FirstWrites(owner, 2, end.offset())));
    scans.values().removeIf(scan -> scan.end == 0);

    // Any number of aborted records can follow, so it reads back until it meets an earlier owner.
    Set<String> topics = new TreeSet<>();
    while (!scans.isEmpty()) {
      log.find(scans);
      scans.forEach((one, scan) -> {
        if (scan.isOvertaken) {
          topics.add(one.topic());
        }
      });
      scans.values().removeIf(scan -> scan.isWhole || scan.isOvertaken);
      scans.replaceAll((_, scan) -> new FirstWrites(owner, 8 * (scan.end - scan.from), scan.end));
    }
    return topics;
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public void begin(long offset) {
    isWhole |= offset > from;
  }

  @Override
  public void batch(Manifest.Producer of, int count, int lastSequence) {
    boolean isLate = of.id() == owner.id() && of.epoch() >= owner.epoch();
    isOpen |= isLate;
    isWhole |= !isLate;
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    if (producerId == owner.id()) {
      isOvertaken |= isOpen && commits;
      isOpen = false;
    }
  }

  @Override
  public boolean isDone(long offset) {
    return isOvertaken || offset >= end;
  }
}

package dev.tidemark.merge.delivery;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the saved offsets of a running owner's idle partitions up to date.
 *
 * <p>Kafka may repeat a commit's marker, and may elect a leader that has lost nothing. Once the
 * records have expired, a {@link CommitScan} could tell neither from a filled hole. So they are
 * looked at while they are there. A real loss ends this owner, and the takeover reports it.
 *
 * <p>It also notes which partitions have expired whole, as a long outage casts no doubt on those.
 */
final class IdleWatch {
  /** As {@link Outlet#aside}. */
  interface Aside {
    <T> Future<T> run(Function<PartitionReader, T> look);
  }

  private static final long LOOK_MILLIS = 3000;

  /** A retention is rarely shorter, and most topics have none. */
  private static final long STARTS_MILLIS = 60_000;

  private final Aside aside;
  private final Ledger ledger;
  private Map<Destination, Offsets.Next> earlier = Map.of();
  private @Nullable Future<Map<Destination, CommitScan>> look;
  private long dueMillis = Long.MIN_VALUE;
  private long startsDueMillis = Long.MIN_VALUE;

  IdleWatch(Aside aside, Ledger ledger) {
    this.aside = aside;
    this.ledger = ledger;
  }

  /**
   * Call between transactions. It does not wait.
   *
   * @throws HoleException if a partition no longer agrees with the last commit
   */
  void step(long nowMillis) {
    if (look != null && look.isDone()) {
      // One that has failed is simply made again.
      if (look.state() == Future.State.SUCCESS) {
        look.resultNow().forEach(ledger::heed);
      }
      look = null;
    }
    if (look == null && nowMillis >= dueMillis) {
      dueMillis = nowMillis + LOOK_MILLIS;
      Map<Destination, Offsets.Next> idle = ledger.committed();
      idle.entrySet().retainAll(earlier.entrySet());
      earlier = ledger.committed();
      if (!idle.isEmpty()) {
        boolean asksForStarts = nowMillis >= startsDueMillis;
        startsDueMillis = asksForStarts ? nowMillis + STARTS_MILLIS : startsDueMillis;
        look =
            aside.run(reader ->
                scanChanged(reader, idle, asksForStarts ? newlyExpired(reader, idle) : Set.of()));
      }
    }
  }

  private static Set<Destination> newlyExpired(
      PartitionReader reader, Map<Destination, Offsets.Next> idle) {
    Map<Destination, Offsets.Next> left = new TreeMap<>(idle);
    left.values().removeIf(Offsets.Next::isExpired);
    Map<Destination, Long> starts = reader.starts(left.keySet());
    left.entrySet()
        .removeIf(one -> starts.getOrDefault(one.getKey(), 0L) < one.getValue().offset());
    return left.keySet();
  }

  private static Map<Destination, CommitScan> scanChanged(
      PartitionReader reader, Map<Destination, Offsets.Next> idle, Set<Destination> expired) {
    Map<Destination, Offsets.Next> ends = reader.ends(idle.keySet());
    Map<Destination, CommitScan> scans = new TreeMap<>();
    idle.forEach((one, saved) -> {
      Offsets.Next end = ends.getOrDefault(one, Offsets.Next.START);
      if (end.lacks(saved) || (end.isInTopicOf(saved) && expired.contains(one))) {
        scans.put(one, new CommitScan(saved, end));
      } else if (end.isInTopicOf(saved)
          && (end.offset() != saved.seen() || end.elections() != saved.elections())) {
        CommitScan scan = new CommitScan(saved, end);
        if (end.hasLeadersOf(saved)) {
          scan.skip(end.offset() - 1);
        }
        scans.put(one, scan);
      }
    });

    Map<Destination, CommitScan> unread = new TreeMap<>(scans);
    unread.values().removeIf(scan -> scan.isDone(scan.from()));
    reader.read(unread);
    return scans;
  }
}

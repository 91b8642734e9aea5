package dev.tidemark.merge.delivery;

import java.util.Map;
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
 */
final class IdleWatch {
  /** As {@link Outlet#aside}. */
  interface Aside {
    <T> Future<T> run(Function<PartitionReader, T> look);
  }

  private static final long LOOK_MILLIS = 3000;

  private final Aside aside;
  private final Ledger ledger;
  private Map<Destination, Offsets.Next> earlier = Map.of();
  private @Nullable Future<Map<Destination, CommitScan>> look;
  private long dueMillis = Long.MIN_VALUE;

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
      look = idle.isEmpty() ? null : aside.run(reader -> scanChanged(reader, idle));
    }
  }

  private static Map<Destination, CommitScan> scanChanged(
      PartitionReader reader, Map<Destination, Offsets.Next> idle) {
    Map<Destination, Offsets.Next> ends = reader.ends(idle.keySet());
    Map<Destination, CommitScan> scans = new TreeMap<>();
    idle.forEach((one, saved) -> {
      Offsets.Next end = ends.getOrDefault(one, Offsets.Next.START);
      if (end.lacks(saved)) {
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

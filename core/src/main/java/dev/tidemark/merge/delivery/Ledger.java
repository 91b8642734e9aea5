package dev.tidemark.merge.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Where an owner's partitions end. Nothing is committed on top of a hole, not even a marker. */
final class Ledger {
  private final SortedMap<Destination, Offsets.Next> next = new TreeMap<>();
  private final Map<Destination, Written> uncommitted = new HashMap<>();

  /** Each tells whether its partition, up to an offset, agrees with the last commit. */
  private final Map<Destination, LongPredicate> unchecked = new HashMap<>();

  /** These partitions have come this far, though the takeover could not look at all of them. */
  void goOnFrom(Map<Destination, Offsets.Next> ends, Map<Destination, LongPredicate> hidden) {
    unchecked.putAll(hidden);
    next.putAll(ends);
  }

  long committedEnd(Destination in) {
    return next.getOrDefault(in, Offsets.Next.START).offset();
  }

  SortedMap<Destination, Offsets.Next> committed() {
    return new TreeMap<>(next);
  }

  /** Takes in a scan, unless the partition has had a commit since. Call between transactions. */
  void heed(Destination in, CommitScan scan) {
    if (scan.saved().equals(next.get(in))) {
      if (!scan.agrees()) {
        throw new HoleException(in);
      }
      next.put(in, scan.checked());
    }
  }

  void note(Destination to, Written written) {
    uncommitted.merge(to, written, Written::and);
  }

  /** No lane has records in these partitions, so their topics may be deleted. */
  void release(Predicate<Destination> unused) {
    next.replaceAll((to, at) -> unused.test(to) ? at.released() : at);
  }

  /**
   * The offsets once the open transaction is committed.
   *
   * @throws HoleException if a partition may have lost records since the last commit
   */
  SortedMap<Destination, Offsets.Next> close() {
    uncommitted.forEach((to, written) -> {
      Offsets.Next begin = new Offsets.Next(written.topicId(), written.offset());
      LongPredicate check = unchecked.remove(to);
      if (begin.lacks(next.getOrDefault(to, begin))
          || written.offset() < 0
          || (check != null && !check.test(written.offset()))) {
        throw new HoleException(to);
      }
      // A marker that ends no record is not made sure of.
      if (written.offset() == written.end()) {
        next.computeIfPresent(to, (_, at) -> at.seenTo(written.end() + 1));
      } else {
        next.put(to, written.committed().followingRecord());
      }
    });
    uncommitted.clear();
    return committed();
  }
}

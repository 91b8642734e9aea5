package dev.tidemark.merge.delivery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Where an owner's partitions end. Nothing is committed on top of a hole. */
final class Ledger {
  private final SortedMap<Destination, Offsets.Next> next = new TreeMap<>();
  private final Map<Destination, Written> uncommitted = new HashMap<>();
  private final Set<Destination> joined = new HashSet<>();

  /** Each tells whether its partition, up to an offset, agrees with the last commit. */
  private final Map<Destination, LongPredicate> unchecked = new HashMap<>();

  /** These partitions have come this far, though the takeover could not look at all of them. */
  void goOnFrom(Map<Destination, Offsets.Next> ends, Map<Destination, LongPredicate> hidden) {
    unchecked.putAll(hidden);
    next.putAll(ends);
  }

  void note(Destination to, Written written) {
    uncommitted.merge(to, written, Written::and);
  }

  /** The partition is in the open transaction, though it may have none of its records. */
  void noteJoined(Destination to) {
    joined.add(to);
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
    // The commit's marker takes one more offset in each partition.
    joined.forEach(to ->
        next.computeIfPresent(
            to, (_, at) -> uncommitted.containsKey(to) ? at : at.seenTo(at.seen() + 1)));
    uncommitted.forEach((to, written) -> {
      Offsets.Next begin = new Offsets.Next(written.topicId(), written.offset());
      LongPredicate check = unchecked.remove(to);
      if (begin.lacks(next.getOrDefault(to, begin))
          || written.offset() < 0
          || (check != null && !check.test(written.offset()))) {
        throw new HoleException(to);
      }
      next.put(to, new Offsets.Next(written.topicId(), written.end() + 1));
    });
    joined.clear();
    uncommitted.clear();
    return new TreeMap<>(next);
  }
}

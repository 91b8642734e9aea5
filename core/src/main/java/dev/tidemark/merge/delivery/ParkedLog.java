package dev.tidemark.merge.delivery;

import dev.tidemark.merge.delivery.Outlet.Item;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;

/** Reads parked records around the {@link Offsets#strays}, which can end inside a record. */
public record ParkedLog<R>(Outlet<R> outlet, SortedMap<Long, Long> strays) {
  /** As {@link Outlet#read}. */
  List<Item<R>> read(long from, long end) {
    long first = from;
    for (Map.Entry<Long, Long> stray : strays.entrySet()) {
      if (stray.getKey() > first) {
        return outlet.read(first, Math.min(end, stray.getKey()));
      }
      first = Math.max(first, stray.getValue());
    }
    return outlet.read(first, end);
  }

  /** The backlog from the first record on that its topic lacks. */
  public Optional<Backlog> undelivered(Track track, Backlog backlog, Predicate<R> isDelivered) {
    Optional<Backlog> rest = Optional.of(backlog);
    while (rest.isPresent()) {
      for (Item<R> item : read(rest.get().from(), backlog.end())) {
        boolean isOwn = item.track().equals(track);
        if (isOwn && !isDelivered.test(item.record())) {
          return rest;
        }
        rest =
            rest.flatMap(
                last -> last.restFrom(item.next(), isOwn ? item.bytes() : 0, last.reason()));
      }
    }
    return rest;
  }
}

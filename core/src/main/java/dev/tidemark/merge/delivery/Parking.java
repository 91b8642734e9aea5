package dev.tidemark.merge.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tidemark.merge.delivery.Outlet.Item;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the records that a topic refuses, and all that follow them on their {@link Track}, until it
 * takes them. A record is parked in the transaction that would have delivered it, and delivered in
 * the one that moves its {@link Backlog} on, so it arrives once and in order.
 */
final class Parking<R> {
  private static final Logger LOG = LoggerFactory.getLogger(Parking.class);

  /** Each transaction drains this much beyond twice what the last one has parked. */
  private static final long DRAIN_BYTES = 8 << 20;

  private static final long REST_MILLIS = 1000;

  /** A refused record may be very large, and is then tried less often. */
  private static final int TRIED_BYTES_PER_MILLI = 16 << 10;

  /** A trim may fail in silence, so it is repeated. */
  private static final long TRIM_MILLIS = 10_000;

  private final Outlet<R> outlet;
  private final Ledger ledger;
  private final Map<Track, Backlog> backlogs = new TreeMap<>();
  private final SortedMap<Long, Long> strays = new TreeMap<>();
  private final Map<Track, Long> dueMillis = new HashMap<>();

  /** Where the partition of parked records ends once the open transaction has its marker. */
  private long end;

  private long trimmed;
  private long trimMillis;
  private long parkedBytes;

  /** What the last drain had left to do when it had to stop at a large record. */
  private volatile long putOffBytes;

  /** What {@link #send} has not stored, and why for each of those tracks. */
  private record Refused<R>(List<Item<R>> items, Map<Track, String> reasons) {}

  Parking(Outlet<R> outlet, Ledger ledger) {
    this.outlet = outlet;
    this.ledger = ledger;
  }

  void goOnFrom(Offsets saved, long parkedEnd) {
    backlogs.putAll(saved.backlogs());
    strays.putAll(saved.strays());
    forgetStrays();
    end = parkedEnd;
  }

  /** With the backlogs as they stand. */
  Offsets offsets(SortedMap<Destination, Offsets.Next> next) {
    forgetStrays();
    return new Offsets(next, new TreeMap<>(backlogs), new TreeMap<>(strays));
  }

  private void forgetStrays() {
    strays
        .values()
        .removeIf(after -> backlogs.values().stream().allMatch(one -> one.from() >= after));
  }

  Map<Track, Backlog> backlogs() {
    return Collections.unmodifiableMap(backlogs);
  }

  /** Delivers each of these that has no backlog and that its topic takes, and parks the others. */
  void route(List<Item<R>> items) {
    List<Item<R>> waiting = new ArrayList<>();
    List<Item<R>> free = new ArrayList<>();
    items.forEach(item -> (backlogs.containsKey(item.track()) ? waiting : free).add(item));
    Refused<R> refused = send(free);
    waiting.addAll(refused.items());
    if (waiting.isEmpty()) {
      return;
    }
    Written parked = outlet.park(waiting);
    ledger.note(outlet.parked(), parked);
    end = parked.end() + 1;
    refused
        .reasons()
        .forEach((track, reason) -> {
          LOG.warn("The records of {} are parked: {}", track.table(), reason);
          backlogs.put(track, new Backlog(parked.first(), parked.end(), 0, reason));
        });
    for (Item<R> item : waiting) {
      Backlog last = requireNonNull(backlogs.get(item.track()));
      backlogs.put(
          item.track(),
          new Backlog(last.from(), parked.end(), last.bytes() + item.bytes(), last.reason()));
      parkedBytes += item.bytes();
    }
  }

  /** Call first in a transaction, when all that is parked has been committed. */
  void drain() {
    long leftBytes = Math.max(DRAIN_BYTES, putOffBytes) + 2 * parkedBytes;
    putOffBytes = 0;
    parkedBytes = 0;
    Set<Track> due = new TreeSet<>(backlogs.keySet());
    dueMillis.entrySet().removeIf(rest -> rest.getValue() <= outlet.nowMillis());
    due.removeAll(dueMillis.keySet());
    while (leftBytes > 0 && !due.isEmpty()) {
      List<Backlog> ready = due.stream().map(backlogs::get).toList();
      List<Item<R>> read =
          new ParkedLog<>(outlet, strays)
              .read(
                  ready.stream().mapToLong(Backlog::from).min().orElseThrow(),
                  ready.stream().mapToLong(Backlog::end).max().orElseThrow());
      if (read.isEmpty()) {
        putOffBytes = leftBytes;
        return;
      }
      leftBytes -= read.stream().mapToLong(Item::bytes).sum();
      drain(due, read);
      due.removeIf(track -> !backlogs.containsKey(track) || dueMillis.containsKey(track));
    }
  }

  /** For any thread. */
  boolean isPutOff() {
    return putOffBytes > 0;
  }

  private void drain(Set<Track> due, List<Item<R>> read) {
    List<Item<R>> items =
        read.stream()
            .filter(item -> due.contains(item.track()))
            .filter(item -> item.offset() >= requireNonNull(backlogs.get(item.track())).from())
            .toList();
    Refused<R> refused = send(items);
    Map<Track, Long> sentBytes = new HashMap<>();
    Map<Track, Long> stops = new HashMap<>();
    items.forEach(item -> sentBytes.merge(item.track(), item.bytes(), Long::sum));
    for (Item<R> item : refused.items()) {
      sentBytes.merge(item.track(), -item.bytes(), Long::sum);
      stops.putIfAbsent(item.track(), item.offset());
    }
    for (Track track : due) {
      Backlog last = requireNonNull(backlogs.remove(track));
      long from = stops.getOrDefault(track, Math.max(last.from(), read.getLast().next()));
      String reason = refused.reasons().getOrDefault(track, last.reason());
      Optional<Backlog> rest = last.restFrom(from, sentBytes.getOrDefault(track, 0L), reason);
      if (rest.isPresent()) {
        backlogs.put(track, rest.get());
      } else {
        LOG.info(
            "The topic {} has taken the parked records of {}", track.to().topic(), track.table());
      }
    }
  }

  void discard(Track track) {
    backlogs.remove(track);
  }

  /**
   * Call after a commit. Until then a successor needs what has been drained. A backlog may begin
   * inside a batch, and a trim there can keep a former leader out of sync, so none must be left.
   */
  void trim() {
    long needed = backlogs.isEmpty() ? end : trimmed;
    if (needed > trimmed || (needed > 0 && outlet.nowMillis() >= trimMillis + TRIM_MILLIS)) {
      trimMillis = outlet.nowMillis();
      trimmed = needed;
      outlet.trim(needed);
    }
  }

  /** A refusal stops its own track, and the partition's other tracks go on in another round. */
  private Refused<R> send(List<Item<R>> items) {
    Refused<R> refused = new Refused<>(new ArrayList<>(), new TreeMap<>());
    for (List<Item<R>> left = items; !left.isEmpty(); ) {
      Map<Destination, List<Item<R>>> round =
          left.stream().collect(groupingBy(item -> item.track().to(), TreeMap::new, toList()));
      Map<Destination, Outlet.Appended> results = outlet.append(round);
      List<Item<R>> again = new ArrayList<>();
      round.forEach(
          (to, sent) -> again.addAll(settle(to, sent, requireNonNull(results.get(to)), refused)));
      left = again;
    }
    long nowMillis = outlet.nowMillis();
    long largest = refused.items().stream().mapToLong(Item::bytes).max().orElse(0);
    long restMillis = Math.max(REST_MILLIS, largest / TRIED_BYTES_PER_MILLI);
    refused.reasons().keySet().forEach(track -> dueMillis.put(track, nowMillis + restMillis));
    return refused;
  }

  /** Returns the records that only stood behind another track's. */
  private List<Item<R>> settle(
      Destination to, List<Item<R>> sent, Outlet.Appended result, Refused<R> refused) {
    if (result.written() != null) {
      ledger.note(to, result.written());
    }
    Outlet.Refusal refusal = result.refusal();
    if (refusal == null) {
      return List.of();
    }
    List<Item<R>> rest = sent.subList(result.records(), sent.size());
    List<Item<R>> others = new ArrayList<>();
    for (Item<R> item : rest) {
      if (refusal.ofAll() || item.track().equals(rest.getFirst().track())) {
        refused.items().add(item);
        refused.reasons().put(item.track(), refusal.reason());
      } else {
        others.add(item);
      }
    }
    return others;
  }
}

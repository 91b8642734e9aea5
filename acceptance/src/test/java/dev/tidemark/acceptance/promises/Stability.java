package dev.tidemark.acceptance.promises;

import static dev.tidemark.acceptance.history.Excuse.Cause.LOST_TOPIC;

import dev.tidemark.acceptance.history.Delivery;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** P3: ids, order, flags and keys, and that a resend is the same record. */
final class Stability {
  private Stability() {}

  static void check(History history, Verdict verdict) {
    for (Lane lane : History.lanes()) {
      List<Event> events = history.eventsOf(lane);
      checkOrder(
          events,
          event -> event.is("truncate") && history.excuses(LOST_TOPIC, lane.table(), event.pos()),
          Promise.STABLE,
          verdict);
      checkFlags(events.stream().filter(event -> !event.is(Event.TOMBSTONE)).toList(), verdict);
      checkKeys(events, history.setup.formatOf(lane.table()), verdict);
      checkEarlyOrder(history, lane, events, verdict);
    }
    for (Event event : history.early) {
      if (event.last() || event.exact() || event.is("read")) {
        verdict.broken(Promise.EARLY, "not a plain change: %s", event);
      }
    }
    checkPlaces(history, verdict);
    checkResends(history, verdict);
    verdict.count("events", history.events.size());
  }

  /** Its seq may jump only where the table's own does. */
  private static void checkEarlyOrder(
      History history, Lane lane, List<Event> own, Verdict verdict) {
    List<Event> early = history.early.stream().filter(e -> e.lane().equals(lane)).toList();
    List<Event> earlyJumps = jumps(early);
    Set<Event> excused = new HashSet<>();
    for (Event truncate : jumps(own)) {
      earlyJumps.stream()
          .filter(jump -> jump.pos() >= truncate.pos())
          .findFirst()
          .filter(jump ->
              early.stream().noneMatch(e -> e.seq() < jump.seq() && e.pos() > truncate.pos()))
          .ifPresent(excused::add);
    }
    checkOrder(early, excused::contains, Promise.EARLY, verdict);
  }

  private static List<Event> jumps(List<Event> events) {
    return IntStream.range(0, events.size())
        .filter(i -> events.get(i).seq() > (i == 0 ? 0 : events.get(i - 1).seq()) + 1)
        .mapToObj(events::get)
        .toList();
  }

  /** No trial restores the source, so not even at a truncate may pos fall. */
  private static void checkOrder(
      List<Event> events, Predicate<Event> mayJump, Promise promise, Verdict verdict) {
    Event previous = null;
    for (Event event : events) {
      long seq = previous == null ? 0 : previous.seq();
      boolean follows =
          event.part() == 0
              ? event.seq() == seq + 1 || (event.seq() > seq && mayJump.test(event))
              : previous != null && event.seq() == seq && event.part() == previous.part() + 1;
      if (!follows || (previous != null && event.pos() < previous.pos())) {
        verdict.broken(promise, "%s follows %s", event, previous);
      }
      previous = event;
    }
  }

  private static void checkFlags(List<Event> events, Verdict verdict) {
    for (int i = 0; i < events.size(); i++) {
      Event event = events.get(i);
      boolean last = i + 1 == events.size() || events.get(i + 1).pos() != event.pos();
      if (event.last() != last || (event.exact() && !last)) {
        verdict.broken(Promise.STABLE, "last should be %s on %s", last, event);
      }
    }
  }

  private static void checkKeys(List<Event> events, String format, Verdict verdict) {
    for (Event event : events) {
      Row row = event.after() != null ? event.after() : event.before();
      boolean keyed = row != null && event.lane().table().keyed() && !format.equals("arrow");
      if (!event.is(Event.TOMBSTONE)
          && !Objects.equals(event.key(), keyed ? row.get("id") : null)) {
        verdict.broken(Promise.STABLE, "wrong Kafka key on %s", event);
      }
      if (format.equals("debezium") && event.is("truncate")) {
        verdict.broken(Promise.STABLE, "a truncate in Debezium's format: %s", event);
      }
    }
  }

  private static void checkPlaces(History history, Verdict verdict) {
    Map<Lane, Integer> partitions = new HashMap<>();
    for (Delivery delivery : history.committed) {
      Lane lane = delivery.id().lane();
      if (!delivery.id().early()
          && !(delivery.topic().equals(history.setup.topicOf(lane.table()))
              && partitions.computeIfAbsent(lane, _ -> delivery.partition())
                  == delivery.partition())) {
        verdict.broken(Promise.STABLE, "in the wrong place: %s", delivery);
      }
    }
  }

  /**
   * Skipping what it has passed, a read_uncommitted consumer must get just the committed records.
   */
  private static void checkResends(History history, Verdict verdict) {
    Map<Delivery.Id, Delivery> committed = new HashMap<>();
    for (Delivery delivery : history.committed) {
      if (committed.put(delivery.id(), delivery) != null) {
        verdict.broken(Promise.STABLE, "committed twice: %s", delivery);
      }
    }
    Comparator<Delivery.Id> order =
        Comparator.comparingLong(Delivery.Id::seq).thenComparingInt(Delivery.Id::part);
    Map<List<Object>, Delivery.Id> passed = new HashMap<>();
    boolean topicWasLost = history.excuses.stream().anyMatch(one -> one.cause() == LOST_TOPIC);
    Set<Delivery.Id> emitted = new HashSet<>();
    history.events.forEach(e -> emitted.add(new Delivery.Id(e.lane(), false, e.seq(), e.part())));
    long kept = 0;
    for (Delivery delivery : history.uncommitted) {
      Delivery.Id id = delivery.id();
      // What a merger had sent but not committed when a topic was lost is jumped over.
      boolean abandoned = topicWasLost && !committed.containsKey(id) && !emitted.contains(id);
      if (!abandoned && !delivery.equals(committed.get(id))) {
        verdict.broken(Promise.STABLE, "sent %s, but committed %s", delivery, committed.get(id));
      }
      List<Object> stream = List.of(id.lane(), id.early());
      if (!passed.containsKey(stream) || order.compare(id, passed.get(stream)) > 0) {
        passed.put(stream, id);
        kept += abandoned ? 0 : 1;
      }
    }
    if (kept != committed.size()) {
      verdict.broken(
          Promise.STABLE, "read_uncommitted keeps %d of %d records", kept, committed.size());
    }
    verdict.count("resends", history.uncommitted.size() - kept);
  }
}

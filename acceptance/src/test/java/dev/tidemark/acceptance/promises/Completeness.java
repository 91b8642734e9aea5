package dev.tidemark.acceptance.promises;

import static dev.tidemark.acceptance.history.Excuse.Cause.LOST_LOG;
import static dev.tidemark.acceptance.history.Excuse.Cause.LOST_TOPIC;
import static dev.tidemark.acceptance.history.Excuse.Cause.UNPUBLISHED;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Excuse;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Stretch;
import dev.tidemark.acceptance.history.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * P2: each committed change is one event, in its table's topic or in early, and nothing else is.
 */
final class Completeness {
  private Completeness() {}

  private record Pair(Row before, Row after) {}

  static void check(History history, Verdict verdict) {
    for (Sent sent : history.sent) {
      verdict.count("transactions " + sent.answer(), 1);
      if (sent.answer()
          == (sent.stamp() == null ? Sent.Answer.ACKNOWLEDGED : Sent.Answer.ROLLED_BACK)) {
        verdict.broken(
            Promise.SOUND_TRIAL, "the source's log contradicts its answer to %d", sent.receipt());
      }
    }
    NavigableMap<Long, Sent> log = history.log();
    for (Table table : Table.values()) {
      checkTable(history, table, log, verdict);
    }
    verdict.count("early events", history.early.size());
  }

  private static void checkTable(
      History history, Table table, NavigableMap<Long, Sent> log, Verdict verdict) {
    Map<Long, List<Event>> events =
        Stream.concat(history.events.stream(), history.early.stream())
            .filter(event -> event.lane().table() == table && event.isBusiness())
            .collect(Collectors.groupingBy(Event::pos));
    events.forEach((pos, found) -> {
      Sent sent = log.get(pos);
      for (Event event : found) {
        if (sent == null || !Objects.equals(event.txid(), sent.stamp().txid())) {
          verdict.broken(Promise.NOTHING_LOST, "no writer committed %s", event);
        }
      }
    });
    List<Claim> claims = history.claims.stream().filter(c -> c.lane().table() == table).toList();
    long copyingPos = copyingFrom(claims);
    Collection<Claim> gaps = gaps(history, claims, verdict);
    NavigableMap<Long, List<Claim>> reports =
        claims.stream()
            .collect(Collectors.groupingBy(Claim::pos, TreeMap::new, Collectors.toList()));
    // Only these keep every update whole: lanes and Debezium's changes of key split it in two.
    boolean whole =
        table.lanes == 1 && !(table.keyed() && history.setup.formatOf(table).equals("debezium"));
    log.forEach((pos, sent) -> {
      List<Step> steps = sent.steps().stream().filter(step -> step.table() == table).toList();
      if (!steps.stream().allMatch(Step.Change.class::isInstance)) {
        return;
      }
      Bag<Pair> missing = new Bag<>();
      for (Step step : steps) {
        Step.Change change = (Step.Change) step;
        add(
            missing,
            table.published(change.before()),
            table.published(change.after()),
            change.count(),
            whole);
      }
      events
          .getOrDefault(pos, List.of())
          .forEach(e -> add(missing, e.before(), e.after(), -e.count(), whole));
      boolean owed = pos > copyingPos && gaps.stream().noneMatch(claim -> claim.inGap(pos));
      if (pos > copyingPos && !owed && !missing.isEmpty()) {
        verdict.count("commits in gaps", 1);
        if (!isDisclaimedAtOnce(table, pos, reports)) {
          verdict.broken(
              Promise.NOTHING_LOST,
              "%s at %d lacks events, but was passed without a word by %s",
              table,
              pos,
              reports.ceilingEntry(pos));
        }
      }
      if (missing.items().stream().anyMatch(pair -> owed || missing.count(pair) < 0)) {
        verdict.broken(
            Promise.NOTHING_LOST,
            "%s at %s, changes minus events: %s. The next report was %s",
            table,
            sent.stamp(),
            missing,
            claims.stream().filter(claim -> claim.pos() >= pos).findFirst());
        verdict.count("commits with wrong events", 1);
      }
      verdict.count("commits matched to events", owed && !steps.isEmpty() ? 1 : 0);
    });
  }

  /** A gap that is announced only later is too late for a consumer that has gone past it. */
  private static boolean isDisclaimedAtOnce(
      Table table, long pos, NavigableMap<Long, List<Claim>> reports) {
    return IntStream.range(0, table.lanes)
        .anyMatch(number ->
            reports.tailMap(pos, true).values().stream()
                .flatMap(List::stream)
                .filter(claim -> claim.lane().number() == number)
                .limit(1)
                .anyMatch(claim -> claim.disclaims(pos)));
  }

  private static void add(Bag<Pair> bag, Row before, Row after, long count, boolean whole) {
    if (whole || before == null || after == null) {
      bag.add(new Pair(before, after), count);
    } else {
      bag.add(new Pair(before, null), count);
      bag.add(new Pair(null, after), count);
    }
  }

  /** The position at which the last of the table's lanes was first reported to have started. */
  private static long copyingFrom(List<Claim> claims) {
    Map<Lane, Long> starts = new HashMap<>();
    claims.stream()
        .filter(c -> !c.state().equals("pending"))
        .forEach(c -> starts.putIfAbsent(c.lane(), c.pos()));
    return starts.values().stream().max(Long::compare).orElse(0L);
  }

  /** A gap excuses missing events, so it must itself be excused by a loss. */
  private static Collection<Claim> gaps(History history, List<Claim> claims, Verdict verdict) {
    Map<Stretch, Claim> gaps = new HashMap<>();
    for (Claim claim : claims) {
      Stretch gap = claim.gap();
      Table table = claim.lane().table();
      if (gap != null
          && gaps.putIfAbsent(gap, claim) == null
          && Stream.of(LOST_LOG, LOST_TOPIC, UNPUBLISHED)
              .noneMatch(cause ->
                  history.excuses(cause, table, gap.from())
                      && history.excuses(cause, table, gap.to()))) {
        verdict.broken(
            Promise.NOTHING_LOST,
            "a gap outside %s: %s",
            history.excuses.stream().map(Excuse::positions).toList(),
            claim);
      }
    }
    verdict.peak("gaps", gaps.size());
    return gaps.values();
  }
}

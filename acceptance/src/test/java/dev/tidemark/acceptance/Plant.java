package dev.tidemark.acceptance;

import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Delivery;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Excuse;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Outcome;
import dev.tidemark.acceptance.history.Purge;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Stretch;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.promises.Conduct;
import dev.tidemark.acceptance.promises.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Faults to plant in a sound history, each with the promise that it breaks. */
enum Plant {
  ONE_COPY_TOO_MANY(Promise.EXACT),
  WRONG_FOR_A_WHILE(Promise.EXACT),
  EXACT_DURING_COPY(Promise.EXACT),
  LOST_TRUNCATE_OR_DELETE(Promise.EXACT),
  LOST_EARLY_EVENT(Promise.NOTHING_LOST),
  EVENT_IN_BOTH_TOPICS(Promise.NOTHING_LOST),
  ROLLED_BACK_BUT_EMITTED(Promise.NOTHING_LOST),
  NEEDLESS_GAP(Promise.NOTHING_LOST),
  GAP_ANNOUNCED_LATE(Promise.NOTHING_LOST),
  SWAPPED_RECORDS(Promise.STABLE),
  DIFFERENT_RESEND(Promise.STABLE),
  REPEATED_EARLY_EVENT(Promise.EARLY),
  TOO_MANY_CONNECTIONS(Promise.HARMLESS),
  BLOCKED_WRITER(Promise.HARMLESS),
  TABLE_LOCK(Promise.HARMLESS),
  LATE_EVENT(Promise.PROMPT),
  PROGRESS_AHEAD_OF_OUTPUT(Promise.PROGRESS),
  UNANNOUNCED_COLUMN(Promise.SCHEMAS),
  WRONG_EXIT_CODE(Promise.COMMANDS),
  PASSWORD_IN_LOG(Promise.DISCREET),
  EXCLUDED_VALUE_IN_JOURNAL(Promise.DISCREET),
  LINGERING_PUBLISHING_LOCK(Promise.HARMLESS),
  FAILED_WRITE(Promise.HARMLESS),
  EXACT_WITHHELD(Promise.EXACT),
  REPAIR_TAKES_A_ROW_AWAY_FOR_A_WHILE(Promise.EXACT),
  HIDDEN_DDL_FOUND_LATE(Promise.EXACT),
  NEEDLESS_TRUNCATE(Promise.THRIFTY),
  NEEDLESS_REPAIR(Promise.THRIFTY),
  NEEDLESS_JUMP(Promise.STABLE),
  POS_FALLS_AFTER_A_LOST_TOPIC(Promise.STABLE),
  ABANDONED_RECORD(Promise.STABLE),
  FIRST_SEQ_TOO_HIGH(Promise.PROGRESS),
  PURGE_MISSES_EARLY(Promise.PURGED),
  PURGE_MISSES_THE_TABLE(Promise.PURGED),
  PURGE_TAKES_A_ROW(Promise.PURGED),
  PURGE_LEAVES_FIRST_SEQ_BEHIND(Promise.PURGED);

  final Promise breaks;

  Plant(Promise breaks) {
    this.breaks = breaks;
  }

  void into(History history) {
    List<Event> events = history.events;
    switch (this) {
      case ONE_COPY_TOO_MANY ->
          replace(
              events,
              e -> e.is("read") && e.count() > 1,
              e -> copy(e, e.pos(), e.count() + 1, false, 0));
      case WRONG_FOR_A_WHILE -> {
        // The end is right, but one row comes a position too soon.
        Event insert =
            last(events, e -> e.lane().table() == Table.ORDERS && e.is("insert") && e.exact());
        Event earlier = last(events, e -> e.lane().equals(insert.lane()) && e.pos() < insert.pos());
        replace(events, insert::equals, e -> copy(e, earlier.pos(), e.count(), true, 0));
      }
      case EXACT_DURING_COPY ->
          replace(
              events,
              e -> e.lane().table() == Table.ORDERS && e.is("read") && e.last() && !e.exact(),
              e -> copy(e, e.pos(), e.count(), true, 0));
      case LOST_TRUNCATE_OR_DELETE ->
          events.remove(
              last(
                  events,
                  e -> e.lane().table() == Table.EMPTIED && (e.is("truncate") || e.is("delete"))));
      case LOST_EARLY_EVENT ->
          history.early.remove(
              last(
                  history.early,
                  e ->
                      e.isBusiness()
                          && history.excuses.stream()
                              .noneMatch(one -> one.positions().holds(e.pos()))));
      case EVENT_IN_BOTH_TOPICS -> history.early.add(last(events, Event::isBusiness));
      case ROLLED_BACK_BUT_EMITTED -> {
        long pos = last(events, Event::isBusiness).pos();
        replace(
            history.sent,
            s -> s.stamp() != null && s.stamp().pos() == pos,
            s -> new Sent(s.receipt(), s.steps(), Sent.Answer.ROLLED_BACK, s.answerMillis(), null));
      }
      case NEEDLESS_GAP ->
          replace(history.claims, Claim::live, c -> c.with(new Stretch(0, c.pos())));
      case GAP_ANNOUNCED_LATE -> {
        Claim live = last(history.claims, c -> c.lane().table() == Table.PEOPLE);
        history.claims.replaceAll(
            c -> c.lane().equals(live.lane()) && c.pos() < live.pos() ? c.with(null) : c);
      }
      case SWAPPED_RECORDS -> events.add(events.removeFirst());
      case DIFFERENT_RESEND -> {
        Delivery sent = history.committed.getFirst();
        history.uncommitted.add(
            new Delivery(sent.id(), sent.topic(), sent.partition(), sent.hash() + 1));
      }
      case REPEATED_EARLY_EVENT -> history.early.add(history.early.getLast());
      case TOO_MANY_CONNECTIONS ->
          history.burdens.add(new Burden(1, Setup.MAX_CONNECTIONS + 1, 0, 0, Set.of()));
      case BLOCKED_WRITER -> history.burdens.add(new Burden(1, 1, 1_001, 0, Set.of()));
      case TABLE_LOCK -> history.burdens.add(new Burden(1, 1, 0, 0, Set.of("ShareLock")));
      case LATE_EVENT -> events.replaceAll(e -> copy(e, e.pos(), e.count(), e.exact(), 5_100));
      case PROGRESS_AHEAD_OF_OUTPUT ->
          replace(history.claims, Claim::live, c -> copy(c, c.seq() + 1, c.firstSeq(), c.gap()));
      case UNANNOUNCED_COLUMN ->
          history.shapes.removeIf(s -> s.columns().size() > Table.COLUMNS.size());
      case WRONG_EXIT_CODE ->
          replace(
              history.outcomes,
              o -> o.exit() == 2,
              o -> new Outcome(o.command(), 2, o.expectedText(), 1, o.output()));
      case PASSWORD_IN_LOG -> history.diagnostics.add("cannot log in as capture:" + Conduct.SECRET);
      case EXCLUDED_VALUE_IN_JOURNAL ->
          history.topicsWithExcludedNotes.add(history.setup.topic("_journal"));
      case LINGERING_PUBLISHING_LOCK -> history.burdens.add(new Burden(1, 1, 0, 1_001, Set.of()));
      case FAILED_WRITE -> history.writeErrors.add("canceling statement due to lock timeout");
      case EXACT_WITHHELD ->
          replace(
              events,
              last(events, Event::exact)::equals,
              e -> copy(e, e.pos(), e.count(), false, 0));
      case REPAIR_TAKES_A_ROW_AWAY_FOR_A_WHILE -> {
        Event read =
            events.stream()
                .filter(e ->
                    e.lane().table() == Table.PARCELS
                        && e.is("read")
                        && "repair".equals(e.origin()))
                .findFirst()
                .orElseThrow();
        events.add(correction(read, 0, read.pos(), "delete", read.after(), null));
        events.add(correction(read, 0, read.pos() + 1, "read", null, read.after()));
      }
      case HIDDEN_DDL_FOUND_LATE -> {
        // The lane is still live, with its old rows, when the excuse has run out.
        List<Step> rewrite =
            List.of(new Step.Rewrite(Table.IDLE, "unseen", Step.Triggers.OFF_IN_SESSION));
        Claim live = last(history.claims, c -> c.lane().table() == Table.IDLE);
        history.sent.add(
            new Sent(0, rewrite, Sent.Answer.ACKNOWLEDGED, 0, new Sent.Stamp(0, live.pos() - 1)));
        history.excuses.add(
            new Excuse(
                Excuse.Cause.HIDDEN_DDL,
                Set.of(Table.IDLE),
                new Stretch(live.pos() - 1, live.pos() - 1)));
      }
      case NEEDLESS_TRUNCATE ->
          events.add(truncateAfter(last(events, e -> e.lane().table() == Table.ORDERS), 1));
      case NEEDLESS_REPAIR -> history.disturbed.remove(Table.SCANS);
      case NEEDLESS_JUMP ->
          events.add(truncateAfter(last(events, e -> e.lane().table() == Table.ORDERS), 2));
      case POS_FALLS_AFTER_A_LOST_TOPIC -> {
        Event end = last(events, e -> e.lane().table() == Table.ORDERS);
        history.excuses.add(
            new Excuse(Excuse.Cause.LOST_TOPIC, Set.of(Table.ORDERS), new Stretch(0, end.pos())));
        events.add(truncateAfter(end, 2).at(end.pos() - 1));
      }
      case ABANDONED_RECORD -> {
        Delivery sent = history.committed.getFirst();
        history.uncommitted.add(
            new Delivery(new Delivery.Id(sent.id().lane(), false, 0, 0), sent.topic(), 0, 0));
      }
      case PURGE_MISSES_EARLY ->
          history.purges.replaceAll(p ->
              new Purge(
                  p.holdersBefore(),
                  Set.of(history.setup.topic("early")),
                  p.events(),
                  p.progress()));
      case PURGE_MISSES_THE_TABLE ->
          history.purges.replaceAll(p ->
              p.with(
                  Stream.concat(
                          events.stream().filter(e -> e.lane().table() == Purge.TABLE),
                          p.events().stream())
                      .toList()));
      case PURGE_TAKES_A_ROW ->
          history.purges.replaceAll(p -> p.with(p.events().subList(0, p.events().size() - 1)));
      case PURGE_LEAVES_FIRST_SEQ_BEHIND ->
          history.purges.replaceAll(p -> {
            Map<Lane, Claim> progress = new HashMap<>(p.progress());
            progress.replaceAll((_, c) -> copy(c, c.seq(), 1, c.gap()));
            List<Event> rows = p.events().stream().filter(e -> !e.is("truncate")).toList();
            return new Purge(p.holdersBefore(), p.holdersAfter(), rows, progress);
          });
      case FIRST_SEQ_TOO_HIGH ->
          replace(history.claims, Claim::live, c -> copy(c, c.seq(), c.seq(), c.gap()));
    }
  }

  private static <T> T last(List<T> list, Predicate<T> wanted) {
    return list.reversed().stream().filter(wanted).findFirst().orElseThrow();
  }

  private static <T> void replace(List<T> list, Predicate<T> wanted, UnaryOperator<T> change) {
    T first = list.stream().filter(wanted).findFirst().orElseThrow();
    list.set(list.indexOf(first), change.apply(first));
  }

  private static Event copy(Event e, long pos, long count, boolean exact, long delayMillis) {
    return new Event(
        e.lane(),
        e.seq(),
        e.part(),
        pos,
        e.op(),
        count,
        e.before(),
        e.after(),
        e.txid(),
        e.origin(),
        e.last(),
        exact,
        e.key(),
        e.brokerMillis(),
        e.arrivalMillis() + delayMillis);
  }

  private static Event truncateAfter(Event e, int step) {
    return correction(e, step, e.pos() + 1, "truncate", null, null);
  }

  private static Event correction(Event e, int step, long pos, String op, Row before, Row after) {
    return new Event(
        e.lane(),
        e.seq() + step,
        0,
        pos,
        op,
        1,
        before,
        after,
        null,
        "repair",
        true,
        false,
        null,
        0,
        0);
  }

  private static Claim copy(Claim c, long seq, long firstSeq, Stretch gap) {
    return new Claim(
        c.lane(),
        c.pos(),
        c.state(),
        c.generation(),
        seq,
        firstSeq,
        c.earlySeq(),
        c.rows(),
        c.digest(),
        gap,
        c.eventsTo());
  }
}

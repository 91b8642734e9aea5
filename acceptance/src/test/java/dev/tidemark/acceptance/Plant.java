package dev.tidemark.acceptance;

import dev.tidemark.acceptance.history.Arrival;
import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Outcome;
import dev.tidemark.acceptance.history.Purge;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.promises.Conduct;
import dev.tidemark.acceptance.promises.Promise;
import dev.tidemark.checker.evidence.Report;
import java.util.List;
import java.util.Set;

/**
 * Faults to plant in a sound history, each with the promise that it breaks. Those in the output are
 * in the checker's own PlantedFaultsTest.
 */
enum Plant {
  ACKNOWLEDGED_BUT_NOT_LOGGED(Promise.SOUND_TRIAL),
  CHECKER_OBJECTS(Promise.OUTPUT),
  TOO_MANY_CONNECTIONS(Promise.HARMLESS),
  BLOCKED_WRITER(Promise.HARMLESS),
  TABLE_LOCK(Promise.HARMLESS),
  LINGERING_PUBLISHING_LOCK(Promise.HARMLESS),
  FAILED_WRITE(Promise.HARMLESS),
  LATE_EVENT(Promise.PROMPT),
  WRONG_EXIT_CODE(Promise.COMMANDS),
  PASSWORD_IN_LOG(Promise.DISCREET),
  EXCLUDED_VALUE_IN_JOURNAL(Promise.DISCREET),
  COMPACTION_LOSES_A_TABLE(Promise.COMPACTED),
  PURGE_MISSES_EARLY(Promise.PURGED),
  PURGE_MISSES_THE_TABLE(Promise.PURGED),
  PURGE_TAKES_A_ROW(Promise.PURGED),
  PURGE_LEAVES_FIRST_SEQ_BEHIND(Promise.PURGED);

  final Promise breaks;

  Plant(Promise breaks) {
    this.breaks = breaks;
  }

  void into(History history) {
    switch (this) {
      case ACKNOWLEDGED_BUT_NOT_LOGGED ->
          history.sent.add(new Sent(0, List.of(), Sent.Answer.ACKNOWLEDGED, 0, null));
      case CHECKER_OBJECTS -> history.output = history.outputWithoutCauses;
      case TOO_MANY_CONNECTIONS ->
          history.burdens.add(new Burden(1, Setup.MAX_CONNECTIONS + 1, 0, 0, Set.of()));
      case BLOCKED_WRITER -> history.burdens.add(new Burden(1, 1, 1_001, 0, Set.of()));
      case TABLE_LOCK -> history.burdens.add(new Burden(1, 1, 0, 0, Set.of("ShareLock")));
      case LINGERING_PUBLISHING_LOCK -> history.burdens.add(new Burden(1, 1, 0, 1_001, Set.of()));
      case FAILED_WRITE -> history.writeErrors.add("canceling statement due to lock timeout");
      case LATE_EVENT ->
          history.arrivals.replaceAll(
              (_, at) -> new Arrival(at.brokerMillis(), at.consumerMillis() + 5_100));
      case WRONG_EXIT_CODE ->
          history.outcomes.replaceAll(o ->
              o.exit() == 2 ? new Outcome(o.command(), 2, o.expectedText(), 1, o.output()) : o);
      case PASSWORD_IN_LOG -> history.diagnostics.add("cannot log in as capture:" + Conduct.SECRET);
      case EXCLUDED_VALUE_IN_JOURNAL ->
          history.topicsWithExcludedNotes.add(history.setup.topic("_journal"));
      case COMPACTION_LOSES_A_TABLE -> history.lastByKey.put(Table.ORDERS, List.of());
      case PURGE_MISSES_EARLY ->
          history.purges.replaceAll(p ->
              new Purge(
                  p.holdersBefore(),
                  Set.of(history.setup.topic("early")),
                  p.records(),
                  p.progress()));
      case PURGE_MISSES_THE_TABLE ->
          history.purges.replaceAll(p ->
              p.with(
                  p.records().stream()
                      .map(f -> new Purge.Found(f.lane(), f.record(), true))
                      .toList()));
      case PURGE_TAKES_A_ROW ->
          history.purges.replaceAll(p -> p.with(p.records().subList(0, p.records().size() - 1)));
      case PURGE_LEAVES_FIRST_SEQ_BEHIND ->
          history.purges.replaceAll(p ->
              new Purge(
                  p.holdersBefore(),
                  p.holdersAfter(),
                  p.records().stream().filter(f -> !f.record().truncates()).toList(),
                  p.progress().stream().map(Plant::fromTheStart).toList()));
    }
  }

  private static Report fromTheStart(Report r) {
    return new Report(
        r.epoch(),
        r.pos(),
        r.previousPos(),
        r.state(),
        r.generation(),
        r.seq(),
        1,
        r.earlySeq(),
        r.rows(),
        r.digest(),
        r.waiting(),
        r.gapFrom(),
        r.gapTo(),
        r.eventsTo(),
        r.byPage(),
        r.alterations());
  }
}

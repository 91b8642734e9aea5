package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Outcome;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Setup;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/** P4, P5, exit codes, and that diagnostics hold no secret. */
public final class Conduct {
  /** Every note in a row, and the source's password, has this in it. */
  public static final String SECRET = "s3cr3t";

  private static final long MAX_BLOCKED_MILLIS = 1_000;
  private static final long MAX_LAG_MILLIS = 5_000;

  /**
   * A read's, and that of adding a table to the publication. Neither conflicts with a write, but
   * the second holds up DDL and vacuum, and so must be brief.
   */
  private static final Set<String> HARMLESS_LOCKS =
      Set.of("AccessShareLock", "ShareUpdateExclusiveLock");

  private Conduct() {}

  static void check(History history, Verdict verdict) {
    checkHarm(history, verdict);
    checkLag(history, verdict);
    checkExclusion(history, verdict);
    for (Outcome outcome : history.outcomes) {
      if (outcome.exit() != outcome.expectedExit()
          || !outcome.output().contains(outcome.expectedText())) {
        verdict.broken(Promise.COMMANDS, "%s", outcome);
      }
    }
    history.diagnostics.stream()
        .flatMap(String::lines)
        .filter(line -> line.contains(SECRET))
        .forEach(line -> verdict.broken(Promise.DISCREET, "%s", line));
  }

  private static void checkExclusion(History history, Verdict verdict) {
    history.topicsWithExcludedNotes.forEach(
        topic -> verdict.broken(Promise.DISCREET, "an excluded value is in %s", topic));
    // With several brokers, staged chunks go to _chunks, and _staging may never be used.
    for (List<String> topics : List.of(List.of("_journal"), List.of("_staging", "_chunks"))) {
      if (topics.stream().map(history.setup::topic).noneMatch(history.topicsWithNotes::contains)) {
        verdict.broken(Promise.SOUND_TRIAL, "no value could be seen in %s", topics);
      }
    }
  }

  private static void checkHarm(History history, Verdict verdict) {
    history.writeErrors.forEach(
        error -> verdict.broken(Promise.HARMLESS, "a write failed: %s", error));
    history.harms.forEach(harm -> verdict.broken(Promise.HARMLESS, "%s", harm));
    for (Burden burden : history.burdens) {
      if (burden.connections() > Setup.MAX_CONNECTIONS
          || burden.blockedMillis() > MAX_BLOCKED_MILLIS
          || burden.publishingMillis() > MAX_BLOCKED_MILLIS
          || !HARMLESS_LOCKS.containsAll(burden.lockModes())) {
        verdict.broken(Promise.HARMLESS, "%s", burden);
      }
      if (burden.connections() == 0) {
        verdict.broken(Promise.SOUND_TRIAL, "Tidemark was never seen in the source: %s", burden);
      }
      verdict.peak("most connections", burden.connections());
      verdict.peak("longest block in ms", burden.blockedMillis());
      verdict.peak("longest publishing lock in ms", burden.publishingMillis());
    }
  }

  private static void checkLag(History history, Verdict verdict) {
    NavigableMap<Long, Sent> log = history.log();
    for (Event event : history.events) {
      Sent sent = event.isBusiness() ? log.get(event.pos()) : null;
      if (sent == null) {
        continue;
      }
      // A record is appended before its transaction ends, so this is the least that is Tidemark's.
      long brokerLagMillis = event.brokerMillis() - sent.answerMillis();
      verdict.peak("worst lag in ms", event.arrivalMillis() - sent.answerMillis());
      verdict.peak("worst lag at the broker in ms", brokerLagMillis);
      if (history.calms.stream().anyMatch(calm -> calm.holds(sent.answerMillis()))) {
        long lagMillis = event.arrivalMillis() - sent.answerMillis();
        verdict.count("calm events", 1);
        verdict.peak("worst calm lag in ms", lagMillis);
        verdict.peak("worst calm lag at the broker in ms", brokerLagMillis);
        if (lagMillis >= MAX_LAG_MILLIS) {
          verdict.broken(
              Promise.PROMPT,
              "%d ms late, and %d ms at the broker: %s",
              lagMillis,
              brokerLagMillis,
              event);
        }
      }
    }
  }
}

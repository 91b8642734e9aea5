package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Arrival;
import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Outcome;
import dev.tidemark.acceptance.history.Sent;
import java.util.List;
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

  static void check(History history, Assessment assessment) {
    checkHarm(history, assessment);
    checkLag(history, assessment);
    checkExclusion(history, assessment);
    for (Outcome outcome : history.outcomes) {
      if (outcome.exit() != outcome.expectedExit()
          || !outcome.output().contains(outcome.expectedText())) {
        assessment.broken(Promise.COMMANDS, "%s", outcome);
      }
    }
    history.diagnostics.stream()
        .flatMap(String::lines)
        .filter(line -> line.contains(SECRET))
        .forEach(line -> assessment.broken(Promise.DISCREET, "%s", line));
  }

  private static void checkExclusion(History history, Assessment assessment) {
    history.topicsWithExcludedNotes.forEach(
        topic -> assessment.broken(Promise.DISCREET, "an excluded value is in %s", topic));
    // With several brokers, staged chunks go to _chunks, and _staging may never be used.
    for (List<String> topics : List.of(List.of("_journal"), List.of("_staging", "_chunks"))) {
      if (topics.stream().map(history.setup::topic).noneMatch(history.topicsWithNotes::contains)) {
        assessment.broken(Promise.SOUND_TRIAL, "no value could be seen in %s", topics);
      }
    }
  }

  private static void checkHarm(History history, Assessment assessment) {
    history.writeErrors.forEach(
        error -> assessment.broken(Promise.HARMLESS, "a write failed: %s", error));
    history.harms.forEach(harm -> assessment.broken(Promise.HARMLESS, "%s", harm));
    for (Burden burden : history.burdens) {
      if (burden.connections() > history.setup.maxConnections()
          || burden.blockedMillis() > MAX_BLOCKED_MILLIS
          || burden.publishingMillis() > MAX_BLOCKED_MILLIS
          || !HARMLESS_LOCKS.containsAll(burden.lockModes())) {
        assessment.broken(Promise.HARMLESS, "%s", burden);
      }
      if (burden.connections() == 0) {
        assessment.broken(Promise.SOUND_TRIAL, "Tidemark was never seen in the source: %s", burden);
      }
      assessment.peak("most connections", burden.connections());
      assessment.peak("longest block in ms", burden.blockedMillis());
      assessment.peak("longest publishing lock in ms", burden.publishingMillis());
    }
  }

  private static void checkLag(History history, Assessment assessment) {
    for (Sent sent : history.log().values()) {
      Arrival arrival = history.arrivals.get(sent.stamp().pos());
      if (arrival == null) {
        continue;
      }
      long lagMillis = arrival.consumerMillis() - sent.answerMillis();
      // A record is appended before its transaction ends, so this is the least that is Tidemark's.
      long brokerLagMillis = arrival.brokerMillis() - sent.answerMillis();
      assessment.peak("worst lag in ms", lagMillis);
      assessment.peak("worst lag at the broker in ms", brokerLagMillis);
      if (history.calms.stream().anyMatch(calm -> calm.holds(sent.answerMillis()))) {
        assessment.count("calm commits", 1);
        assessment.peak("worst calm lag in ms", lagMillis);
        assessment.peak("worst calm lag at the broker in ms", brokerLagMillis);
        if (lagMillis >= MAX_LAG_MILLIS) {
          assessment.broken(
              Promise.PROMPT,
              "%d ms late, and %d ms at the broker: %s",
              lagMillis,
              brokerLagMillis,
              sent.stamp());
        }
      }
    }
  }
}

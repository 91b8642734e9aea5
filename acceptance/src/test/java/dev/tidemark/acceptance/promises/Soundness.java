package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Bag;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Model;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.checker.Verdict;

/** A trial that passes must have had a true history, and must have tested something. */
final class Soundness {
  private Soundness() {}

  static void check(History history, Assessment assessment) {
    checkWriters(history, assessment);
    Verdict output = history.output;
    assessment.count("records", output.records());
    assessment.count("resends", output.resends());
    assessment.count("tables with gaps", output.gaps());
    requireSome("exact comparisons", output.positions(), assessment);
    requireSome("changes matched to events", output.events(), assessment);
    requireSome("early events", output.early(), assessment);
    requireSome("calm commits", 0, assessment);
    if (!history.strikes.isEmpty()) {
      requireSome("faults amid an uncapped copy", history.strikesThatMet, assessment);
    }
    // Every trial asks for a repair or rewrites a table, which the checker must not take for
    // granted.
    if (history.outputWithoutCauses.findings().stream()
        .noneMatch(finding -> finding.endsWith("without a cause"))) {
      assessment.broken(
          Promise.SOUND_TRIAL, "the checker needs no causes: %s", history.outputWithoutCauses);
    }
  }

  private static void requireSome(String figure, long amount, Assessment assessment) {
    if (assessment.count(figure, amount) == 0) {
      assessment.broken(Promise.SOUND_TRIAL, "no %s", figure);
    }
  }

  private static void checkWriters(History history, Assessment assessment) {
    for (Sent sent : history.sent) {
      assessment.count("transactions " + sent.answer(), 1);
      if (sent.answer()
          == (sent.stamp() == null ? Sent.Answer.ACKNOWLEDGED : Sent.Answer.ROLLED_BACK)) {
        assessment.broken(
            Promise.SOUND_TRIAL, "the source's log contradicts its answer to %d", sent.receipt());
      }
    }
    Model model = new Model();
    history.log().values().forEach(sent -> sent.steps().forEach(model::apply));
    history.finalRows.forEach((table, rows) -> {
      Bag<Row> surplus = model.rows(table);
      rows.forEach(row -> surplus.add(row, -1));
      if (!surplus.isEmpty()) {
        assessment.broken(
            Promise.SOUND_TRIAL, "%s is not what the writers sent: %s", table, surplus);
      }
    });
  }
}

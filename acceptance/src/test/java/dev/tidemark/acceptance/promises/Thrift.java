package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Excuse;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import java.util.List;

/** A fault costs only time: nothing is emptied or read again without a cause. */
final class Thrift {
  private Thrift() {}

  static void check(History history, Verdict verdict) {
    for (Lane lane : History.lanes()) {
      checkTruncates(history, lane, verdict);
      long disturbedPos = history.disturbed.getOrDefault(lane.table(), Long.MAX_VALUE);
      boolean wasLive = false;
      for (Claim claim : history.claimsOf(lane)) {
        if (claim.pos() < disturbedPos
            && !claim.live()
            && (wasLive || claim.state().equals("repairing"))) {
          verdict.broken(Promise.THRIFTY, "read again without a cause: %s", claim);
        }
        wasLive |= claim.live();
      }
    }
  }

  private static void checkTruncates(History history, Lane lane, Verdict verdict) {
    List<Long> causes =
        history.log().entrySet().stream()
            .filter(sent ->
                sent.getValue().steps().stream()
                    .anyMatch(step -> step.table() == lane.table() && step.altersRows()))
            .map(sent -> sent.getKey())
            .toList();
    int truncates = 0;
    for (Event event : history.eventsOf(lane)) {
      if (event.is("truncate")
          && !history.excuses(Excuse.Cause.LOST_TOPIC, lane.table(), event.pos())
          && ++truncates > causes.stream().filter(pos -> pos <= event.pos()).count()) {
        verdict.broken(Promise.THRIFTY, "a truncate without a cause: %s", event);
      }
    }
  }
}

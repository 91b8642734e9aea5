package dev.tidemark.source.gate;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.GateHistory.Step;
import java.util.List;

/**
 * How the log that a relay is about to read relates to the journal.
 *
 * @param startPos it reads the commits above this
 * @param sharedPos some shard has this very log up to here, so a relay has followed it that far
 * @param headPos the furthest that any shard has of any log; higher if a failover has lost commits
 */
public record LogStretch(long startPos, long sharedPos, long headPos) {
  boolean followsGap() {
    return sharedPos < startPos;
  }

  /**
   * Those of the record's steps that hold in this log, which is of the source's run {@code boot}.
   */
  List<Step> stepsOf(GateHistory history, long boot) {
    Gate latest = history.latest();
    boolean unjournaled = history.boot() != boot && history.lastPos() > sharedPos;
    Step ended = history.ended();
    if (ended != null && ended.pos() > sharedPos) {
      return onlyShut(ended);
    }
    if (latest == null) {
      return history.steps();
    }
    if (history.unproved() && followsGap()) {
      return onlyShut(new Step(0, latest.doubted()));
    }
    if ((followsGap() && (latest.guards() || latest.closed()))
        || (unjournaled && (headPos > sharedPos || followsGap()))) {
      return onlyShut(history.steps().getLast());
    }
    if (!unjournaled) {
      return history.steps();
    }
    // No merger has seen the others. If this log has their causes, they are made again.
    List<Step> proved = history.steps().stream().filter(step -> step.pos() <= sharedPos).toList();
    if (proved.isEmpty()) {
      return onlyShut(history.steps().getLast());
    }
    Step last = proved.getLast();
    // A first gate may rest on records that are gone by now, and no log has those.
    return last.gate() != null || last.open() || last.born()
        ? proved
        : onlyShut(history.steps().get(proved.size()));
  }

  /** No relay decides a journaled transaction again, so those leave no trace in the gate. */
  private List<Step> onlyShut(Step step) {
    return List.of(
        new Step(0, requireNonNull(step.gate()).shutUntil(Math.max(startPos, sharedPos))));
  }
}

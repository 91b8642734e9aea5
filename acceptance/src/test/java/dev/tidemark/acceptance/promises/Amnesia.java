package dev.tidemark.acceptance.promises;

import static dev.tidemark.acceptance.history.Excuse.Cause.LOST_CHECKPOINTS_AND_JOURNAL;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Excuse;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Stretch;
import java.util.HashMap;
import java.util.Map;

/**
 * With checkpoints and journal both gone, nothing says how far output had come. So the truncate may
 * have too low a position, and the gap no beginning. This supplies both, and the other checks then
 * apply in full.
 */
final class Amnesia {
  private Amnesia() {}

  static History mend(History recorded, Verdict verdict) {
    History history = recorded.copy();
    Map<Lane, Event> latest = new HashMap<>();
    history.events.replaceAll(event -> {
      Event previous = latest.put(event.lane(), event);
      boolean falls =
          previous != null
              && event.is("truncate")
              && event.seq() > previous.seq() + 1
              && event.pos() <= previous.pos()
              && history.excuses(LOST_CHECKPOINTS_AND_JOURNAL, event.lane().table(), event.pos());
      if (!falls) {
        return event;
      }
      verdict.count("fallen truncates", 1);
      latest.put(event.lane(), event.at(previous.pos() + 1));
      return latest.get(event.lane());
    });
    for (Excuse excuse : history.excuses) {
      if (excuse.cause() == LOST_CHECKPOINTS_AND_JOURNAL) {
        history.claims.replaceAll(claim -> bounded(claim, excuse.positions()));
      }
    }
    return history;
  }

  private static Claim bounded(Claim claim, Stretch loss) {
    Stretch gap = claim.gap();
    return gap != null && gap.from() == 0 && loss.holds(gap.to())
        ? claim.with(new Stretch(loss.from(), gap.to()))
        : claim;
  }
}

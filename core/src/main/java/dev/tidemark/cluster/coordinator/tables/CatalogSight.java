package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.source.Session;
import java.util.List;

/**
 * Tells whether a look at the source's catalog is as new as a table's lanes. A commit reaches the
 * mergers before any snapshot sees it, by as long as it waits for a synchronous standby.
 */
final class CatalogSight {
  private final Session session;
  private final Token token;

  /** Call it before the look. */
  CatalogSight(Session session) {
    this.session = session;
    token = session.token();
  }

  Token token() {
    return token;
  }

  boolean isBehind(List<LaneProgress> lanes) {
    return lanes.stream()
        .mapToLong(LaneProgress::alteredBy)
        .anyMatch(txid -> txid != 0 && !token.sees(txid) && exists(txid));
  }

  /** An id of a former history may not have been handed out yet, and must not be waited for. */
  private boolean exists(long txid) {
    if (txid < token.end()) {
      return true;
    }
    // A token ends after the latest transaction that has finished, so one is made to.
    session.mark(List.of(new Mark.Heartbeat(token, 0).encode()));
    return txid < session.token().end();
  }
}

package dev.tidemark.merge.merger;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.RollCall;
import java.util.List;

/**
 * Finds the position for which a heartbeat's roll call holds. That is the last commit that its
 * token saw with all before it, as one that it did not see may have made a table.
 */
final class RollCalls {
  /** Reached only while there is no coordinator, when the oldest have long been visible. */
  private static final int MOST_COMMITS = 20_000;

  private final PackedCommits unseen = new PackedCommits();
  private RollCall latest = RollCall.NONE;

  void begin(Entry.Begin transaction) {
    if (unseen.size() == MOST_COMMITS) {
      unseen.removeFirst();
    }
    unseen.add(transaction);
  }

  void take(Token token, List<String> absent) {
    while (unseen.size() > 0 && token.sees(unseen.getFirst().txid())) {
      Entry.Begin seen = unseen.removeFirst();
      latest = new RollCall(seen.pos(), seen.commitMicros(), absent);
    }
  }

  /** The log has broken off, and may go on with other positions and transactions. */
  void forget() {
    unseen.clear();
    latest = RollCall.NONE;
  }

  RollCall latest() {
    return latest;
  }
}

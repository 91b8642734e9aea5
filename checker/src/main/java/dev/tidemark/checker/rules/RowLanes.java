package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.Spool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Which lane each row of a table is in. Consumers are told only that it follows from the row's key,
 * so it is learnt from the output.
 */
final class RowLanes {
  private final int lanes;
  private final Evidence.Context context;
  private final Map<Long, Integer> byKey = new HashMap<>();

  RowLanes(int lanes, Evidence.Context context) {
    this.lanes = lanes;
    this.context = context;
  }

  void learn(int lane, Spool.Reader records, Consumer<String> broken) {
    if (lanes == 1) {
      return;
    }
    for (Received next = Received.next(records); next != null; next = Received.next(records)) {
      for (long row : new long[] {next.before(), next.after()}) {
        // Where causes are not declared, the table may have been given another key.
        if (row != RowIdentity.NONE && !place(row, lane) && context.causes().complete()) {
          broken.accept("a row of seq " + next.seq() + " in lane " + lane + " is in two lanes");
        }
      }
    }
  }

  private boolean place(long row, int lane) {
    return byKey.merge(
            context.keys().applyAsLong(row), lane, (old, _) -> old == lane ? lane : lanes)
        == lane;
  }

  boolean isPlaced(long row) {
    return of(row) < lanes;
  }

  /** For a row that has been seen in no lane, or in two, it is the number after the last lane's. */
  int of(long row) {
    return lanes == 1 ? 0 : byKey.getOrDefault(context.keys().applyAsLong(row), lanes);
  }
}

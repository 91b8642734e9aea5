package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds back the start of a debezium table that has just lost its key, as a migration may add the
 * next one in a later commit. That spares its sinks the deletes and the copy in between, after
 * which they would go by the {@linkplain LostKeys former key}. The table's events go to early
 * meanwhile, so one that has no events until it is started does not wait. Each coordinator begins
 * the wait anew.
 */
final class AwaitedKeys {
  private static final long WAIT_MILLIS = 60_000;
  private static final long REST_MILLIS = 1000;

  private final Map<TableName, Wait> waits = new HashMap<>();

  /** {@code barrier} is the end of the last token before its time was up. */
  private record Wait(long basis, long untilMillis, long barrier) {}

  /** The decision, unless it is a start that must wait. */
  Decision review(
      PendingTable table, Decision decision, LostKeys lost, Token token, long nowMillis) {
    if (!(decision.mark() instanceof Mark.Start start)) {
      return decision;
    }
    Shape next = start.capture().shape();
    // No migration brings back a key that the config has excluded.
    if (table.lanes().stream().anyMatch(LaneProgress::awaitsStart)
        || table.lanes().stream().noneMatch(lane -> mayLoseItsKey(lane, next))
        || lost.of(table, start.capture())
            .filter(key -> Collections.disjoint(key.columns(), next.omitted()))
            .isEmpty()) {
      return decision;
    }

    Wait wait = waits.get(table.name());
    if (wait == null || wait.basis() != table.basis()) {
      wait = new Wait(table.basis(), nowMillis + WAIT_MILLIS, token.end());
    } else if (nowMillis < wait.untilMillis()) {
      wait = new Wait(wait.basis(), wait.untilMillis(), token.end());
    }
    waits.put(table.name(), wait);
    // An open transaction may be building the key's index, and no copy could begin before its end.
    return nowMillis < wait.untilMillis() || !token.seesAllBelow(wait.barrier())
        ? new Decision(decision.placement(), null, REST_MILLIS)
        : decision;
  }

  void forget(TableName table) {
    waits.remove(table);
  }

  private static boolean mayLoseItsKey(LaneProgress lane, Shape next) {
    return lane.state() == TableState.PENDING
        && lane.hasRowsInKeyedSinks()
        && requireNonNull(lane.settings()).formerKey() == null
        && lane.relation() == next.relation();
  }
}

package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds back the start of a debezium table that has lost its key, as a migration may add the next
 * one in a later commit. A copy in between would delete every key and emit rows with none, which a
 * sink that goes by key never gets past. The table's events go to early meanwhile.
 *
 * <p>Nothing shows that no key will come, so the wait ends by the clock. Each coordinator begins it
 * anew.
 */
final class AwaitedKeys {
  private static final long WAIT_MILLIS = 60_000;
  private static final long REST_MILLIS = 1000;

  private final Map<TableName, Wait> waits = new HashMap<>();

  private record Wait(long basis, long untilMillis) {}

  /** The decision, unless it is a start that must wait. */
  Decision review(PendingTable table, Decision decision, ToldShapes told, long nowMillis) {
    if (!(decision.mark() instanceof Mark.Start start)
        || table.lanes().stream().noneMatch(lane -> mayLoseItsKey(lane, start.capture()))) {
      return decision;
    }
    Wait wait = waits.get(table.name());
    if (wait == null || wait.basis() != table.basis()) {
      boolean lost =
          told.of(table.name())
              .filter(last -> mayRegain(last, start.capture().shape()))
              .isPresent();
      wait = new Wait(table.basis(), lost ? nowMillis + WAIT_MILLIS : nowMillis);
      waits.put(table.name(), wait);
    }
    return nowMillis < wait.untilMillis()
        ? new Decision(decision.placement(), null, REST_MILLIS)
        : decision;
  }

  void forget(TableName table) {
    waits.remove(table);
  }

  private static boolean mayLoseItsKey(LaneProgress lane, Capture next) {
    return next.shape().key().isEmpty()
        && !next.settings().format().hasTruncate()
        && lane.state() == TableState.PENDING
        && lane.settings() != null
        && !lane.settings().format().hasTruncate()
        && lane.relation() == next.shape().relation();
  }

  /** No migration brings back a key that the config has excluded. */
  private static boolean mayRegain(Shape last, Shape present) {
    return !last.key().isEmpty()
        && last.key().stream().map(last.names()::get).noneMatch(present.omitted()::contains);
  }
}

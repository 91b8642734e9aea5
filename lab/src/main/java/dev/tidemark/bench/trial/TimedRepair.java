package dev.tidemark.bench.trial;

import dev.tidemark.config.Config;
import dev.tidemark.control.Control;
import dev.tidemark.control.Remedy;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import java.time.Duration;
import java.util.List;

/** Does what {@code tidemark resnapshot --all} does, and waits until every table is live again. */
final class TimedRepair {
  private static final Duration LOOK = Duration.ofMillis(50);

  private TimedRepair() {}

  static double seconds(Config config, Duration patience) throws InterruptedException {
    try (Control control = new Control(config)) {
      List<Placement> tables = control.tables(List.of());
      long startNanos = System.nanoTime();
      // Once this returns, the view shows no table as live that has yet to be read again.
      control.resnapshot(tables, Remedy.REPAIR, patience);
      ProgressView progress = control.pipeline().progress();
      for (Placement table : tables) {
        while (progress.lanes(table).stream().anyMatch(lane -> lane.state() != TableState.LIVE)) {
          if (System.nanoTime() - startNanos > patience.toNanos()) {
            throw new IllegalStateException(table.table() + " was not repaired in time");
          }
          Thread.sleep(LOOK);
        }
      }
      return (System.nanoTime() - startNanos) / 1e9;
    }
  }
}

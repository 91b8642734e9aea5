package dev.tidemark.control;

import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.TopicReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Finds the tables whose fresh copy has run into the loss that it was meant to cure. A merger
 * learns that an idle table's topic was deleted only once that is made again, and then heeds no
 * earlier mark.
 */
record LateLosses(ProgressView progress, TopicReader topics) {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Call once the mergers have met the marks of this fresh copy. */
  List<Placement> among(List<Placement> tables, Remedy remedy) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (Placement table : tables) {
      while (System.nanoTime() - deadlineNanos < 0
          && progress.lanes(table).stream().anyMatch(this::mayYetFail)) {
        LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
      }
    }
    return tables.stream().filter(table -> needsAgain(progress.lanes(table), remedy)).toList();
  }

  private boolean mayYetFail(LaneProgress lane) {
    return (lane.state() == TableState.PENDING || lane.beingRead())
        && lane.seq() > lane.placement().baseSeq()
        && !hasRecords(lane);
  }

  /** The word that the sinks are empty holds only until they can have had a record. */
  private boolean needsAgain(List<LaneProgress> lanes, Remedy remedy) {
    return Ask.FRESH.isMadeBy(lanes)
        && (remedy == Remedy.FRESH || lanes.stream().noneMatch(this::hasRecords));
  }

  private boolean hasRecords(LaneProgress lane) {
    AtomicBoolean found = new AtomicBoolean();
    topics.read(lane.placement(), lane.lane(), 0, _ -> found.getAndSet(true));
    return found.get();
  }
}

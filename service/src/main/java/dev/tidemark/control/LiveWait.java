package dev.tidemark.control;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.progress.LaneProgress;
import dev.tidemark.progress.ProgressView;
import dev.tidemark.progress.TableState;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import dev.tidemark.status.StatusReader;
import dev.tidemark.status.Units;
import dev.tidemark.table.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Waits until every included table is live.
 *
 * <p>Progress alone cannot tell: it does not know of a table that has yet to be started, and it
 * outlives the nodes. So the tables are listed in the source itself, and they count as live only
 * once the output has passed a mark written after that list was made.
 */
public final class LiveWait implements AutoCloseable {
  private static final Duration LIST_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Config config;
  private final Control control;

  public LiveWait(Config config) {
    this.config = config;
    this.control = new Control(config);
  }

  public StatusReader reader() {
    return control.reader();
  }

  /** Empty once all are live; else what stood in the way when the time ran out. */
  public Optional<String> await(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Optional<String> obstacle;
      try {
        obstacle = attempt(deadlineNanos);
      } catch (SourceException | PipelineException | IllegalStateException e) {
        obstacle = Optional.of(String.valueOf(e.getMessage()));
        LockSupport.parkNanos(POLL_INTERVAL.multipliedBy(5).toNanos());
      }
      if (obstacle.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
        return obstacle;
      }
    }
  }

  private Optional<String> attempt(long deadlineNanos) {
    List<Session.Listing> tables;
    long pos;
    try (Session session = control.connect()) {
      tables = session.list().stream().filter(table -> config.includes(table.name())).toList();
      pos = Control.present(session);
    }
    long relistNanos = System.nanoTime() + LIST_INTERVAL.toNanos();
    // Even with no time left, a healthy cluster gets the moment it needs to show itself.
    long patienceNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
    if (!control.awaitPosition(pos, Math.max(patienceNanos, deadlineNanos))) {
      return Optional.of(
          reader().read().warnings().stream()
              .findFirst()
              .orElse("the output has not caught up with the source"));
    }
    while (true) {
      Optional<String> obstacle = obstacle(tables);
      if (obstacle.isEmpty() || System.nanoTime() - Math.min(relistNanos, deadlineNanos) > 0) {
        return obstacle;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private Optional<String> obstacle(List<Session.Listing> tables) {
    Map<String, Placement> placements = reader().placements();
    ProgressView progress = reader().pipeline().progress();
    List<String> behind = new ArrayList<>();
    for (Session.Listing table : tables) {
      Placement placement = placements.get(table.name().toString());
      List<LaneProgress> lanes = placement == null ? List.of() : progress.lanes(placement);
      if (placement == null
          || lanes.size() < placement.lanes()
          || !lanes.stream().allMatch(lane -> follows(lane, table))) {
        lanes.stream()
            .map(LaneProgress::error)
            .filter(Objects::nonNull)
            .findFirst()
            .ifPresentOrElse(
                error -> behind.addFirst(table.name() + " (" + error + ")"),
                () -> behind.add(table.name().toString()));
      }
    }
    return behind.isEmpty()
        ? Optional.empty()
        : Optional.of(
            behind.getFirst()
                + (behind.size() > 1
                    ? " and " + Units.count(behind.size() - 1) + " more are"
                    : " is")
                + " not live");
  }

  /** A lane may still be live for an earlier table of that name, or under earlier settings. */
  private boolean follows(LaneProgress lane, Session.Listing table) {
    return lane.state() == TableState.LIVE
        && lane.relation() == table.relation()
        && config.settings(table.name()).equals(lane.settings());
  }

  @Override
  public void close() {
    control.close();
  }
}

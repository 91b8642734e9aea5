package dev.tidemark.control;

import dev.tidemark.cluster.coordinator.tables.Widening;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session;
import dev.tidemark.source.SourceException;
import dev.tidemark.status.StatusReader;
import dev.tidemark.status.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Waits until every included table is live.
 *
 * <p>Progress alone cannot tell: it does not know of a table that has yet to be started, and it
 * outlives the nodes. So the tables are listed in the source itself, and they count as live only
 * once the output has passed a mark written after that list was made. Nodes that were restarted
 * with other excluded columns take a moment to start such a table again, so its columns are
 * compared too.
 */
public final class LiveWait implements AutoCloseable {
  private static final Duration LIST_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The coordinator tries a table that the source refuses again at least every 30 s. */
  private static final Duration RETRY_PATIENCE = Duration.ofSeconds(40);

  /** A {@code lasting} one will not go away by waiting. */
  private record Obstacle(String text, boolean lasting) {}

  private record Failure(String error, long sinceNanos) {}

  /** Kept until the table is live, as one that is tried again is copying for a moment. */
  private final Map<TableName, Failure> failures = new HashMap<>();

  private final Config config;
  private final Control control;
  private boolean evolves;

  public LiveWait(Config config) {
    this.config = config;
    this.control = new Control(config);
  }

  public StatusReader reader() {
    return control.reader();
  }

  /** Empty once all are live; else what stood in the way when it gave up. */
  public Optional<String> await(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Optional<Obstacle> obstacle;
      try {
        obstacle = attempt(deadlineNanos);
      } catch (HaltedException e) {
        obstacle =
            Optional.of(
                new Obstacle(String.valueOf(e.getMessage()), !config.restartsLostHistory()));
        LockSupport.parkNanos(POLL_INTERVAL.multipliedBy(5).toNanos());
      } catch (SourceException | PipelineException | IllegalStateException e) {
        obstacle = Optional.of(new Obstacle(String.valueOf(e.getMessage()), false));
        LockSupport.parkNanos(POLL_INTERVAL.multipliedBy(5).toNanos());
      }
      if (obstacle.isEmpty() || obstacle.get().lasting()) {
        return obstacle.map(Obstacle::text);
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        return Optional.of("after " + timeout.toSeconds() + " s, " + obstacle.get().text());
      }
    }
  }

  private Optional<Obstacle> attempt(long deadlineNanos) {
    List<Session.Listing> tables;
    long pos;
    try (Session session = control.connect()) {
      tables = session.list().stream().filter(table -> config.includes(table.name())).toList();
      pos = Control.present(session);
    }
    evolves = control.pipeline().catalog().evolves();
    long relistNanos = System.nanoTime() + LIST_INTERVAL.toNanos();
    // Even with no time left, a healthy cluster gets the moment it needs to show itself.
    long patienceNanos = System.nanoTime() + Duration.ofSeconds(2).toNanos();
    if (!control.catchUp(Math.max(patienceNanos, deadlineNanos))) {
      String text =
          reader().read().warnings().stream()
              .findFirst()
              .orElse("the output has not caught up with the source");
      return Optional.of(new Obstacle(text, false));
    }
    Optional<Map<Long, Integer>> layouts = Optional.empty();
    while (true) {
      Optional<Obstacle> obstacle = obstacle(tables, pos, layouts);
      // Describing thousands of tables is work for the source, so it is left until last.
      if (obstacle.isEmpty() && layouts.isEmpty()) {
        layouts = Optional.of(layouts(tables));
        obstacle = obstacle(tables, pos, layouts);
      }
      if (obstacle.map(Obstacle::lasting).orElse(true)
          || System.nanoTime() - Math.min(relistNanos, deadlineNanos) > 0) {
        return obstacle;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** The layout that each relation has once its gate is in line with this config. */
  private Map<Long, Integer> layouts(List<Session.Listing> tables) {
    try (Session session = control.connect()) {
      return session.shapes(tables.stream().map(Session.Listing::relation).toList()).stream()
          .collect(Collectors.toMap(Shape::relation, Shape::layout));
    }
  }

  private Optional<Obstacle> obstacle(
      List<Session.Listing> tables, long pos, Optional<Map<Long, Integer>> layouts) {
    // First, as a move that has ended by then is in the placements too.
    Map<TableName, TableRecord> records = reader().pipeline().catalog().tables();
    Map<String, Placement> placements = reader().placements();
    ProgressView progress = reader().pipeline().progress();
    // Before the others, as the end of a dropped leaf can take a catch-all out of the live state.
    Optional<Obstacle> dropped = dropped(tables, pos, placements.values(), progress);
    List<String> behind = new ArrayList<>();
    for (Session.Listing table : tables) {
      Placement placement = placements.get(table.name().toString());
      List<LaneProgress> lanes = placement == null ? List.of() : progress.lanes(placement);
      Optional<LaneProgress> failed = worstFailure(lanes);
      if (failed.isPresent() && !Ask.awaitsAStop(lanes)) {
        String text = table.name() + " (" + failed.get().error() + ")";
        if (staysFailed(table.name(), failed.get())) {
          return Optional.of(new Obstacle(text + " has failed", true));
        }
        behind.addFirst(text);
      } else if (placement == null
          || !isSettled(records.get(table.name()), table)
          || awaitsLanes(records.get(table.name()), lanes)
          || lanes.size() < placement.lanes()
          || !lanes.stream().allMatch(lane -> isLive(lane, table))) {
        Failure last = failures.get(table.name());
        behind.add(table.name() + (last == null ? "" : " (tried again after: " + last.error + ")"));
      } else {
        failures.remove(table.name());
        if (layouts.isPresent()
            && !lanes.stream().allMatch(lane -> hasLayout(lane, layouts.get()))) {
          behind.add(table.name() + " (it still has other columns than the config selects)");
        }
      }
    }
    if (behind.isEmpty() || dropped.filter(Obstacle::lasting).isPresent()) {
      return dropped;
    }
    String more =
        behind.size() > 1 ? " and " + Units.count(behind.size() - 1) + " more are" : " is";
    return Optional.of(new Obstacle(behind.getFirst() + more + " not live", false));
  }

  private boolean awaitsLanes(@Nullable TableRecord record, List<LaneProgress> lanes) {
    return record != null && Widening.isDue(config, record, lanes);
  }

  /** A table that was gone when the list was made at {@code pos}, and has yet to be retired. */
  private Optional<Obstacle> dropped(
      List<Session.Listing> tables, long pos, Collection<Placement> placed, ProgressView progress) {
    Set<TableName> listed = tables.stream().map(Session.Listing::name).collect(Collectors.toSet());
    return placed.stream()
        .filter(table -> !listed.contains(table.table()))
        .map(table ->
            progress.lanes(table).stream()
                .filter(lane -> isUnfinished(lane) && !isNewerThan(lane, pos))
                .filter(lane -> config.includes(table.table()) || mayOweDeletes(lane))
                .toList())
        .filter(lanes -> !lanes.isEmpty())
        .map(this::unfinished)
        .max(Comparator.comparing(Obstacle::lasting));
  }

  private Obstacle unfinished(List<LaneProgress> lanes) {
    TableName name = lanes.getFirst().placement().table();
    return worstFailure(lanes)
        .map(lane ->
            new Obstacle(name + " (" + lane.error() + ") has failed", staysFailed(name, lane)))
        .orElse(new Obstacle(name + " is gone, and its rows are still being deleted", false));
  }

  /** Its count of rows cannot tell, as that leaves out the rows that a fresh copy has given up. */
  private static boolean isUnfinished(LaneProgress lane) {
    return lane.retracting()
        || lane.state() == TableState.FAILED
        || (lane.seq() > 0 && lane.state() != TableState.RETIRED);
  }

  /** For a table that is left out. One that was dropped is pending until its deletes begin. */
  private static boolean mayOweDeletes(LaneProgress lane) {
    return lane.state() == TableState.FAILED
        ? lane.retry() && lane.disowned()
        : lane.retracting() || lane.disowned() || lane.state() == TableState.PENDING;
  }

  /** A new table fails until the source accepts it, and has emitted nothing by then. */
  private static boolean isNewerThan(LaneProgress lane, long pos) {
    return lane.generation() > pos
        && (lane.state() == TableState.COPYING
            || lane.state() == TableState.LIVE
            || lane.state() == TableState.STREAMING
            || (lane.retry() && lane.seq() == 0));
  }

  private static Optional<LaneProgress> worstFailure(List<LaneProgress> lanes) {
    return lanes.stream()
        .filter(lane -> lane.state() == TableState.FAILED)
        .min(Comparator.comparing(LaneProgress::retry));
  }

  /** Whether only an operator can help, or the nodes have had time to try the table again. */
  private boolean staysFailed(TableName table, LaneProgress lane) {
    long nowNanos = System.nanoTime();
    Failure first =
        failures.merge(
            table,
            new Failure(String.valueOf(lane.error()), nowNanos),
            (earlier, now) -> earlier.error.equals(now.error) ? earlier : now);
    return lane.state() == TableState.FAILED
        && (!lane.retry() || nowNanos - first.sinceNanos > RETRY_PATIENCE.toNanos());
  }

  private static boolean isSettled(@Nullable TableRecord record, Session.Listing table) {
    return record != null
        && record.isSettled(table.relation(), table.parents(), table.attachment());
  }

  /** A lane may still be live for an earlier table of that name, or under earlier settings. */
  private boolean isLive(LaneProgress lane, Session.Listing table) {
    if (lane.relation() != table.relation() || !config.hasItsEvents(lane, table.parents())) {
      return false;
    }
    if (lane.state() == TableState.STREAMING) {
      return lane.eventsTo() == null;
    }
    return lane.state() == TableState.LIVE
        && config
            .settings(table.name(), table.parents(), List.of(lane), evolves)
            .areInForce(lane.settings());
  }

  private static boolean hasLayout(LaneProgress lane, Map<Long, Integer> layouts) {
    return layouts.getOrDefault(lane.relation(), 0) == lane.layout();
  }

  @Override
  public void close() {
    control.close();
  }
}

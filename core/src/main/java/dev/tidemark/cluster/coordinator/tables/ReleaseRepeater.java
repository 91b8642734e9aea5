package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.Session;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes the retired tables that the config leaves out from the source's log, once in each session.
 * Their release before they were retired may have met a lock. Or a failover or a restore may have
 * undone it, and either ends the session.
 */
public final class ReleaseRepeater {
  private static final long RETRY_MILLIS = 5000;

  private final Session session;
  private final ProgressView progress;
  private final Set<Placement> awaited = new LinkedHashSet<>();
  private long dueMillis = Long.MIN_VALUE;

  public ReleaseRepeater(Session session, Config config, Catalog catalog, ProgressView progress) {
    this.session = session;
    this.progress = progress;
    catalog.routes().stream()
        .map(Catalog.Route::placement)
        .filter(placement -> !config.includes(placement.table()))
        .forEach(awaited::add);
  }

  public void step(long nowMillis) {
    List<Placement> retired = awaited.stream().filter(this::isRetired).toList();
    if (retired.isEmpty() || nowMillis < dueMillis) {
      return;
    }
    if (session.release(retired.stream().map(Placement::table).toList())) {
      retired.forEach(awaited::remove);
    } else {
      dueMillis = nowMillis + RETRY_MILLIS;
    }
  }

  private boolean isRetired(Placement table) {
    List<LaneProgress> lanes = progress.lanes(table);
    return !lanes.isEmpty() && lanes.stream().allMatch(lane -> lane.state() == TableState.RETIRED);
  }
}

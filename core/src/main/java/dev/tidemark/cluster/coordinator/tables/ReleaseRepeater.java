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
 * They were released before they were retired, but a failover or a restore may have undone that,
 * and either ends the session.
 */
public final class ReleaseRepeater {
  private final Session session;
  private final ProgressView progress;
  private final Set<Placement> awaited = new LinkedHashSet<>();

  public ReleaseRepeater(Session session, Config config, Catalog catalog, ProgressView progress) {
    this.session = session;
    this.progress = progress;
    catalog.routes().stream()
        .map(Catalog.Route::placement)
        .filter(placement -> !config.includes(placement.table()))
        .forEach(awaited::add);
  }

  public void step() {
    List<Placement> retired = awaited.stream().filter(this::isRetired).toList();
    if (!retired.isEmpty()) {
      session.release(retired.stream().map(Placement::table).toList());
      retired.forEach(awaited::remove);
    }
  }

  private boolean isRetired(Placement table) {
    List<LaneProgress> lanes = progress.lanes(table);
    return !lanes.isEmpty() && lanes.stream().allMatch(lane -> lane.state() == TableState.RETIRED);
  }
}

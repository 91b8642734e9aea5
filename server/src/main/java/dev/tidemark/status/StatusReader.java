package dev.tidemark.status;

import dev.tidemark.cluster.ClusterView;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Follows a pipeline's progress and heartbeats. Safe to share between threads. */
public final class StatusReader implements AutoCloseable {
  private final Pipeline pipeline;
  private final ClusterWatch watch;

  public StatusReader(Config config) {
    this.pipeline = Pipeline.open(config);
    this.watch = ClusterWatch.open(pipeline);
  }

  public Pipeline pipeline() {
    return pipeline;
  }

  public synchronized ClusterView cluster() {
    return watch.view();
  }

  public Status read() {
    Optional<Problem> loss = pipeline.catalogLoss();
    boolean exists = loss.isPresent() || pipeline.exists();
    ClusterView cluster = cluster();
    List<Optional<ShardProgress>> shards =
        IntStream.range(0, exists ? pipeline.shards() : 0)
            .mapToObj(shard -> pipeline.progress().shard(shard))
            .toList();
    StatusBuilder builder = new StatusBuilder(shards, cluster, System.currentTimeMillis());
    return loss.isPresent()
        ? builder.withoutCatalog(pipeline.name())
        : builder.build(
            pipeline.name(),
            exists ? routes().values() : List.of(),
            pipeline.binding().flatMap(Catalog.Binding::halt));
  }

  /** As {@link #placements}, with the dropped tables that have been forgotten. */
  public Map<String, Placement> placementsEver() {
    Map<String, Placement> all = placements();
    pipeline
        .catalog()
        .allTombstones()
        .forEach((name, dead) -> all.put(name.toString(), dead.placement()));
    return all;
  }

  /**
   * The tables that are captured or retired, by the name that users see. Fails if no node has ever
   * run.
   */
  public Map<String, Placement> placements() {
    if (!pipeline.exists()) {
      throw new IllegalStateException(
          pipeline
              .catalogLoss()
              .map(Problem::sentence)
              .orElse("Kafka has no pipeline named " + pipeline.name() + "; start a node first"));
    }
    return routes();
  }

  private Map<String, Placement> routes() {
    Map<String, Placement> placements = new TreeMap<>();
    for (TableRecord table : pipeline.catalog().tables().values()) {
      if (!table.isBuried()) {
        placements.put(table.name().toString(), inUse(table));
      }
    }
    return placements;
  }

  /** A table that moves waits for its old lanes, so those are the ones to show and to command. */
  private Placement inUse(TableRecord table) {
    return table.placements().stream()
        .filter(one ->
            one.equals(table.placement())
                || pipeline.progress().lanes(one).stream()
                    .anyMatch(lane -> lane.state() != TableState.RETIRED))
        .findFirst()
        .orElseThrow();
  }

  @Override
  public synchronized void close() {
    try (pipeline) {
      watch.close();
    }
  }
}

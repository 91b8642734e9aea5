package dev.tidemark.node;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.Problem;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.List;

/** Finds where a config asks for another value of something that a pipeline cannot change. */
public final class FixedSettings {
  private FixedSettings() {}

  /** A node does not start with any of these but the notes, so the running ones go on unharmed. */
  public static List<Problem> conflicts(Config config, Pipeline pipeline) {
    List<Problem> problems = new ArrayList<>();
    if (config.shardsAreSet() && pipeline.shards() != config.shards()) {
      problems.add(
          new Problem(
              "the pipeline was created with shards = %d, which cannot change; the config means %d"
                  .formatted(pipeline.shards(), config.shards()),
              "set shards = %d, or start a pipeline with a new name".formatted(pipeline.shards())));
    }
    config
        .tables()
        .forEach((name, table) -> {
          if (table.partitions() > pipeline.shards()) {
            problems.add(
                new Problem(
                    "%s has partitions = %d, but each needs a shard and the pipeline has %d"
                        .formatted(name, table.partitions(), pipeline.shards()),
                    "lower it"));
          }
        });
    if (!pipeline.exists() || pipeline.catalogLoss().isPresent()) {
      return problems;
    }
    List<Placement> tables =
        pipeline.catalog().routes().stream()
            .map(Catalog.Route::placement)
            .distinct()
            .filter(table -> config.includes(table.table()))
            .toList();
    for (Placement table : tables) {
      int partitions = config.table(table.table()).partitions();
      if (partitions != table.lanes() && isCaptured(pipeline.progress().lanes(table))) {
        problems.add(
            new Problem(
                "%s was created with partitions = %d, which cannot change; the config means %d"
                    .formatted(table.table(), table.lanes(), partitions),
                "set partitions = %d for it, or start a pipeline with a new name"
                    .formatted(table.lanes())));
      }
    }
    if (tables.stream().anyMatch(table -> table.shared() != pipeline.sharedTopics())) {
      problems.add(
          new Problem(
              "output.topics applies only to new tables, and others stay in the topics where they began",
              "to move them all, start a pipeline with a new name",
              true));
    }
    return problems;
  }

  private static boolean isCaptured(List<LaneProgress> lanes) {
    return lanes.stream()
        .anyMatch(lane -> lane.settings() != null && lane.state() != TableState.RETIRED);
  }
}

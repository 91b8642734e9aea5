package dev.tidemark.kafka;

import dev.tidemark.config.Config;
import dev.tidemark.config.TopicNaming;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.common.Problem;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    FormatSwitch.conflict(config, pipeline, tables).ifPresent(problems::add);
    TopicNaming topics = config.topics();
    List<Placement> moved =
        tables.stream()
            .filter(table -> topics.conflict(table).isPresent())
            .filter(table -> isCaptured(pipeline.progress().lanes(table)))
            .toList();
    if (!moved.isEmpty()) {
      problems.add(
          new Problem(
              "the config changes the topic of %d of the tables".formatted(moved.size()),
              topics.conflict(moved.getFirst()).orElseThrow()));
    }
    if (tables.stream()
        .filter(table -> !topics.hasTemplate(table) && topics.conflict(table).isEmpty())
        .anyMatch(table -> table.shared() != config.output().sharedTopics())) {
      problems.add(
          new Problem(
              "output.topics applies only to new tables, and others stay in the topics where they began",
              "to move them all, start a pipeline with a new name",
              true));
    }
    return problems;
  }

  /**
   * A note on those of the {@code wanted} placements whose table is elsewhere for a reason that no
   * config can mend: it was placed before it was attached or before 0.4.0, or its topic was taken.
   */
  public static Optional<Problem> strays(Config config, Pipeline pipeline, List<Placement> wanted) {
    if (!pipeline.exists() || pipeline.catalogLoss().isPresent()) {
      return Optional.empty();
    }
    Map<TableName, Placement> placed = new HashMap<>();
    pipeline
        .catalog()
        .routes()
        .forEach(one -> placed.put(one.placement().table(), one.placement()));
    List<String> strays = new ArrayList<>();
    for (Placement table : wanted) {
      Placement found = placed.getOrDefault(table.table(), table);
      boolean detached = table.parents().isEmpty() && !found.parents().isEmpty();
      if (!found.topic().equals(table.topic())
          && !detached
          && config.topics().hasTemplate(table)
          && config.topics().conflict(found).isEmpty()) {
        strays.add(
            "%s is in %s and not in %s".formatted(table.table(), found.topic(), table.topic()));
      }
    }
    String more =
        strays.size() > 1 ? ", and %d more are elsewhere too".formatted(strays.size() - 1) : "";
    return strays.stream()
        .findFirst()
        .map(first ->
            new Problem(
                first
                    + more
                    + ", as a table stays in the topic where it began, and gets another if its own is taken",
                "have consumers read the topics that tidemark status --json gives",
                true));
  }

  private static boolean isCaptured(List<LaneProgress> lanes) {
    return lanes.stream()
        .anyMatch(lane -> lane.settings() != null && lane.state() != TableState.RETIRED);
  }
}

package dev.tidemark.kafka;

import dev.tidemark.cluster.coordinator.tables.Families;
import dev.tidemark.cluster.coordinator.tables.TopicKeys;
import dev.tidemark.cluster.coordinator.tables.Widening;
import dev.tidemark.config.Config;
import dev.tidemark.config.LayoutDigest;
import dev.tidemark.config.TopicNaming;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds where a config asks for another value of something that a pipeline cannot change. */
public final class FixedSettings {
  private FixedSettings() {}

  /**
   * A node does not start with any of these but the notes, so a bad edit leaves the running ones
   * unharmed. DDL can bring a table that does not fit too, and that must keep no node from
   * starting. So all are notes for a config that has been accepted.
   */
  public static List<Problem> conflicts(Config config, Pipeline pipeline) {
    Set<String> accepted = pipeline.acceptedConfigs();
    boolean isAccepted = accepted.contains(LayoutDigest.of(config));
    boolean copyingIsAccepted = accepted.contains(LayoutDigest.withCopying(config));
    List<Problem> problems = new ArrayList<>(ofShards(config, pipeline));
    boolean hasTables = pipeline.exists() && pipeline.catalogLoss().isEmpty();
    if (hasTables) {
      problems.addAll(ofTables(config, pipeline, accepted.isEmpty()));
    }
    problems.replaceAll(one -> noteIf(isAccepted, one));
    if (hasTables) {
      ofCopying(config, pipeline).forEach(one -> problems.add(noteIf(copyingIsAccepted, one)));
    }
    return problems;
  }

  private static Stream<Problem> ofCopying(Config config, Pipeline pipeline) {
    return pipeline.catalog().tables().values().stream()
        .filter(table -> !table.isBuried() && config.includes(table.name()))
        .filter(table -> config.asksOnlyForEvents(table.placement(), table.parents()))
        .map(TableRecord::placement)
        .filter(
            table -> pipeline.progress().lanes(table).stream().anyMatch(LaneProgress::usesItsTopic))
        .map(table ->
            new Problem(
                "%s has copy = false, but has been copied to %s, which would go stale"
                    .formatted(table.table(), table.topic()),
                "remove copy = false for it, or start a pipeline with a new name"));
  }

  private static Problem noteIf(boolean tolerated, Problem problem) {
    return tolerated ? Problem.note(problem.cause(), problem.remedy()) : problem;
  }

  private static List<Problem> ofShards(Config config, Pipeline pipeline) {
    List<Problem> problems = new ArrayList<>();
    if (config.shardsAreSet() && config.shards() < pipeline.shards()) {
      problems.add(
          new Problem(
              "the pipeline has shards = %d, which cannot be lowered; the config means %d"
                  .formatted(pipeline.shards(), config.shards()),
              "set shards = %d, or start a pipeline with a new name".formatted(pipeline.shards())));
    }
    int shards = Math.max(pipeline.shards(), config.shardsAreSet() ? config.shards() : 0);
    config
        .tables()
        .forEach((name, table) -> {
          if (table.partitions() > shards && config.topics().mayShare()) {
            problems.add(
                new Problem(
                    "%s has partitions = %d, but where tables can share a topic each needs a shard, and the pipeline has %d"
                        .formatted(name, table.partitions(), shards),
                    "lower it, or raise shards"));
          }
        });
    return problems;
  }

  /** Where configs are {@code unrecorded}, too few lanes may be an earlier release's own doing. */
  private static List<Problem> ofTables(Config config, Pipeline pipeline, boolean unrecorded) {
    List<Problem> problems = new ArrayList<>();
    Collection<TableRecord> records = pipeline.catalog().tables().values();
    List<TableRecord> included =
        records.stream()
            .filter(table -> !table.isBuried() && config.includes(table.name()))
            .toList();
    List<Placement> tables = included.stream().map(TableRecord::placement).toList();
    for (TableRecord record : included) {
      Placement table = record.placement();
      int partitions = config.table(table.table()).partitions();
      if (Widening.isAskedFor(config, table)) {
        widening(config, record, pipeline)
            .map(one -> noteIf(unrecorded, one))
            .ifPresent(problems::add);
      } else if (partitions > 0
          && partitions < table.lanes()
          && isCaptured(pipeline.progress().lanes(table))) {
        problems.add(
            new Problem(
                "%s has partitions = %d, which cannot be lowered; the config means %d"
                    .formatted(table.table(), table.lanes(), partitions),
                "set partitions = %d for it, or start a pipeline with a new name"
                    .formatted(table.lanes())));
      }
    }
    TopicNaming topics = config.topics();
    Families families = new Families(config, pipeline.shards(), records);
    List<String> moved = new ArrayList<>();
    Set<String> misfits = new TreeSet<>();
    for (TableRecord table : included) {
      Optional<String> conflict = topics.conflict(table.placement(), table.parents());
      Optional<String> misfit = families.misfit(table.placement());
      if (conflict.isEmpty()) {
        misfit.ifPresent(misfits::add);
      } else if (misfit.isEmpty()
          && !Widening.isAskedFor(config, table.placement())
          && needsItsTopic(table.placement(), pipeline.progress().lanes(table.placement()))) {
        moved.add(conflict.get());
      }
    }
    misfits.forEach(why -> problems.add(Problem.note("tables with a key cannot be captured", why)));
    if (!moved.isEmpty()) {
      problems.add(
          new Problem(
              "the config changes the topic of %d of the tables".formatted(moved.size()),
              moved.getFirst()));
    }
    if (tables.stream()
        .filter(table ->
            !topics.hasTemplate(table) && topics.conflict(table, table.parents()).isEmpty())
        .anyMatch(table -> table.shared() != config.output().sharedTopics())) {
      problems.add(
          Problem.note(
              "output.topics applies only to new tables, and others stay in the topics where they began",
              "to move them all, start a pipeline with a new name"));
    }
    return problems;
  }

  private static Optional<Problem> widening(Config config, TableRecord table, Pipeline pipeline) {
    Placement placed = table.placement();
    Optional<String> obstacle =
        Widening.needsAnotherTopic(config, table, pipeline.progress().lanes(placed));
    int shards = pipeline.shardCounts().placed();
    if (obstacle.isPresent()
        && config.table(table.name()).partitions() > shards
        && placed.family()) {
      // A leaf that is made meanwhile would lay the new topic out for fewer.
      return Optional.of(
          new Problem(
              "%s cannot get more partitions than the pipeline's %d shards"
                  .formatted(table.name(), shards),
              "raise shards first, in an edit of its own"));
    }
    return obstacle
        .filter(_ -> config.topics().conflict(placed, table.parents()).isEmpty())
        .map(why ->
            new Problem(
                "%s cannot get more partitions in the topic %s, as %s"
                    .formatted(table.name(), placed.topic(), why),
                "set another topic for it too, and have its consumers read that; or set partitions = %d"
                    .formatted(placed.lanes())));
  }

  private static boolean needsItsTopic(Placement table, List<LaneProgress> lanes) {
    return isCaptured(lanes) && !TopicKeys.hasStopped(table, lanes);
  }

  private static boolean isCaptured(List<LaneProgress> lanes) {
    return lanes.stream().anyMatch(LaneProgress::isCaptured);
  }
}

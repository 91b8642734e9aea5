package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives a table the further partitions that the config asks for, by a move. An instance serves one
 * look.
 */
public final class Widening {
  private final Config config;
  private final int shards;
  private final Families families;
  private final ProgressView progress;

  /** The rows that each shard has, or has been given in this look. Empty until it is needed. */
  private final Map<Integer, Long> rows = new HashMap<>();

  Widening(Config config, int shards, Families families, ProgressView progress) {
    this.config = config;
    this.shards = shards;
    this.families = families;
    this.progress = progress;
  }

  public static boolean isAskedFor(Config config, Placement table) {
    return config.table(table.table()).partitions() > table.lanes();
  }

  /** Whether it is asked for and can be had. Otherwise the table goes on with its lanes. */
  public static boolean isDue(Config config, TableRecord table, List<LaneProgress> lanes) {
    return isAskedFor(config, table.placement())
        && (config.topics().conflict(table.placement(), table.parents()).isPresent()
            || needsAnotherTopic(config, table, lanes).isEmpty());
  }

  /**
   * Whether the config may be from before the table was widened, as on a node that is yet to be
   * restarted.
   */
  static boolean isUnknownTo(Config config, Placement table) {
    return table.version() > 0
        && Math.max(1, config.table(table.table()).partitions()) < table.lanes();
  }

  /** Why the table cannot be emptied and copied again in the topic that it has. */
  public static Optional<String> needsAnotherTopic(
      Config config, TableRecord table, List<LaneProgress> lanes) {
    if (config.table(table.name()).format().hasKeyedSinks()
        || table.placement().family()
        || lanes.stream()
            .anyMatch(
                lane -> lane.settings() != null && lane.settings().format().hasKeyedSinks())) {
      return Optional.of("a sink that goes by key could lose the rows that change partition");
    }
    return Optional.empty();
  }

  /** Empty until the shards that the config asks for are there. */
  Optional<Placement> destination(TableRecord record, Listing table) {
    Placement placed = record.placement();
    int wanted = config.table(table.name()).partitions();
    List<LaneProgress> lanes = progress.lanes(placed);
    if (!isDue(config, record, lanes)
        || (wanted > shards && (placed.shared() || config.topics().mayShare()))
        || (config.shardsAreSet() && config.shards() > shards)
        || !table.parents().equals(record.parents())) {
      return Optional.empty();
    }

    if (config.topics().conflict(placed, table.parents()).isPresent()) {
      return Optional.of(
          families.place(table.name(), table.parents(), extend(placed, lanes, wanted)));
    }

    // The rows of a table that has stopped are for an operator to decide on.
    return lanes.stream().filter(lane -> follows(lane, table)).count() < placed.lanes()
        ? Optional.empty()
        : Optional.of(
            families
                .inTopicOf(placed, table.parents(), extend(placed, lanes, wanted))
                .with(placed.tie()));
  }

  private static boolean follows(LaneProgress lane, Listing table) {
    return switch (lane.state()) {
      case COPYING, REPAIRING, LIVE, STREAMING -> lane.relation() == table.relation();
      case PENDING, FAILED, RETIRED -> false;
    };
  }

  /** The present lanes keep their shards, as a partition must have one writer for good. */
  private List<Integer> extend(Placement placed, List<LaneProgress> lanes, int wanted) {
    if (rows.isEmpty()) {
      progress.reports(shards).forEach(report -> rows.put(report.shard(), rowsOf(report.lanes())));
    }

    List<Integer> chosen = new ArrayList<>(placed.shards());
    while (chosen.size() < wanted) {
      chosen.add(
          IntStream.range(0, shards)
              .boxed()
              .min(
                  Comparator.<Integer>comparingInt(shard -> Collections.frequency(chosen, shard))
                      .thenComparingLong(shard -> rows.getOrDefault(shard, 0L)))
              .orElseThrow());
      rows.merge(chosen.getLast(), 1 + rowsOf(lanes) / wanted, Long::sum);
    }
    return List.copyOf(chosen);
  }

  private static long rowsOf(List<LaneProgress> lanes) {
    return lanes.stream().mapToLong(lane -> 1 + lane.digest().rows()).sum();
  }
}

package dev.tidemark.status;

import dev.tidemark.cluster.ClusterView;
import dev.tidemark.cluster.Headroom;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.model.chunk.CopyMap;
import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the catalog, the shards' progress and the cluster's view into a {@link Status}. */
final class StatusBuilder {

  private static final long PROMISED_LAG_MILLIS = 5_000;

  /** A table is in the first of these states that any of its lanes is in. */
  private static final List<TableState> PRECEDENCE =
      List.of(
          TableState.FAILED,
          TableState.PENDING,
          TableState.REPAIRING,
          TableState.COPYING,
          TableState.RETIRED,
          TableState.STREAMING,
          TableState.LIVE);

  private final List<Optional<ShardProgress>> shards;
  private final ClusterView cluster;
  private final long nowMillis;
  private final Set<String> alive;
  private final Map<Placement.Id, List<LaneProgress>> lanes = new HashMap<>();

  StatusBuilder(List<Optional<ShardProgress>> shards, ClusterView cluster, long nowMillis) {
    this.shards = shards;
    this.cluster = cluster;
    this.nowMillis = nowMillis;
    this.alive = cluster.nodes().stream().map(ClusterView.Member::id).collect(Collectors.toSet());
    shards.stream()
        .flatMap(shard -> shard.stream().flatMap(report -> report.lanes().stream()))
        .sorted(Comparator.comparingInt(LaneProgress::lane))
        .forEach(
            lane -> lanes.computeIfAbsent(lane.placement().id(), _ -> new ArrayList<>()).add(lane));
  }

  /** Shows the tables that progress tells of. */
  Status withoutCatalog(String name) {
    var placements = lanes.values().stream().map(own -> own.getFirst().placement()).toList();
    return build(name, placements, Optional.of(Halt.LOST_CATALOG));
  }

  Status build(String name, Collection<Placement> placements, Optional<Halt> halt) {
    Long lagMillis = lagMillis(shards);
    List<Status.Table> tables =
        placements.stream()
            .sorted(Comparator.comparing(Placement::table))
            .flatMap(placement -> table(placement).stream())
            .toList();
    return new Status(
        name,
        nowMillis,
        lagMillis,
        cluster.headroom().map(Headroom::bytes).orElse(null),
        cluster.headroom().map(Headroom::millis).orElse(null),
        cluster.failover().orElse(null),
        shards.stream().flatMap(Optional::stream).mapToLong(ShardProgress::changes).sum(),
        shards.stream().flatMap(Optional::stream).mapToInt(ShardProgress::epoch).max().orElse(0),
        halt.map(Halt::sentence).orElse(null),
        CopyLimit.of(tables, cluster, idleReaders()).filter(_ -> halt.isEmpty()).orElse(null),
        Stream.concat(halt.map(Halt::sentence).stream(), warnings(lagMillis).stream())
            .filter(warning -> halt.isEmpty() || !warning.endsWith(": " + halt.get().sentence()))
            .toList(),
        tables,
        cluster.nodes().stream()
            .map(node ->
                new Status.Node(
                    node.id(), node.host(), node.pid(), node.roles(), node.http(), node.error()))
            .toList());
  }

  private IdleReaders idleReaders() {
    List<IdleReaders.BusyShard> busy = new ArrayList<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      Long lagMillis = lagMillis(List.of(shards.get(shard)));
      long partitions =
          shards.get(shard).stream()
              .flatMap(report -> report.lanes().stream())
              .filter(lane -> lane.state().hasCopy() && !lane.paused() && !lane.waiting())
              .count();
      if (partitions > 0 && lagMillis != null) {
        busy.add(new IdleReaders.BusyShard(shard, lagMillis, (int) partitions));
      }
    }
    return new IdleReaders(busy, shards.size());
  }

  private List<String> warnings(@Nullable Long lagMillis) {
    List<String> warnings = new ArrayList<>();
    if (cluster.nodes().isEmpty()) {
      warnings.add("no node is running, so nothing is being captured");
    } else if (cluster.assignment().isEmpty()) {
      warnings.add("the nodes have no coordinator");
    }
    cluster.error().ifPresent(warnings::add);
    boolean lags = lagMillis != null && lagMillis > PROMISED_LAG_MILLIS;
    if (lagMillis != null && lags) {
      warnings.add("the output is " + Units.time(lagMillis) + " behind the source");
    }
    cluster
        .headroom()
        .flatMap(headroom -> HeadroomWarning.of(headroom, lags))
        .ifPresent(warnings::add);
    cluster.nodes().stream()
        .map(ClusterView.Member::warning)
        .filter(Objects::nonNull)
        .distinct()
        .forEach(warnings::add);
    return warnings;
  }

  /**
   * Why a shard is behind, if its node's mergers keep failing. Its last report is then out of date.
   */
  private Optional<String> stall(int shard) {
    Long lagMillis = lagMillis(List.of(shards.get(shard)));
    return cluster
        .assignment()
        .filter(_ -> lagMillis == null || lagMillis > PROMISED_LAG_MILLIS)
        .flatMap(assignment -> assignment.mergerOf(shard))
        .flatMap(
            merger -> cluster.nodes().stream().filter(node -> node.id().equals(merger)).findAny())
        .map(ClusterView.Member::error)
        .filter(error -> error.startsWith("shard-"));
  }

  /** Empty for a table that is no longer captured. */
  private Optional<Status.Table> table(Placement placement) {
    List<LaneProgress> own = lanes.getOrDefault(placement.id(), List.of());
    List<TableState> states = new ArrayList<>(own.stream().map(LaneProgress::state).toList());
    if (own.size() < placement.lanes()) {
      states.add(TableState.PENDING);
    }
    boolean isStopping = Ask.awaitsAStop(own);
    TableState state =
        isStopping
            ? TableState.PENDING
            : Collections.min(states, Comparator.comparingInt(PRECEDENCE::indexOf));
    if (state == TableState.RETIRED) {
      return Optional.empty();
    }
    List<Optional<ShardProgress>> reports = placement.shards().stream().map(shards::get).toList();
    long rows = sum(own, lane -> lane.digest().rows());
    long estimatedRows = own.isEmpty() ? 0 : own.getFirst().estimatedRows();
    String map = own.isEmpty() ? "" : own.getFirst().map();
    long copiedRows =
        switch (state) {
          case LIVE -> rows;
          // A repair stages only differences, so its own count says little of how far it is.
          case REPAIRING ->
              estimatedRows
                  * map.chars().filter(cell -> cell == CopyMap.COVERED).count()
                  / Math.max(1, map.length());
          case COPYING, PENDING, STREAMING, FAILED, RETIRED -> sum(own, LaneProgress::copiedRows);
        };
    Optional<String> stall =
        placement.shards().stream().flatMap(shard -> stall(shard).stream()).findFirst();
    return Optional.of(
        new Status.Table(
            placement.table().toString(),
            (stall.isPresent() ? TableState.FAILED : state).name().toLowerCase(Locale.ROOT),
            reports.stream()
                .mapToLong(report -> report.map(ShardProgress::pos).orElse(0L))
                .min()
                .orElse(0),
            cluster
                .assignment()
                .flatMap(assignment -> assignment.mergerOf(placement.shards().getFirst()))
                .filter(alive::contains)
                .orElse(null),
            placement.topic(),
            Optional.ofNullable(first(own, LaneProgress::error))
                .filter(_ -> !isStopping)
                .or(() -> stall)
                .orElse(null),
            lagMillis(reports),
            rows,
            copiedRows,
            estimatedRows,
            own.stream().anyMatch(LaneProgress::paused),
            own.stream().anyMatch(LaneProgress::waiting),
            map,
            own.isEmpty() ? 0 : own.getFirst().scanPercent(),
            first(own, LaneProgress::gap),
            state == TableState.LIVE || state == TableState.FAILED ? null : recopy(placement, own),
            first(own, lane -> lane.events() == null ? null : lane.events().topic())));
  }

  /** A table that moves gets new lanes, which know nothing of its past. */
  private static @Nullable Recopy recopy(Placement placement, List<LaneProgress> lanes) {
    // The other lanes of one that has had a cause may know only that they must follow it.
    return lanes.stream()
        .map(LaneProgress::recopy)
        .filter(Objects::nonNull)
        .min(Comparator.comparing(why -> why == Recopy.DOUBT))
        .orElse(placement.version() > 0 ? Recopy.MOVE : null);
  }

  /** Heartbeats commit ten times a second, so the age of the latest commit is the lag. */
  private @Nullable Long lagMillis(List<Optional<ShardProgress>> reports) {
    long oldestMicros =
        reports.stream()
            .mapToLong(report -> report.map(ShardProgress::commitMicros).orElse(0L))
            .min()
            .orElse(0);
    return oldestMicros == 0 ? null : Math.max(0, nowMillis - oldestMicros / 1000);
  }

  private static long sum(List<LaneProgress> lanes, ToLongFunction<LaneProgress> figure) {
    return lanes.stream().mapToLong(figure).sum();
  }

  private static <T> @Nullable T first(
      List<LaneProgress> lanes, Function<LaneProgress, @Nullable T> field) {
    return lanes.stream().map(field).filter(Objects::nonNull).findFirst().orElse(null);
  }
}

package dev.tidemark.verify;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.encoding.SinkReplay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Has the debezium topics of exact tables {@linkplain SinkReplay replayed}, where they hold more
 * than one table's only copy. The reports are read before and after, so a table that changes
 * meanwhile is not judged.
 *
 * @param keeps whether the rows that a table has left in a topic are meant to stay
 */
public record SinkAudit(
    Verifier.Access access, int shards, BiPredicate<String, String> keeps, long budgetBytes) {
  public List<Finding> amend(List<Finding> findings) {
    Map<TableName, List<LaneProgress>> suspects =
        access
            .progress()
            .allLanes(shards)
            .filter(lane -> lane.settings() != null && !lane.settings().format().hasTruncate())
            .filter(lane -> lane.placement().family() || lane.firstSeq() > 1)
            .collect(groupingBy(lane -> lane.placement().table()));
    Map<List<?>, List<String>> judged = new HashMap<>();
    return findings.stream()
        .map(finding -> {
          List<String> flaws =
              suspects.getOrDefault(finding.table(), List.of()).stream()
                  .filter(_ -> finding instanceof Finding.Exact)
                  .flatMap(
                      lane -> judged.computeIfAbsent(partitionOf(lane), _ -> flaws(lane)).stream())
                  .toList();
          return flaws.isEmpty()
              ? finding
              : new Finding.Differs(finding.table(), 0, 0, List.of(), flaws);
        })
        .toList();
  }

  private List<String> flaws(LaneProgress lane) {
    Placement table = lane.placement();
    Map<String, List<LaneProgress>> before = lanesBeside(lane);
    try (SinkReplay replay = new SinkReplay(budgetBytes, access.spillDirectory())) {
      access
          .topics()
          .read(
              table,
              lane.lane(),
              0,
              record -> {
                replay.accept(record);
                return true;
              });
      return replay.flaws(new Reported(table, before, lanesBeside(lane), keeps)).stream()
          .map(flaw -> "a sink that reads %s by key %s".formatted(table.topic(), flaw.sentence()))
          .toList();
    }
  }

  private Map<String, List<LaneProgress>> lanesBeside(LaneProgress lane) {
    return access.progress().shard(lane.placement().shards().get(lane.lane())).stream()
        .flatMap(report -> report.lanes().stream())
        .filter(other -> partitionOf(other).equals(partitionOf(lane)))
        .collect(groupingBy(other -> other.placement().table().toString()));
  }

  private static List<?> partitionOf(LaneProgress lane) {
    return List.of(lane.placement().topic(), lane.placement().partition(lane.lane()));
  }

  private record Reported(
      Placement audited,
      Map<String, List<LaneProgress>> before,
      Map<String, List<LaneProgress>> after,
      BiPredicate<String, String> keeps)
      implements SinkReplay.Tables {
    @Override
    public boolean isLeaf(String table) {
      return audited.family() && lanes(table).allMatch(lane -> lane.placement().family());
    }

    @Override
    public boolean isCurrent(String table, long seq) {
      List<LaneProgress> both = lanes(table).toList();
      return both.size() == 2
          && both.getFirst().generation() == both.getLast().generation()
          && both.stream()
              .allMatch(lane -> lane.state() == TableState.LIVE && seq >= lane.firstSeq());
    }

    @Override
    public boolean mayStand(String table, long seq) {
      return lanes(table)
              .anyMatch(lane -> seq >= lane.firstSeq() || lane.disowned() || lane.keepsOnDrop())
          || keeps.test(table, audited.topic());
    }

    private Stream<LaneProgress> lanes(String table) {
      return Stream.of(before, after).flatMap(all -> all.getOrDefault(table, List.of()).stream());
    }
  }
}

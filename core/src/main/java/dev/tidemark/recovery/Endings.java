package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What is recorded of the lanes of shards that start blank.
 *
 * @param present the tables that will start again
 * @param shapes as consumers were last told
 */
record Endings(List<Integer> shards, Set<TableName> present, Map<TableName, Shape> shapes) {
  /** A present table has it too, as that may be dropped before it starts. */
  private static final String ERROR =
      "its history was lost, so unless it is copied again, its topic may lack its last changes";

  /**
   * One for every table of these shards, by which a namesake knows that it must begin above the
   * base. Only an absent table is buried, and only if no other shard has yet to retire it.
   */
  List<Tombstone> tombstones(Collection<TableRecord> tables, List<LaneProgress> lanes) {
    Stream<Tombstone> all =
        tables.stream()
            .filter(table -> table.placement().shards().stream().anyMatch(shards::contains))
            .map(table ->
                Tombstone.of(table.placement(), ends(table) ? table.relations() : List.of()));
    Stream<Tombstone> left = lanes.stream().map(this::tombstone);
    return Stream.concat(all, left).toList();
  }

  /** Reports go on from its counts. Rows that a fresh copy is to delete must not pass for kept. */
  private Tombstone tombstone(LaneProgress lane) {
    Tombstone none = Tombstone.of(lane.placement(), List.of());
    boolean deletes = lane.settings() != null && !lane.settings().format().hasTruncate();
    return deletes && present.contains(lane.placement().table())
        ? none.raised(lane.lane(), lane.seq(), lane.earlySeq(), false)
        : lane.raise(none);
  }

  private boolean ends(TableRecord table) {
    return !present.contains(table.name()) && shards.containsAll(table.placement().shards());
  }

  /**
   * They tell a consumer that is behind how far each lane had come. An absent table gets nothing
   * else, not even a record in its topic.
   */
  List<Lane> lastReports(ShardProgress report) {
    return report.lanes().stream()
        .filter(lane -> lane.settings() != null)
        .map(lane -> ended(report, lane))
        .toList();
  }

  private Lane ended(ShardProgress report, LaneProgress lane) {
    TableName name = lane.placement().table();
    Shape shape = shapes.getOrDefault(name, new Shape(name, 0, 0, List.of(), List.of(), List.of()));
    LaneProgress last =
        lane.state() == TableState.RETIRED
            ? lane
            : lane.cutOff(
                report.pos(),
                present.contains(name) ? TableState.PENDING : TableState.RETIRED,
                ERROR);
    return new Lane(
            new Capture(shape, lane.placement(), requireNonNull(lane.settings()), List.of()),
            lane.lane(),
            lane.freshSeq(),
            ShardProgress.ending(
                report.shard(), report.epoch(), report.pos(), report.commitMicros(), last))
        .describingEarly(lane.earlySeq() + 1, null);
  }
}

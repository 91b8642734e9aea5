package dev.tidemark.recovery;

import static java.util.stream.Collectors.toSet;

import dev.tidemark.merge.merger.Debt;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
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
 * @param present the tables that will start again, or have debts
 * @param shapes as consumers were last told
 */
record Endings(
    List<Integer> shards, Set<TableName> present, Map<TableName, Shape> shapes, List<Debt> debts) {
  /** A present table has it too, as that may be dropped before it starts. */
  static final String ERROR =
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
    Set<LaneProgress> owing = owingLanes();
    Stream<Tombstone> left =
        lanes.stream()
            .filter(lane -> !owing.contains(lane))
            .map(lane -> lane.raise(Tombstone.of(lane.placement(), List.of())));
    return Stream.of(
            all, debts.stream().filter(debt -> !debt.isOnlyAGap()).map(Endings::tombstone), left)
        .flatMap(each -> each)
        .toList();
  }

  /** It says where the debt begins, in case another history is lost before that is paid. */
  private static Tombstone tombstone(Debt debt) {
    LaneProgress last = debt.last();
    Tombstone none = Tombstone.of(debt.capture().placement(), List.of());
    return last == null
        ? none
        : none.raised(
                last.lane(), last.seq(), last.earlySeq(), last.leavesRows() || last.freshSeq() != 0)
            .keeping(
                new Tombstone.Kept(
                    last.lane(), debt.records().fromSeq(), last.seq(), last.digest(), true));
  }

  private Set<LaneProgress> owingLanes() {
    return debts.stream()
        .filter(debt -> !debt.isOnlyAGap())
        .flatMap(debt -> Stream.ofNullable(debt.last()))
        .collect(toSet());
  }

  private boolean ends(TableRecord table) {
    return !present.contains(table.name())
        && table.placements().stream().allMatch(one -> shards.containsAll(one.shards()));
  }

  /**
   * They tell a consumer that is behind how far each lane had come. Any other table gets nothing
   * else, not even a record in its topic.
   */
  List<Lane> lastReports(ShardProgress report) {
    Set<LaneProgress> owing = owingLanes();
    return report.lanes().stream()
        .filter(lane ->
            lane.settings() != null
                || lane.earlySeq() > lane.placement().baseSeq()
                || (lane.leavesRows() && !owing.contains(lane)))
        .map(lane -> ended(report, lane, owing.contains(lane)))
        .toList();
  }

  private Lane ended(ShardProgress report, LaneProgress lane, boolean owes) {
    TableName name = lane.placement().table();
    Shape none = new Shape(name, 0, 0, List.of(), List.of(), List.of());
    Settings settings = lane.settings();
    Capture capture =
        settings == null
            ? new Capture(none, lane.placement(), Settings.of(Format.JSON), List.of())
            : new Capture(shapes.getOrDefault(name, none), lane.placement(), settings, List.of());
    // Only a debt takes rows back, so any others stay, whichever table has the name by now.
    boolean goesOn = present.contains(name) && (owes || !lane.leavesRows());
    LaneProgress last =
        lane.state() == TableState.RETIRED
            ? lane
            : lane.cutOff(
                report.pos(),
                goesOn ? TableState.PENDING : TableState.RETIRED,
                ERROR,
                debts.stream().anyMatch(debt -> debt.isDoubted() && lane.equals(debt.last())));
    return new Lane(
            capture,
            lane.lane(),
            lane.freshSeq(),
            ShardProgress.ending(
                report.shard(), report.epoch(), report.pos(), report.commitMicros(), last))
        .describingEarly(lane.earlySeq() + 1, null);
  }
}

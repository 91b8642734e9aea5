package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Op;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that a placement's lanes end alike: no retirement takes the rows of one and leaves those
 * of another. {@link EventOracle} checks that they deal rows out alike.
 */
final class LanesOracle {
  private static final class Table {
    final Map<Integer, LaneProgress> lanes = new TreeMap<>();
    final Set<Long> retirements = new HashSet<>();

    /** The lanes whose rows a retirement has taken, and that have had no start since. */
    final Set<Integer> emptied = new HashSet<>();

    /** An operator's last word; null if there has been none. */
    Boolean keepsRows;
  }

  private final World world;
  private final Map<Placement.Id, Table> tables = new HashMap<>();
  private int epoch;

  LanesOracle(World world) {
    this.world = world;
  }

  void journaled(Batch batch) {
    if (!isPresent(batch.lineage().epoch())) {
      return;
    }
    long pos = 0;
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Begin begin) {
        pos = begin.pos();
      } else if (entry instanceof Entry.Marked(long _, Mark.Retire retire)
          // A topic that the config gives up stays as it is, even in the middle of deletes.
          && !retire.equals(Mark.Retire.ofAbandoned(retire.placement(), retire.written()))) {
        table(retire.placement()).retirements.add(pos);
      } else if (entry instanceof Entry.Marked(long _, Mark.Resnapshot answer)
          && answer.keepsRows() != null) {
        table(answer.placement()).keepsRows = answer.keepsRows();
      }
    }
  }

  void committed(Oracle.Sent sent) {
    if (sent.row().op() == Op.TRUNCATE
        && table(sent.placement()).retirements.contains(sent.row().pos())) {
      table(sent.placement()).emptied.add(sent.id().lane());
    }
  }

  void reported(ShardProgress report) {
    if (!isPresent(report.epoch())) {
      return;
    }
    List<LaneProgress> lanes =
        report.lanes().stream().filter(lane -> lane.placement().lanes() > 1).toList();
    for (LaneProgress lane : lanes) {
      Table table = table(lane.placement());
      table.lanes.put(lane.lane(), lane);
      if (lane.retracting() && table.retirements.contains(lane.generation())) {
        table.emptied.add(lane.lane());
      } else if (lane.eventsTo() == null) {
        table.emptied.remove(lane.lane());
      }
    }
    lanes.forEach(lane -> check(lane.placement()));
  }

  private void check(Placement placement) {
    Table table = table(placement);
    List<LaneProgress> retired =
        table.lanes.values().stream().filter(lane -> lane.state() == TableState.RETIRED).toList();
    if (table.emptied.isEmpty() || retired.size() < placement.lanes()) {
      return;
    }
    world.count("lanes emptied at their end");
    for (LaneProgress lane : retired) {
      Oracle.require(
          lane.digest().rows() == 0
              || (table.keepsRows == null ? mayHaveMissedATruncate(lane) : table.keepsRows),
          "the rows of the lanes %s have gone, and those of this one stay: %s",
          table.emptied,
          lane);
    }
    table.emptied.clear();
  }

  /** It has had no start since its shard's loss, and says that its rows may be out of date. */
  private static boolean mayHaveMissedATruncate(LaneProgress lane) {
    return lane.settings() == null && lane.error() != null;
  }

  /** Positions and reports of an earlier epoch say nothing of this one. */
  private boolean isPresent(int seen) {
    if (seen > epoch) {
      epoch = seen;
      tables.clear();
    }
    return seen == epoch;
  }

  private Table table(Placement placement) {
    return tables.computeIfAbsent(placement.id(), _ -> new Table());
  }
}

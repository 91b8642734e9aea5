package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.source.Description;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that a placement's lanes end alike: no retirement takes the rows of one and leaves those
 * of another. It may take from all of them only what a logged truncate or rename has disowned.
 * {@link EventOracle} checks that they deal rows out alike.
 */
final class LanesOracle {
  private static final class Table {
    final Map<Integer, LaneProgress> lanes = new TreeMap<>();
    final Set<Long> retirements = new HashSet<>();

    /** The lanes whose rows a retirement has taken, and that have had no start since. */
    final Set<Integer> emptied = new HashSet<>();

    /** Each lane's rows, with the positions of the records that brought their copies. */
    final Map<Integer, Map<Slice, Deque<Long>>> rows = new HashMap<>();

    /** The latest such position among the rows that a retirement has taken. */
    long takenThrough;

    /** An operator's last word; null if there has been none. */
    Boolean keepsRows;

    long answeredAt;
  }

  /** {@code name} is null for a truncate. Other DDL wipes only the relation's other names. */
  private record Wipe(long relation, long pos, TableName name) {}

  private final World world;
  private final Map<Placement.Id, Table> tables = new HashMap<>();
  private final Set<Wipe> wipes = new HashSet<>();
  private final Map<Integer, Long> reportedPos = new HashMap<>();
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
      } else if (entry instanceof Entry.Truncate(long _, long relation)) {
        wipes.add(new Wipe(relation, pos, null));
      } else if (entry
          instanceof Entry.Altered(_, long relation, Description.Usable(Shape now), _)) {
        wipes.add(new Wipe(relation, pos, now.name()));
      } else if (entry instanceof Entry.Marked(long _, Mark.Retire retire)
          // A topic that the config gives up stays as it is, even in the middle of deletes.
          && !retire.equals(Mark.Retire.ofAbandoned(retire.placement(), retire.written()))) {
        table(retire.placement()).retirements.add(pos);
      } else if (entry instanceof Entry.Marked(long _, Mark.Resnapshot answer)
          && answer.keepsRows() != null) {
        table(answer.placement()).keepsRows = answer.keepsRows();
        table(answer.placement()).answeredAt = pos;
      }
    }
  }

  void committed(Oracle.Sent sent) {
    if (sent.early() || sent.placement().lanes() == 1) {
      return;
    }
    Table table = table(sent.placement());
    OutputRow row = sent.row();
    int lane = sent.id().lane();
    Map<Slice, Deque<Long>> rows = table.rows.computeIfAbsent(lane, _ -> new HashMap<>());
    if (row.op() == Op.TRUNCATE) {
      rows.clear();
      if (table.retirements.contains(row.pos())) {
        table.emptied.add(lane);
        table.takenThrough = Long.MAX_VALUE;
      }
    }
    for (long copy = 0; copy < row.count(); copy++) {
      Long broughtAt = rows.containsKey(row.before()) ? rows.get(row.before()).poll() : null;
      if (broughtAt != null
          && table.retirements.stream().anyMatch(pos -> broughtAt < pos && pos <= row.pos())) {
        table.takenThrough = Math.max(table.takenThrough, broughtAt);
      }
      if (row.after() != null) {
        rows.computeIfAbsent(row.after(), _ -> new ArrayDeque<>()).add(row.pos());
      }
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
    reportedPos.put(report.shard(), report.pos());
    tables.values().forEach(this::check);
  }

  private void check(Table table) {
    List<LaneProgress> retired =
        table.lanes.values().stream().filter(lane -> lane.state() == TableState.RETIRED).toList();
    if (table.emptied.isEmpty() || retired.isEmpty() || !hasEnded(table, retired)) {
      return;
    }
    world.count("lanes emptied at their end");
    for (LaneProgress lane : retired) {
      Oracle.require(
          lane.digest().rows() == 0
              || hasOnlyRowsSinceAWipe(table, lane)
              || (table.keepsRows == null ? mayHaveMissedATruncate(lane) : table.keepsRows),
          "the rows of the lanes %s have gone, and those of this one stay: %s",
          table.emptied,
          lane);
    }
    table.emptied.clear();
  }

  /** A lane that has retired with its rows can delete them only once it meets the answer. */
  private boolean hasEnded(Table table, List<LaneProgress> retired) {
    Placement placement = retired.getFirst().placement();
    return retired.size() == placement.lanes()
        && placement.shards().stream()
            .allMatch(shard -> reportedPos.getOrDefault(shard, 0L) >= table.answeredAt);
  }

  /** No lane may have lost such a row, and this one must say that it may lack some. */
  private boolean hasOnlyRowsSinceAWipe(Table table, LaneProgress lane) {
    LongSummaryStatistics left =
        table.rows.getOrDefault(lane.lane(), Map.of()).values().stream()
            .flatMap(Deque::stream)
            .mapToLong(Long::longValue)
            .filter(pos -> lane.debut() != null && pos >= lane.debut().pos())
            .summaryStatistics();
    return lane.error() != null
        && left.getCount() == lane.digest().rows()
        && wipes.stream()
            .filter(wipe -> wipe.relation() == lane.relation())
            .filter(wipe -> !lane.placement().table().equals(wipe.name()))
            .anyMatch(wipe -> table.takenThrough < wipe.pos() && wipe.pos() <= left.getMin());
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
      wipes.clear();
      reportedPos.clear();
    }
    return seen == epoch;
  }

  private Table table(Placement placement) {
    return tables.computeIfAbsent(placement.id(), _ -> new Table());
  }
}

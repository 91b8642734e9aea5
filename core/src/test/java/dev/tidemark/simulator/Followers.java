package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which lanes answer for a name's changes at each position. A shard's own gap stands only for the
 * lanes that it did not have then.
 */
final class Followers {
  /** A moving table can have two placements on one shard. */
  private record OnShard(Placement.Id placement, int shard) {}

  private record Follower(int shard, Placement placement) {}

  /** From each position on, the placement if its lanes on that shard answer, or else null. */
  private final Map<OnShard, NavigableMap<Long, Placement>> spans = new HashMap<>();

  /** Where the events end of the lanes that have said so. */
  private final Map<OnShard, Long> eventsTo = new HashMap<>();

  private final Map<Integer, Long> reportedPos = new HashMap<>();

  void reported(ShardProgress report) {
    reportedPos.merge(report.shard(), report.pos(), Math::max);
    for (LaneProgress lane : report.lanes()) {
      OnShard key = new OnShard(lane.placement().id(), report.shard());
      eventsTo.compute(key, (_, _) -> lane.eventsTo());
      if (lane.eventsTo() == null) {
        spansOf(key).put(report.pos(), lane.placement());
      } else if (lane.state() == TableState.RETIRED) {
        spansOf(key).put(lane.generation(), null);
      }
    }
  }

  /** A table that arrives under a moving name is the next placement's from the start. */
  void journaled(int shard, Batch batch) {
    long pos = batch.from().pos();
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Begin begin) {
        pos = begin.pos();
      } else if (entry instanceof Entry.Marked(long _, Mark.Created created)) {
        Placement next = created.placement();
        spansOf(new OnShard(new Placement.Id(next.table(), next.version() - 1), shard))
            .put(pos, null);
      }
    }
  }

  void blanked(int shard) {
    spans.forEach((key, own) -> {
      if (key.shard() == shard && !own.isEmpty()) {
        long pos = eventsTo.getOrDefault(key, reportedPos.getOrDefault(shard, 0L));
        // The journal may have had a later mark, which these lanes never met.
        long lastAnswered =
            own.entrySet().stream()
                .filter(span -> span.getValue() != null)
                .mapToLong(Map.Entry::getKey)
                .max()
                .orElse(0);
        own.put(Math.max(lastAnswered, pos + 1), null);
      }
    });
  }

  /** Whether the shard had no lane for the table, though no other placement rules one out. */
  boolean lacksALane(int shard, TableName table, long pos) {
    return at(table, pos).stream()
        .allMatch(one -> one.shard() != shard && one.placement().shards().contains(shard));
  }

  private List<Follower> at(TableName table, long pos) {
    List<Follower> all = new ArrayList<>();
    spans.forEach((key, own) -> {
      Map.Entry<Long, Placement> span = own.floorEntry(pos);
      if (key.placement().table().equals(table) && span != null && span.getValue() != null) {
        all.add(new Follower(key.shard(), span.getValue()));
      }
    });
    return all;
  }

  private NavigableMap<Long, Placement> spansOf(OnShard key) {
    return spans.computeIfAbsent(key, _ -> new TreeMap<>());
  }
}

package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How rows may be dealt out to lanes. A key decides that by itself. With none it goes by the
 * columns that the table had at some start, so any that a lane has named may hold.
 */
final class LaneFunctions {
  private static final RowHasher WHOLE = new RowHasher(List.of());

  private final Map<TableName, Map<RowHasher.Cells, RowHasher>> named = new HashMap<>();
  private final Map<List<Integer>, RowHasher> byKey = new HashMap<>();
  private final Set<List<Long>> laneColumns = new HashSet<>();
  private final Map<List<Object>, Capture> starts = new HashMap<>();
  private final Map<List<Object>, Set<RowHasher>> fitting = new HashMap<>();

  void named(Capture capture) {
    if (capture.hashes() != null && capture.placement().lanes() > 1) {
      capture
          .hashes()
          .lane()
          .forEach(id -> laneColumns.add(List.of(capture.shape().relation(), (long) id)));
    }
    if (capture.shape().key().isEmpty() && capture.hashes() != null) {
      List<Integer> places =
          capture.hashes().lane().stream().map(capture.shape()::placeOf).toList();
      RowHasher.Cells cells =
          capture.hashes().dealt()
              ? new RowHasher(places).laneCells()
              : RowHasher.Cells.ofImage(places, 0);
      named
          .computeIfAbsent(capture.name(), _ -> new LinkedHashMap<>())
          .computeIfAbsent(cells, _ -> new RowHasher(cells, cells));
    }
  }

  /** Whether this column has ever been among those that pick a row's lane. */
  boolean hasDealtBy(long relation, int column) {
    return laneColumns.contains(List.of(relation, (long) column));
  }

  /** A table that is swapped in gets its lane columns from the relay, before any start. */
  void journaled(Batch batch) {
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Marked(long _, Mark.Created created)) {
        named(created.capture());
      }
    }
  }

  void started(Capture capture, long pos) {
    starts.put(List.of(capture.name(), pos), capture);
    named(capture);
  }

  /** Null if no start began that generation. */
  Capture startOf(TableName table, long generation) {
    return starts.get(List.of(table, generation));
  }

  List<RowHasher> of(TableName table, List<Integer> key) {
    if (!key.isEmpty()) {
      return List.of(byKey.computeIfAbsent(key, RowHasher::new));
    }
    return named.containsKey(table) ? List.copyOf(named.get(table).values()) : List.of(WHOLE);
  }

  /** Whether one of these has fitted every lane of this generation so far. */
  boolean agree(List<Object> generation, Set<RowHasher> fits) {
    Set<RowHasher> common = fitting.computeIfAbsent(generation, _ -> fits);
    common.retainAll(fits);
    return !common.isEmpty();
  }
}

package dev.tidemark.acceptance.promises;

import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Shape;
import dev.tidemark.acceptance.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The schemas topic describes every record, and ends with the source's columns. */
final class Schemas {
  private Schemas() {}

  static void check(History history, Verdict verdict) {
    for (Lane lane : History.lanes()) {
      NavigableMap<Long, Shape> shapes = new TreeMap<>();
      history.shapesOf(lane).forEach(shape -> shapes.put(shape.seq(), shape));
      for (Event event : history.eventsOf(lane)) {
        Map.Entry<Long, Shape> shape = shapes.floorEntry(event.seq());
        if (shape == null
            || !fits(event.before(), shape.getValue())
            || !fits(event.after(), shape.getValue())) {
          verdict.broken(Promise.SCHEMAS, "%s does not describe %s", shape, event);
        }
      }
      Table table = lane.table();
      List<String> columns = new ArrayList<>(history.finalColumns.get(table));
      columns.removeIf(column -> table == Table.PEOPLE && column.equals("note"));
      Shape last = shapes.isEmpty() ? null : shapes.lastEntry().getValue();
      if (last == null
          || !last.columns().equals(columns)
          || !last.key().equals(table.keyed() ? List.of("id") : List.of())
          || !last.format().equals(history.setup.formatOf(table))) {
        verdict.broken(
            Promise.SCHEMAS, "%s has columns %s, but its last schema is %s", lane, columns, last);
      }
    }
  }

  private static boolean fits(Row row, Shape shape) {
    return row == null || shape.columns().containsAll(row.cells().keySet());
  }
}

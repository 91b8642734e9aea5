package dev.tidemark.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One lane's changes that have been committed, but that readers must not see yet. They are text,
 * with a cell for each of the lane's {@linkplain LaneRows#slots slots}. All lanes share one table,
 * as a transaction cannot lock thousands of new ones.
 */
final class PendingRows {
  private final Database database;
  private final int lane;

  /** A subquery for rows of which none cancels another, with only the cells of present columns. */
  private final String sum;

  private final boolean removes;
  private final Map<String, Integer> places = new HashMap<>();

  /** Adds the rows up, in order to apply them. */
  PendingRows(Database database, LaneRows rows) {
    this.database = database;
    lane = rows.lane();
    long number = rows.pending();
    List<String> cells = new ArrayList<>();
    for (int at = 1; at <= rows.slots().size(); at++) {
      LaneRows.Slot slot = rows.slots().get(at - 1);
      if (slot.name() != null) {
        cells.add(
            slot.fill() == null
                ? "cells[%d]".formatted(at)
                : "CASE WHEN cardinality(cells) < %1$d THEN %2$s ELSE cells[%1$d] END"
                    .formatted(at, Sql.literal(slot.fill())));
        places.put(slot.name(), cells.size());
      }
    }
    String own = "FROM tidemark_mirror.pending WHERE number = " + number;
    String present =
        "(SELECT count, ARRAY[%s]::text[] COLLATE \"C\" AS cells %s OFFSET 0) present"
            .formatted(String.join(", ", cells), own);
    removes = database.holds("EXISTS (SELECT %s AND count < 0)".formatted(own));
    if (removes) {
      database.run(
          "INSERT INTO tidemark_mirror.sums SELECT %d, sum(count), cells FROM %s GROUP BY cells HAVING sum(count) <> 0"
              .formatted(number, present));
    }
    sum =
        removes
            ? "(SELECT * FROM tidemark_mirror.sums WHERE number = %d) sums".formatted(number)
            : present;
  }

  /** Returns the lane's account, which then has a number for them. */
  static LaneRows append(Workshop shop, LaneRows lane, List<BufferedRows.Row> rows) {
    if (rows.isEmpty()) {
      return lane;
    }
    long number = lane.pending() == 0 ? shop.records().nextNumber() : lane.pending();
    shop.writer()
        .into("tidemark_mirror.pending", out -> rows.forEach(row -> write(number, lane, row, out)));
    return lane.withPending(number);
  }

  private static void write(long number, LaneRows lane, BufferedRows.Row row, CopyWriter out) {
    out.field(number);
    out.plain('\t');
    out.field(row.count);
    out.plain('\t');
    out.plain('{');
    for (int at = 0; at < lane.slots().size(); at++) {
      if (at > 0) {
        out.plain(',');
      }
      String column = lane.slots().get(at).name();
      out.item(column == null ? null : row.cells.get(column));
    }
    out.plain('}');
    out.plain('\n');
  }

  static void drop(Database database, LaneRows lane) {
    if (lane.pending() != 0) {
      database.run(
          "WITH sums AS (DELETE FROM tidemark_mirror.sums WHERE number = ?) DELETE FROM tidemark_mirror.pending WHERE number = ?",
          lane.pending(),
          lane.pending());
    }
  }

  /** The table may still have its old types, and may lack the newest columns. */
  void removeFrom(StoredTable table) {
    long copies =
        removes ? database.number("SELECT -sum(count) FROM %s WHERE count < 0".formatted(sum)) : 0;
    if (copies > 0) {
      table.remove(
          lane,
          "(SELECT -count AS copies, cells FROM %s WHERE count < 0) given".formatted(sum),
          this::cell,
          copies);
    }
  }

  /** The table has the lane's present columns. */
  void addTo(StoredTable table) {
    table.insert(lane, sum + ", generate_series(1, count)", this::cell);
  }

  private String cell(String column) {
    Integer place = places.get(column);
    return place == null ? "NULL" : "cells[" + place + "]";
  }
}

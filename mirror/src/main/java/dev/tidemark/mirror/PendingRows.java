package dev.tidemark.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One lane's changes that have been committed, but that readers must not see yet. They are text in
 * a table of their own, with a cell for each of the lane's {@linkplain LaneRows#slots slots}.
 */
final class PendingRows {
  private final Database database;
  private final int lane;
  private final long number;

  /** A query for rows in which none comes twice, with only the cells of present columns. */
  private final String sum;

  private final Map<String, Integer> places = new HashMap<>();

  /** Adds the rows up, in order to apply them. */
  PendingRows(Database database, LaneRows rows) {
    this.database = database;
    lane = rows.lane();
    number = rows.pending();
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
    boolean unaltered =
        rows.slots().stream().allMatch(slot -> slot.name() != null && slot.fill() == null);
    String present =
        "(SELECT count, ARRAY[%s]::text[] COLLATE \"C\" AS cells FROM %s OFFSET 0) present"
            .formatted(String.join(", ", cells), name(number));
    if (database.holds("EXISTS (SELECT FROM %s WHERE count < 0)".formatted(name(number)))) {
      sum = name(number) + "_sum";
      database.run(
          "CREATE UNLOGGED TABLE %s AS SELECT sum(count)::bigint AS count, cells FROM %s GROUP BY cells HAVING sum(count) <> 0"
              .formatted(sum, present));
    } else {
      sum = unaltered ? name(number) : present;
    }
  }

  /** Returns the lane's account, which then has a table for them. */
  static LaneRows append(Workshop shop, LaneRows lane, List<BufferedRows.Row> rows) {
    if (rows.isEmpty()) {
      return lane;
    }
    long number = lane.pending() == 0 ? shop.records().nextNumber() : lane.pending();
    if (lane.pending() == 0) {
      shop.database()
          .run(
              "CREATE TABLE %s (count bigint, cells text[]) WITH (autovacuum_enabled = false)"
                  .formatted(name(number)));
    }
    shop.writer().into(name(number), out -> rows.forEach(row -> write(lane, row, out)));
    return lane.withPending(number);
  }

  private static void write(LaneRows lane, BufferedRows.Row row, CopyWriter out) {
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
      database.run("DROP TABLE IF EXISTS %1$s, %1$s_sum".formatted(name(lane.pending())));
    }
  }

  private static String name(long number) {
    return "tidemark_mirror.pending_" + number;
  }

  /** The table may still have its old types, and may lack the newest columns. */
  void removeFrom(StoredTable table) {
    long copies = database.number("SELECT -sum(count) FROM %s WHERE count < 0".formatted(sum));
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

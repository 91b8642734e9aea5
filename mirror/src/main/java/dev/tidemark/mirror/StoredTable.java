package dev.tidemark.mirror;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Adds rows to one of the mirror's tables, and removes them.
 *
 * <p>A row is found through the index on its key, or for a keyless table on a hash of its values.
 * It is then compared byte for byte, as SQL's equality takes 1.0 for 1.00, may depend on the
 * target's locale, and is lacking for some types.
 */
record StoredTable(Workshop shop, Storage storage) {
  /** An index's expression must fit in a page of the catalog. */
  private static final int MOST_HASHED_COLUMNS = 32;

  /**
   * It is made in its final schema, so that it gets the default privileges there. If the target
   * publishes it, no row can be deleted without a replica identity.
   */
  static StoredTable createHidden(Workshop shop, String schema, Layout layout) {
    long number = shop.records().nextNumber();
    Name name = new Name(schema, "_tidemark_loading_" + number);
    createSchema(shop.database(), schema);
    String columns =
        layout.storedColumns().stream()
            .map(column -> Sql.quote(column.name()) + " " + column.type())
            .collect(joining(", "));
    shop.database()
        .run(
            "CREATE TABLE %1$s (%2$s); ALTER TABLE %1$s REPLICA IDENTITY FULL"
                .formatted(name.sql(), columns));
    return new StoredTable(shop, new Storage(number, name, true, layout, List.of(), false, null));
  }

  /** IF NOT EXISTS would still need the right to make one. */
  static void createSchema(Database database, String schema) {
    if (database.holds("to_regnamespace(?) IS NULL", Sql.quote(schema))) {
      database.run("CREATE SCHEMA " + Sql.quote(schema));
    }
  }

  StoredTable with(Storage next) {
    return new StoredTable(shop, next);
  }

  /** A hidden table may have several versions of a key's row. */
  private boolean goesByKey() {
    return !storage.hidden() && !storage.layout().key().isEmpty();
  }

  /** The columns whose values say which row is to be removed. */
  List<String> identifyingColumns() {
    return goesByKey() ? storage.layout().key() : storage.layout().names();
  }

  void copy(int lane, List<BufferedRows.Row> rows) {
    if (rows.isEmpty()) {
      return;
    }
    String[] columns = storage.layout().names().toArray(String[]::new);
    Optional<Integer> laneCell = storage.layout().laneColumn().map(_ -> lane);
    shop.writer()
        .into(
            withColumns(),
            out -> {
              for (BufferedRows.Row row : rows) {
                for (long copy = 0; copy < row.count; copy++) {
                  write(row, columns, laneCell, out);
                }
              }
            });
  }

  private static void write(
      BufferedRows.Row row, String[] columns, Optional<Integer> lane, CopyWriter out) {
    for (int at = 0; at < columns.length; at++) {
      if (at > 0) {
        out.plain('\t');
      }
      out.field(row.cells.get(columns[at]));
    }
    if (lane.isPresent()) {
      if (columns.length > 0) {
        out.plain('\t');
      }
      out.field(lane.get());
    }
    out.plain('\n');
  }

  /** {@code cell} gives the expression for a column's text in the rows of {@code from}. */
  void insert(int lane, String from, UnaryOperator<String> cell) {
    List<String> values = new ArrayList<>();
    storage.layout().names().forEach(column -> values.add(typed(cell, column)));
    storage.layout().laneColumn().ifPresent(_ -> values.add(Integer.toString(lane)));
    run(
        "INSERT INTO %s SELECT %s FROM %s"
            .formatted(withColumns(), String.join(", ", values), from));
  }

  /** As {@link #insert}. Each row of {@code from} has {@code copies}, which add up to the total. */
  void remove(int lane, String from, UnaryOperator<String> cell, long total, Object... values) {
    List<String> columns = identifyingColumns();
    UnaryOperator<String> held = column -> "held." + Sql.quote(column);
    UnaryOperator<String> gone = column -> "gone.c" + columns.indexOf(column);
    List<String> conditions = new ArrayList<>(List.of("true"));
    if (storage.hashed()) {
      conditions.add(hash(storage.indexed(), held) + " = " + hash(storage.indexed(), gone));
    } else {
      for (String column : storage.indexed()) {
        conditions.add(
            held.apply(column) + " " + Types.equality(type(column)) + gone.apply(column));
      }
    }
    if (!columns.isEmpty()) {
      conditions.add(row(columns, held) + "::record *= " + row(columns, gone) + "::record");
    }
    storage
        .layout()
        .laneColumn()
        .ifPresent(name -> conditions.add(held.apply(name) + " = " + lane));
    String sql =
        """
        DELETE FROM ONLY %1$s WHERE ctid = ANY (ARRAY(
          SELECT found.ctid FROM (SELECT copies%2$s FROM %3$s OFFSET 0) gone,
            LATERAL (SELECT ctid FROM ONLY %1$s held WHERE %4$s LIMIT gone.copies) found))
        """
            .formatted(
                storage.name().sql(),
                columns.stream()
                    .map(column -> ", " + typed(cell, column) + " AS c" + columns.indexOf(column))
                    .collect(joining()),
                from,
                String.join(" AND ", conditions));
    if (shop.database().run(sql, values) != total) {
      throw new MirrorException(
          "it lacks a row that the source has changed, so something else has written to it;"
              + " drop it in the target, and it is loaded again");
    }
  }

  /** Unlike TRUNCATE, this blocks no reader, and leaves the rows to earlier snapshots. */
  void emptyAllBut(Collection<Integer> lanes) {
    String kept =
        storage
            .layout()
            .laneColumn()
            .map(Sql::quote)
            .orElse("0")
            .concat(lanes.stream().map(String::valueOf).collect(joining(",", " = ANY ('{", "}')")));
    if (lanes.size() < storage.layout().lanes()) {
      run("DELETE FROM ONLY %s WHERE NOT %s".formatted(storage.name().sql(), kept));
    }
  }

  boolean isEmpty() {
    return shop.database().holds("NOT EXISTS (SELECT FROM ONLY " + storage.name().sql() + ")");
  }

  /** A hash that lacks the newer columns is kept, as readers would wait while it was made anew. */
  StoredTable indexed() {
    Layout layout = storage.layout();
    boolean hashed = layout.key().isEmpty();
    List<String> columns =
        hashed ? layout.names().stream().limit(MOST_HASHED_COLUMNS).toList() : layout.key();
    if (!storage.indexed().isEmpty()
        && storage.hashed() == hashed
        && (hashed || storage.indexed().equals(columns))) {
      return this;
    }
    unindexed();
    if (!columns.isEmpty()) {
      run(
          "CREATE INDEX %s ON %s (%s)"
              .formatted(
                  Sql.quote(index().table()),
                  storage.name().sql(),
                  hashed ? hash(columns, Sql::quote) : Sql.quoteAll(columns)));
    }
    return with(storage.indexedOn(columns, hashed && !columns.isEmpty()));
  }

  StoredTable unindexed() {
    run("DROP INDEX IF EXISTS %s".formatted(index().sql()));
    return with(storage.indexedOn(List.of(), false));
  }

  private Name index() {
    return storage.name().beside("_tidemark_index_" + storage.number());
  }

  private String hash(List<String> columns, UnaryOperator<String> value) {
    return "hash_record_extended(%s, 0)"
        .formatted(row(columns, column -> Types.hashable(value.apply(column), type(column))));
  }

  private static String row(List<String> columns, UnaryOperator<String> value) {
    return columns.stream().map(value).collect(joining(", ", "ROW(", ")"));
  }

  private String typed(UnaryOperator<String> cell, String column) {
    return "(%s COLLATE \"default\")::%s".formatted(cell.apply(column), Types.uncut(type(column)));
  }

  private String type(String column) {
    return storage.layout().column(column).orElseThrow().type();
  }

  private String withColumns() {
    List<String> names =
        storage.layout().storedColumns().stream().map(Layout.Column::name).toList();
    return storage.name().sql() + (names.isEmpty() ? "" : " (" + Sql.quoteAll(names) + ")");
  }

  void run(String sql) {
    shop.database().run(sql);
  }
}

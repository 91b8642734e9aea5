package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.Cell;
import dev.tidemark.model.table.Gate.State;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Says why a gate holds its table back, and what ends that. */
public final class Objections {
  private Objections() {}

  /** The table lacks a column that {@code exclude_columns} names. */
  public static String lacks(TableName table, String column) {
    return "%s has no column %s, which is excluded and may have been renamed"
        .formatted(table, column);
  }

  static String ungranted(TableName table, Cell column) {
    return ("Tidemark's role may not read %s of %s; add it to exclude_columns, or grant SELECT on"
            + " it and USAGE on its schema")
        .formatted(column.name(), table);
  }

  static String unseen(TableName table) {
    return "the columns or grants of %s may have changed unseen; the table will be read again"
        .formatted(table);
  }

  static String revoked(TableName table) {
    return ("a transaction took a right from Tidemark's role, and dropped, moved or narrowed %s;"
            + " its changes to that table have no events")
        .formatted(table);
  }

  static Optional<String> about(Gate gate, ColumnLists lists) {
    TableName table = gate.name();
    List<String> unlisted = named(gate, State.UNLISTED);
    List<String> doubted = named(gate, State.DOUBTED);
    List<String> suspects = named(gate, State.SUSPECT);
    Set<String> missing = lists.missing(TableColumns.of(0, gate));
    if (!unlisted.isEmpty()) {
      return Optional.of(
          ("the column %s of %s holds what was excluded, or may, but its section does not list it; put it"
                  + " in exclude_columns, or run tidemark allow %2$s %1$s")
              .formatted(unlisted.getFirst(), table));
    }
    if (!missing.isEmpty()) {
      return Optional.of(lacks(table, missing.iterator().next()) + "; correct exclude_columns");
    }
    if (!doubted.isEmpty()) {
      return Optional.of(
          ("in %s, an excluded column may now be called %s; put any such column in"
                  + " exclude_columns, and run tidemark allow %1$s")
              .formatted(table, String.join(" or ", doubted)));
    }
    if (suspects.isEmpty()) {
      return Optional.empty();
    }
    List<String> listed = suspects.stream().filter(lists.all()::contains).toList();
    return Optional.of(
        ("%s has the column %s, and may be a copy of what another table excludes; give it a section with"
                + " exclude_columns, which may be [], or run tidemark allow %1$s")
            .formatted(table, String.join(" and ", listed.isEmpty() ? suspects : listed)));
  }

  private static List<String> named(Gate gate, State state) {
    return gate.cells().stream()
        .filter(cell -> cell.state() == state && (cell.waits() || cell.denied()))
        .map(Cell::name)
        .toList();
  }
}

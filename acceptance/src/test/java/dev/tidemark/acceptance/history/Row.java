package dev.tidemark.acceptance.history;

import dev.tidemark.checker.evidence.RowIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Each column's text. NULLs are left out, as a missing column means NULL. */
public record Row(int hash, Map<String, String> cells) {
  /** A map's own hash is slow to compute, and the same for many of a trial's rows. */
  public Row(Map<String, String> cells) {
    this(new TreeMap<>(cells).toString().hashCode(), Map.copyOf(cells));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Row row && hash == row.hash && cells.equals(row.cells);
  }

  @Override
  public String toString() {
    return cells.toString();
  }

  /** The checker's name for a row, or for none. */
  public static long identity(Row row) {
    if (row == null) {
      return RowIdentity.NONE;
    }
    long sum = 0;
    for (Map.Entry<String, String> cell : row.cells.entrySet()) {
      sum += RowIdentity.cell(RowIdentity.column(cell.getKey()), cell.getValue());
    }
    return RowIdentity.row(sum);
  }

  public String get(String column) {
    return cells.get(column);
  }

  public Row with(String column, String value) {
    Map<String, String> changed = new HashMap<>(cells);
    changed.compute(column, (_, _) -> value);
    return new Row(changed);
  }

  public List<String> values(List<String> columns) {
    return columns.stream().map(cells::get).toList();
  }

  public static Row of(List<String> columns, List<String> values) {
    Map<String, String> cells = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      if (values.get(i) != null) {
        cells.put(columns.get(i), values.get(i));
      }
    }
    return new Row(cells);
  }
}

package dev.tidemark.mirror;

import dev.tidemark.client.Blobs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One lane's changes since the last commit, in memory. All have the same columns. */
final class BufferedRows {
  /** A negative count takes copies away. */
  static final class Row {
    final Map<String, Object> cells;
    long count;

    Row(Map<String, Object> cells, long count) {
      this.cells = cells;
      this.count = count;
    }
  }

  private final int lane;
  private final Map<Map<String, Object>, Row> netted = new LinkedHashMap<>();
  private final List<Row> loaded = new ArrayList<>();

  BufferedRows(int lane) {
    this.lane = lane;
  }

  void add(Map<String, Object> cells, long count) {
    netted.computeIfAbsent(cells, _ -> new Row(cells, 0)).count += count;
  }

  /**
   * For the rows of a first load, which seldom cancel others and are not worth a hash. Returns how
   * many it has.
   */
  int load(Map<String, Object> cells, long count) {
    loaded.add(new Row(cells, count));
    return loaded.size();
  }

  List<Row> added() {
    return rows(row -> row.count > 0);
  }

  List<Row> removed() {
    return rows(row -> row.count < 0);
  }

  private List<Row> rows(Predicate<Row> wanted) {
    return Stream.concat(loaded.stream(), netted.values().stream()).filter(wanted).toList();
  }

  /** Only {@code COPY} can stream a blob, so such a row must go by way of the pending ones. */
  boolean removesABlob() {
    return removed().stream()
        .anyMatch(row -> row.cells.values().stream().anyMatch(BufferedRows::isBlob));
  }

  private static boolean isBlob(Object value) {
    return value instanceof String text && text.startsWith("\0") && Blobs.isReference(text);
  }

  void removeFrom(StoredTable table) {
    List<Row> removed = removed();
    if (removed.isEmpty()) {
      return;
    }
    List<String> columns = table.identifyingColumns();
    Object[] arrays = new Object[columns.size() + 1];
    arrays[0] = removed.stream().mapToLong(row -> -row.count).toArray();
    for (int index = 0; index < columns.size(); index++) {
      String column = columns.get(index);
      arrays[index + 1] = removed.stream().map(row -> text(row, column)).toArray(String[]::new);
    }
    String aliases =
        String.join("", IntStream.range(0, columns.size()).mapToObj(at -> ", c" + at).toList());
    table.remove(
        lane,
        "unnest(?::bigint[]%s) given (copies%s)"
            .formatted(", ?::text[]".repeat(columns.size()), aliases),
        column -> "c" + columns.indexOf(column),
        removed.stream().mapToLong(row -> -row.count).sum(),
        arrays);
  }

  void addTo(StoredTable table) {
    table.copy(lane, added());
  }

  private static @Nullable String text(Row row, String column) {
    Object value = row.cells.get(column);
    return value == null ? null : Cells.text(value);
  }
}

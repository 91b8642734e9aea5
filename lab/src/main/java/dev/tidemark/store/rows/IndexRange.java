package dev.tidemark.store.rows;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.StoreException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads of one table in the order of some of its columns. */
public final class IndexRange {
  private static final int MAX_PARTS = 1 << 16;
  private static final int SAMPLES_PER_PART = 8;

  private final View view;
  private final Table table;
  private final List<Integer> columns;
  private final int index;
  private final boolean indexed;

  /** With no columns, the order is the table's physical one. */
  public IndexRange(View view, long relation, List<Integer> columns) {
    this.view = view;
    this.table = view.tables().get(relation);
    this.columns = columns;
    int found =
        table.indexes().stream()
            .map(each -> each.subList(0, Math.min(each.size(), columns.size())))
            .toList()
            .indexOf(columns);
    indexed = found >= 0;
    index = Math.max(0, found);
  }

  public void read(List<String> from, List<String> to, View.RowVisitor visitor) {
    KeyRange range = range(from, to);
    if (indexed) {
      view.scan(table, range, visitor);
    } else {
      view.scan(
          table,
          whole(),
          (copies, image) ->
              !range.contains(prefix(image).toArray()) || visitor.visit(copies, image));
    }
  }

  /** The cuts depend on the view alone, so that every connection finds the same ones. */
  public void readPiece(int piece, int pieces, View.RowVisitor visitor) {
    if (piece < 0 || piece >= pieces) {
      throw StoreException.invalid("there is no piece " + piece + " of " + pieces);
    }
    List<Slice> cuts = cuts(pieces);
    if (piece <= cuts.size()) {
      KeyRange range = whole();
      range = piece == 0 ? range : range.withFrom(table.primaryKey(cuts.get(piece - 1)));
      range = piece == cuts.size() ? range : range.withTo(table.primaryKey(cuts.get(piece)));
      view.scan(table, range, visitor);
    }
  }

  public List<List<String>> sample(int parts) {
    requireIndex();
    List<Slice> rows = new ArrayList<>(cuts(parts));
    List<Slice> highest = new ArrayList<>(view.last(whole()).stream().toList());
    if (table.generatedRows() > 0) {
      highest.add(table.generator().row(table.generatedRows()));
    }
    highest.stream().max(Comparator.comparing(row -> prefix(row).slice())).ifPresent(rows::add);
    Map<Slice, List<String>> bounds = new TreeMap<>();
    rows.forEach(row -> bound(row).ifPresent(bound -> bounds.put(prefix(row).slice(), bound)));
    return List.copyOf(bounds.values());
  }

  public Optional<List<String>> boundAfter(List<String> from, List<String> to, long rows) {
    requireIndex();
    KeyRange range = range(from, to);
    if (table.generatedRows() > 0) {
      long id = table.firstGeneratedFrom(range.from()) + Math.clamp(rows, 1, table.generatedRows());
      if (id < table.firstGeneratedFrom(range.to())) {
        return Optional.of(List.of(Long.toString(id)));
      }
    }
    Optional<Slice> lowest = rowAfter(range, 0);
    Optional<Slice> row = rowAfter(range, rows);
    while (row.isPresent()
        && (bound(row.get()).isEmpty()
            || prefix(row.get()).slice().equals(prefix(lowest.orElseThrow()).slice()))) {
      row = rowAfter(range.withFrom(KeyRange.under(prefix(row.get())).to()), 0);
    }
    return row.flatMap(this::bound);
  }

  private Optional<Slice> rowAfter(KeyRange range, long rows) {
    return rowsAt(range, List.of(rows)).stream().findFirst();
  }

  /** The row that has so many before it, for each of the rising ranks that the range reaches. */
  private List<Slice> rowsAt(KeyRange range, List<Long> ranks) {
    List<Slice> found = new ArrayList<>();
    long[] passed = {0};
    view.scan(
        table,
        range,
        (copies, image) -> {
          passed[0] += copies;
          while (found.size() < ranks.size() && passed[0] > ranks.get(found.size())) {
            found.add(Slice.of(image.toArray()));
          }
          return found.size() < ranks.size();
        });
    return found;
  }

  /** The rows that begin every part but the first. None if the table is empty. */
  private List<Slice> cuts(int parts) {
    if (parts < 1 || parts > MAX_PARTS) {
      throw StoreException.invalid("a table can be cut into 1 to " + MAX_PARTS + " parts");
    }
    if (table.generatedRows() > 0) {
      return ranks(table.generatedRows(), parts).stream()
          .map(rank -> table.generator().row(1 + rank))
          .toList();
    }
    KeyRange range = KeyRange.under(table.prefix(index | Table.SAMPLE));
    Size size = size(range);
    if (size.entries < (long) parts * SAMPLES_PER_PART) {
      range = whole();
      size = size(range);
    }
    return rowsAt(range, ranks(size.rows, parts));
  }

  private static List<Long> ranks(long rows, int parts) {
    List<Long> ranks = new ArrayList<>();
    for (int part = 1; part < parts; part++) {
      ranks.add(rows / parts * part + rows % parts * part / parts);
    }
    return ranks;
  }

  private static final class Size {
    long entries;
    long rows;
  }

  private Size size(KeyRange range) {
    Size size = new Size();
    view.scan(
        table,
        range,
        (copies, _) -> {
          size.entries++;
          size.rows += copies;
          return true;
        });
    return size;
  }

  private KeyRange whole() {
    return KeyRange.under(table.prefix(index));
  }

  private KeyRange range(List<String> from, List<String> to) {
    KeyRange range = from.isEmpty() ? whole() : whole().withFrom(key(from));
    return to.isEmpty() ? range : range.withTo(key(to));
  }

  private byte[] key(List<String> bound) {
    if (bound.size() != columns.size()) {
      throw StoreException.invalid("a bound needs one value for each column");
    }
    ByteWriter out = table.prefix(index);
    for (int place = 0; place < bound.size(); place++) {
      ColumnType type = table.column(columns.get(place)).type();
      Values.writeOrdered(out, type, Values.checked(type, bound.get(place)));
    }
    return out.toArray();
  }

  private ByteWriter prefix(Slice image) {
    return table.prefix(index, columns, image);
  }

  /** Empty if one of the row's values is NULL. */
  private Optional<List<String>> bound(Slice image) {
    List<String> values = new ArrayList<>();
    for (int column : columns) {
      Slice cell = Image.cell(image, column);
      if (cell == null) {
        return Optional.empty();
      }
      values.add(cell.text());
    }
    return Optional.of(values);
  }

  private void requireIndex() {
    if (!indexed || columns.isEmpty()) {
      throw StoreException.invalid(table + " has no index that begins with the chunk columns");
    }
  }
}

package dev.tidemark.source.store;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.Passage;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One of the store's tables without its excluded columns. */
final class Projection {
  private final long relation;
  private final Shape shape;

  /** The store's number for each captured column. */
  private final List<Integer> kept = new ArrayList<>();

  private final List<String> names;
  private final Passage passage;

  Projection(TableDefinition table, Set<String> denied) {
    relation = table.relation();
    names = columns(table).names();
    passage = new Passage(denied, null, false);
    for (int column = 0; column < names.size(); column++) {
      if (!denied.contains(names.get(column))) {
        kept.add(column);
      }
    }
    shape = shape(name(table), table, names.stream().filter(denied::contains).toList());
  }

  static TableName name(TableDefinition table) {
    return new TableName(table.spec().schema(), table.spec().name());
  }

  static TableColumns columns(TableDefinition table) {
    List<Integer> ids = table.columnIds();
    List<ColumnSpec> columns = table.spec().columns();
    return new TableColumns(
        table.relation(),
        name(table),
        IntStream.range(0, ids.size())
            .mapToObj(place -> new TableColumns.Member(ids.get(place), columns.get(place).name()))
            .toList());
  }

  long relation() {
    return relation;
  }

  Shape shape() {
    return shape;
  }

  List<Integer> storeColumns(List<Integer> columns) {
    return columns.stream().map(kept::get).toList();
  }

  /** The captured part of an image. */
  Slice apply(Slice image) {
    return passage.cut(image, names);
  }

  private Shape shape(TableName name, TableDefinition table, List<String> withheld) {
    TableSpec spec = table.spec();
    List<Integer> ids = table.columnIds();
    List<Column> columns =
        kept.stream()
            .map(place -> column(spec.columns().get(place)).withId(ids.get(place)))
            .toList();
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    columns.forEach(column -> hash.putString(column.name()).putString(column.type()));
    List<Integer> key = kept.containsAll(spec.key()) ? leading(spec.key()) : List.of();
    List<List<Integer>> indexes =
        Stream.concat(Stream.of(spec.key()), spec.indexes().stream())
            .map(this::leading)
            .filter(index -> !index.isEmpty())
            .distinct()
            .toList();
    return new Shape(name, table.relation(), hash.getAsInt() | 1, columns, key, indexes, withheld);
  }

  /** An index's columns up to the first excluded one, in the shape's numbers. */
  private List<Integer> leading(List<Integer> index) {
    return index.stream().takeWhile(kept::contains).map(kept::indexOf).toList();
  }

  /** Types have PostgreSQL's names, as their text is PostgreSQL's. */
  private static Column column(ColumnSpec spec) {
    return switch (spec.type()) {
      case INTEGER -> column(spec, "bigint", Column.Kind.INTEGER, Column.Order.NUMBER);
      case BOOLEAN -> column(spec, "boolean", Column.Kind.BOOLEAN, Column.Order.BYTES);
      case DECIMAL -> column(spec, "numeric", Column.Kind.TEXT, Column.Order.NUMBER);
      case DATE -> column(spec, "date", Column.Kind.TEXT, Column.Order.CALENDAR);
      case TIMESTAMP ->
          column(spec, "timestamp with time zone", Column.Kind.TEXT, Column.Order.CALENDAR);
      case TEXT -> column(spec, "text", Column.Kind.TEXT, Column.Order.BYTES);
      case JSON -> column(spec, "json", Column.Kind.TEXT, Column.Order.NONE);
    };
  }

  private static Column column(ColumnSpec spec, String type, Column.Kind kind, Column.Order order) {
    return new Column(spec.name(), type, kind, order, spec.nullable(), List.of());
  }
}

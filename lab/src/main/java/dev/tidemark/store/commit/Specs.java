package dev.tidemark.store.commit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.GeneratedRows;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rules for a table's definition, and the definitions that follow from one. */
final class Specs {
  private static final int MAX_NAME_LENGTH = 255;
  private static final int MAX_COLUMNS = 1_600;
  private static final int MAX_INDEXES = 32;

  private Specs() {}

  static TableSpec checked(TableSpec spec) {
    checkName(spec.schema());
    checkName(spec.name());
    require(spec.columns().size() <= MAX_COLUMNS, "has too many columns");
    Set<String> names = new HashSet<>();
    for (ColumnSpec column : spec.columns()) {
      checkName(column.name());
      require(column.type() != null, "has a column with no type");
      require(names.add(column.name()), "has two columns of one name");
    }
    checkIndex(spec, spec.key());
    require(
        spec.key().stream().noneMatch(column -> spec.columns().get(column).nullable()),
        "has a nullable column in its key");
    require(spec.indexes().size() <= MAX_INDEXES, "has too many indexes");
    for (List<Integer> index : spec.indexes()) {
      require(!index.isEmpty(), "has an index with no column");
      checkIndex(spec, index);
    }
    return spec;
  }

  /** As {@link #checked}, for a table that does not exist yet. */
  static TableSpec checkedNew(TableSpec spec) {
    GeneratedRows generated = spec.generated();
    if (generated != null) {
      require(
          generated.rows() > 0 && generated.rows() <= GeneratedRows.MAX_ROWS,
          "has a number of generated rows that is out of range");
      require(
          Arrays.stream(GeneratedRows.Access.values())
              .anyMatch(access -> generated.table(spec.schema(), spec.name(), access).equals(spec)),
          "has generated rows, but not their columns and index");
    }
    return checked(spec);
  }

  static TableSpec renamed(TableSpec spec, String schema, String name) {
    return checked(
        new TableSpec(schema, name, spec.columns(), spec.key(), spec.indexes(), spec.generated()));
  }

  static TableSpec emptied(TableSpec spec) {
    return TableSpec.of(spec.schema(), spec.name(), spec.columns(), spec.key(), spec.indexes());
  }

  static TableSpec withColumn(TableSpec spec, ColumnSpec column) {
    List<ColumnSpec> columns = new ArrayList<>(spec.columns());
    columns.add(column);
    return checked(
        new TableSpec(
            spec.schema(), spec.name(), columns, spec.key(), spec.indexes(), spec.generated()));
  }

  static TableSpec withoutColumn(TableSpec spec, int column) {
    require(column >= 0 && column < spec.columns().size(), "has no such column");
    List<ColumnSpec> columns = new ArrayList<>(spec.columns());
    columns.remove(column);
    return new TableSpec(
        spec.schema(),
        spec.name(),
        columns,
        renumbered(spec.key(), column),
        spec.indexes().stream().map(index -> renumbered(index, column)).toList(),
        spec.generated());
  }

  private static List<Integer> renumbered(List<Integer> index, int dropped) {
    require(!index.contains(dropped), "has that column in its key or in an index");
    return index.stream().map(column -> column > dropped ? column - 1 : column).toList();
  }

  private static void checkIndex(TableSpec spec, List<Integer> index) {
    require(Set.copyOf(index).size() == index.size(), "has one column twice in an index");
    for (int column : index) {
      require(column >= 0 && column < spec.columns().size(), "indexes a column that it lacks");
      require(spec.columns().get(column).type() != ColumnType.JSON, "indexes a JSON column");
    }
  }

  private static void checkName(String name) {
    require(
        !name.isEmpty() && name.length() <= MAX_NAME_LENGTH && Slice.utf8(name).text().equals(name),
        "has a name that is empty, too long or not Unicode");
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw StoreException.invalid("the table " + problem);
    }
  }
}

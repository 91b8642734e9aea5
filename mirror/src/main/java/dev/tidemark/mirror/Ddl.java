package dev.tidemark.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Changes the definition of one of the mirror's tables in place, so that its grants stay. */
final class Ddl {
  private Ddl() {}

  /**
   * The first half of a reshaping: it drops and renames columns. The table's layout then also lacks
   * those that are to be emptied.
   */
  static StoredTable narrow(StoredTable table, Reshaping reshaping) {
    Storage storage = table.storage();
    List<String> indexed = reshaping.renamed(storage.indexed());
    if (indexed.size() < storage.indexed().size()) {
      table.unindexed();
    }
    List<String> renamed = new ArrayList<>();
    for (Layout.Column column : storage.layout().storedColumns()) {
      if (!reshaping.names().containsKey(column.name())) {
        alter(table, "DROP " + Sql.quote(column.name()));
      } else if (!reshaping.nameOf(column.name()).equals(column.name())) {
        rename(table, column.name(), "_tidemark_renaming_" + renamed.size());
        renamed.add(reshaping.nameOf(column.name()));
      }
    }
    // Two columns may have swapped names.
    for (int at = 0; at < renamed.size(); at++) {
      rename(table, "_tidemark_renaming_" + at, renamed.get(at));
    }
    return table.with(
        storage
            .with(reshaping.remainderOf(storage.layout()))
            .indexedOn(indexed, storage.hashed() && !indexed.isEmpty()));
  }

  /**
   * The second half: it changes types and adds columns. A row that the table still has is one that
   * the source has with the same text, so it fits the new types.
   */
  static StoredTable widen(StoredTable narrowed, Reshaping reshaping, Layout to) {
    StoredTable table = narrowed;
    List<String> retypes = new ArrayList<>();
    for (Layout.Column column : to.storedColumns()) {
      Optional<Layout.Column> old = narrowed.storage().layout().column(column.name());
      String name = Sql.quote(column.name());
      String fill = reshaping.fills().get(column.name());
      String emptiedType = reshaping.emptied().get(column.name());
      if (column.type().equals(emptiedType)) {
        table.run(
            "UPDATE ONLY %s SET %2$s = NULL WHERE %2$s IS NOT NULL"
                .formatted(table.storage().name().sql(), name));
      } else if (emptiedType != null) {
        retypes.add("ALTER %s TYPE %s USING NULL".formatted(name, column.type()));
      } else if (old.isEmpty() && (fill == null || table.isEmpty())) {
        alter(table, "ADD %s %s".formatted(name, column.type()));
      } else if (old.isEmpty() && fill != null) {
        alter(table, "ADD %s %s DEFAULT %s".formatted(name, column.type(), Sql.literal(fill)));
        alter(table, "ALTER %s DROP DEFAULT".formatted(name));
      } else if (Types.differOnlyInLimit(old.orElseThrow().type(), column.type())) {
        if (!old.get().type().equals(column.type())) {
          retypes.add("ALTER %s TYPE %s".formatted(name, column.type()));
        }
      } else {
        table = table.storage().indexed().contains(column.name()) ? table.unindexed() : table;
        retypes.add(
            "ALTER %s TYPE %s USING (%s)::%s"
                .formatted(name, column.type(), Sql.textOf(name), Types.uncut(column.type())));
      }
    }
    if (!retypes.isEmpty()) {
      alter(table, String.join(", ", retypes));
    }
    return table.with(table.storage().with(to));
  }

  static StoredTable reshape(StoredTable table, Reshaping reshaping, Layout to) {
    return widen(narrow(table, reshaping), reshaping, to);
  }

  static StoredTable rename(StoredTable table, Name to) {
    Name from = table.storage().name();
    StoredTable renamed = table;
    if (!from.schema().equals(to.schema())) {
      // Either schema may have a table with the other name.
      Name between = from.beside("_tidemark_moving_" + table.storage().number());
      StoredTable.createSchema(table.shop().database(), to.schema());
      alter(rename(table, between), "SET SCHEMA " + Sql.quote(to.schema()));
      renamed = table.with(table.storage().named(to.beside(between.table())));
    }
    alter(renamed, "RENAME TO " + Sql.quote(to.table()));
    return table.with(table.storage().named(to));
  }

  /** Makes it a part of this root, or of none. */
  static StoredTable hang(StoredTable table, @Nullable Name root) {
    Name former = table.storage().parent();
    if (Objects.equals(former, root)) {
      return table;
    }
    if (former != null) {
      disinherit(table, former);
    }
    if (root != null) {
      inherit(table, root);
    }
    return table.with(table.storage().under(root));
  }

  static void inherit(StoredTable table, Name parent) {
    lock(table, parent);
    alter(table, "INHERIT " + parent.sql());
  }

  /** Someone may have dropped or renamed that parent. */
  static void disinherit(StoredTable table, Name parent) {
    String inherits =
        "EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ?::regclass AND inhparent = to_regclass(?))";
    if (table.shop().database().holds(inherits, table.storage().name().sql(), parent.sql())) {
      lock(table, parent);
      alter(table, "NO INHERIT " + parent.sql());
    }
  }

  /** Returns false if a view or another table depends on it. */
  static boolean drop(StoredTable table) {
    Optional<MirrorException> failure =
        table
            .shop()
            .database()
            .attempt(() -> table.run("DROP TABLE " + table.storage().name().sql()));
    if (failure.isPresent() && !failure.get().isOverADependent()) {
      throw failure.get();
    }
    return failure.isEmpty();
  }

  /**
   * A query locks a root before its partitions, so the other order would deadlock. And one that was
   * planned without a new partition must not see the rows leave for it.
   */
  private static void lock(StoredTable partition, Name root) {
    partition.run("LOCK ONLY " + root.sql());
  }

  private static void rename(StoredTable table, String column, String to) {
    alter(table, "RENAME %s TO %s".formatted(Sql.quote(column), Sql.quote(to)));
  }

  static void alter(StoredTable table, String action) {
    table.run("ALTER TABLE " + table.storage().name().sql() + " " + action);
  }
}

package dev.tidemark.source.postgres.catalog;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the relay of columns that the role may not read. A right can go with a membership, an
 * attribute or a change of owner, and PostgreSQL fires no event trigger for roles.
 */
public final class GrantWatch {
  private final Database database;
  private final Names names;

  /** By relation, the columns that the log has been told of. A star stands for all. */
  private final Map<Long, List<String>> told = new HashMap<>();

  public GrantWatch(Database database, Names names) {
    this.database = database;
    this.names = names;
  }

  public void check(List<Long> relations) {
    String sql =
        """
        SELECT c.oid, CASE WHEN usable THEN %s ELSE '{*}' END AS withheld
        FROM pg_class c, has_schema_privilege(c.relnamespace, 'USAGE') usable
        WHERE c.oid = ANY (?::bigint[]::oid[])
          AND NOT (usable AND has_table_privilege(c.oid, 'SELECT'))
        """
            .formatted(Inventory.WITHHELD_COLUMNS);
    Map<Long, List<String>> found = new HashMap<>();
    database
        .query(
            sql,
            row -> Map.entry(row.getLong(1), Inventory.texts(row, "withheld")),
            (Object) relations.stream().mapToLong(Long::longValue).toArray())
        .stream()
        .filter(table -> !table.getValue().isEmpty())
        .forEach(table -> found.put(table.getKey(), table.getValue()));
    long[] changed =
        found.entrySet().stream()
            .filter(table -> !table.getValue().equals(told.get(table.getKey())))
            .mapToLong(Map.Entry::getKey)
            .toArray();
    if (changed.length > 0) {
      database.find(
          names.sql("SELECT @name@.announce_grants(?::bigint[]::oid[])"), (Object) changed);
    }
    relations.forEach(told::remove);
    told.putAll(found);
  }
}

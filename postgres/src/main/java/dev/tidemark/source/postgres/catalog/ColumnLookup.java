package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.source.gate.TableColumns.Member;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds tables' columns as they are now. It takes no lock on them, and works before set-up. */
public record ColumnLookup(Database database, Names names) {
  private static final String SQL =
      """
      SELECT c.oid, n.nspname, c.relname, %s AS parents, %s AS published,
        NOT has_schema_privilege(n.oid, 'USAGE') AS closed, a.*
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, LATERAL (
        SELECT coalesce(array_agg(attnum::int), '{}') AS ids,
          coalesce(array_agg(attname::text), '{}') AS names,
          coalesce(array_agg(attgenerated <> ''
            AND current_setting('server_version_num')::int < 180000), '{}') AS unlogged,
          coalesce(array_agg(has_column_privilege(c.oid, attnum, 'SELECT') IS FALSE), '{}') AS ungranted,
          %s AS generated
        FROM (SELECT * FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
              ORDER BY attnum) g) a
      WHERE c.oid = ANY (?::bigint[]::oid[]) ORDER BY c.oid
      """
          .formatted(ExclusionLookup.PARENTS, Inventory.PUBLISHED, GeneratedColumns.SQL);

  public List<TableColumns> of(List<Long> relations) {
    return IllegibleNames.among(
        relations, some -> database.query(SQL, ColumnLookup::read, names.object(), some));
  }

  /** As {@link Definition#columns}, which knows more of how columns are made. */
  private static TableColumns read(ResultSet row) throws SQLException {
    long relation = row.getLong(1);
    GeneratedColumns own = GeneratedColumns.in(row);
    boolean published = row.getBoolean("published");
    boolean closed = row.getBoolean("closed");
    List<String> columns = Inventory.texts(row, "names");
    Integer[] ids = (Integer[]) row.getArray("ids").getArray();
    Boolean[] unlogged = (Boolean[]) row.getArray("unlogged").getArray();
    Boolean[] ungranted = (Boolean[]) row.getArray("ungranted").getArray();
    List<Member> members = new ArrayList<>();
    for (int place = 0; place < ids.length; place++) {
      String name = columns.get(place);
      boolean lost = published && !unlogged[place] && (closed || ungranted[place]);
      members.add(
          new Member(ids[place], name, own.inputsOf(name), Set.of(), unlogged[place], lost));
    }
    return new TableColumns(
        relation,
        new TableName(row.getString(2), row.getString(3)),
        ExclusionLookup.parents(row, row.findColumn("parents")),
        members,
        published && closed);
  }
}

package dev.tidemark.mirror;

import java.util.List;

/** Heeds what users have built on a table whose rows are to be kept. */
final class Belongings {
  /** A table's own policies and constraints also depend on it, but go wherever it goes. */
  private static final String HAS_DEPENDENTS =
      """
      EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ?::regclass
        GROUP BY classid, objid HAVING bool_and(deptype = 'n'))
      """;

  /** The statements that let only those read a copy who could read its original. */
  private static final String SAME_READERS =
      """
      WITH given (original, copy) AS (SELECT ?::regclass, ?::regclass),
      rights AS (
        SELECT oid, privilege_type, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') AS role
        FROM given, pg_class, aclexplode(relacl) WHERE oid IN (original, copy) AND grantee <> relowner)
      SELECT format('REVOKE ALL ON %s FROM %s', copy, role), 1 FROM given, rights WHERE oid = copy
      UNION SELECT format('GRANT SELECT ON %s TO %s', copy, role), 2 FROM given, rights
        WHERE oid = original AND privilege_type = 'SELECT'
      UNION SELECT format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', copy), 3 FROM given, pg_class
        WHERE oid = original AND relrowsecurity
      ORDER BY 2
      """;

  private Belongings() {}

  /** Whether a view or the like reads it. */
  static boolean hasDependents(StoredTable table) {
    return table.shop().database().holds(HAS_DEPENDENTS, table.storage().name().sql());
  }

  /**
   * Another table with its rows, so that its views, indexes and policies can stay with its name.
   */
  static StoredTable hiddenCopy(StoredTable table) {
    Storage from = table.storage();
    StoredTable copy = StoredTable.createHidden(table.shop(), from.name().schema(), from.layout());
    String to = copy.storage().name().sql();
    List<String> names = from.layout().storedColumns().stream().map(Layout.Column::name).toList();
    copy.run(
        "INSERT INTO %s SELECT %s FROM ONLY %s"
            .formatted(to, Sql.quoteAll(names), from.name().sql()));
    table.shop().database().texts(SAME_READERS, from.name().sql(), to).forEach(copy::run);
    return copy;
  }
}

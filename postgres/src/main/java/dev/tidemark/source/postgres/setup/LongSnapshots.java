package dev.tidemark.source.postgres.setup;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.catalog.IllegibleNames;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Forecasts the snapshots of large tables that have no index and cannot be copied by page. Each is
 * read under one snapshot, which makes updates of hot rows dearer in every table while it lasts.
 */
public final class LongSnapshots {
  /** What one server gives all readers together; see docs/sizing.md. */
  private static final double BYTES_PER_MINUTE = 60 * 230e6;

  private static final String TABLES =
      "SELECT n.nspname, c.relname, c.relpages * current_setting('block_size')::float8"
          + Inventory.LEGIBLE_TABLES
          + " AND c.relkind = 'r' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid) ORDER BY 3 DESC";

  /** The administrator owns Tidemark's schema. Before the set-up, it is taken for a superuser. */
  private static final String MAY_INSPECT =
      """
      SELECT coalesce((
        SELECT CASE WHEN EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_walinspect')
          THEN EXISTS (SELECT FROM pg_proc p JOIN pg_depend ON classid = p.tableoid AND objid = p.oid AND deptype = 'e'
                       WHERE proname = 'pg_get_wal_record_info' AND has_function_privilege(nspowner, p.oid, 'EXECUTE'))
          ELSE rolsuper END
        FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = ?), true)
      """;

  private record Table(TableName name, long minutes) {}

  private LongSnapshots() {}

  public static List<Problem> notes(Database database, Names names, Predicate<TableName> included) {
    List<Table> slow =
        IllegibleNames.without(database, () -> unindexed(database)).stream()
            .filter(table -> table.minutes() > 0 && included.test(table.name()))
            .toList();
    return slow.isEmpty()
        ? List.of()
        : waysToPages(database, names).stream()
            .flatMap(
                remedy -> slow.stream().map(table -> note(table, "give it an index, or " + remedy)))
            .toList();
  }

  private static List<Table> unindexed(Database database) {
    return database.query(
        TABLES,
        row ->
            new Table(
                new TableName(row.getString(1), row.getString(2)),
                Math.round(row.getDouble(3) / BYTES_PER_MINUTE)));
  }

  /** Empty if tables can be copied by page as it is. */
  private static Optional<String> waysToPages(Database database, Names names) {
    if (!database.test("SELECT true FROM pg_available_extensions WHERE name = 'pg_walinspect'")) {
      return Optional.of("use PostgreSQL 15 or later with its extension pg_walinspect");
    }
    return database.test(MAY_INSPECT, names.object())
        ? Optional.empty()
        : Optional.of(
            "have a superuser run CREATE EXTENSION pg_walinspect, and grant EXECUTE on pg_get_wal_record_info to the set-up's administrator");
  }

  private static Problem note(Table table, String remedy) {
    String harm = ", which slows updates of hot rows in every table";
    return Problem.note(
            "%s has no index, so its copy holds one snapshot for about %d min%s"
                .formatted(table.name(), table.minutes(), harm),
            remedy)
        .grouped(
            table.name() + " (" + table.minutes() + " min)",
            "tables have no index, so each one's copy holds one long snapshot" + harm,
            remedy.replace("give it", "give each"));
  }
}

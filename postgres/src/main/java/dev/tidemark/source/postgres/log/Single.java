package dev.tidemark.source.postgres.log;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A publication that holds one table alone; see singles.sql.
 *
 * @param made the id of the transaction that made it
 * @param late whether the table was published before that
 * @param intact whether it has carried all of the table's changes since. Only this can differ
 *     between two looks, so it may decide a gap, but not which rows are read.
 * @param group a publication that has carried the same changes, and those of other tables; null if
 *     there is none, or that is not sure
 */
record Single(
    String name, long relation, long made, boolean late, boolean intact, @Nullable String group) {
  /** Whether the server may leave its table's changes out of a stream that names others too. */
  boolean isReadAlone() {
    return name.endsWith("$alone");
  }

  static List<Single> all(Database database, Names names) {
    return database.query(
        names.sql(
            """
            SELECT publication, relation, made, late, intact, CASE WHEN intact THEN shared END
            FROM @name@.singles() LEFT JOIN (
              SELECT publication, min(shared::text) AS shared FROM @name@.groups_of_singles() GROUP BY 1) g USING (publication)
            ORDER BY 3, 1
            """),
        row ->
            new Single(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                row.getBoolean(4),
                row.getBoolean(5),
                row.getString(6)));
  }
}

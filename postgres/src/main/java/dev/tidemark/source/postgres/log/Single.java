package dev.tidemark.source.postgres.log;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;

/**
 * A publication that holds one table alone; see singles.sql.
 *
 * @param made the id of the transaction that made it
 * @param late whether the table was published before that
 * @param intact whether it has carried all of the table's changes since. Only this can differ
 *     between two looks, so it may decide a gap, but not which rows are read.
 */
record Single(String name, long relation, long made, boolean late, boolean intact) {
  static List<Single> all(Database database, Names names) {
    return database.query(
        names.sql(
            "SELECT publication, relation, made, late, intact FROM @name@.singles() ORDER BY 3, 1"),
        row ->
            new Single(
                row.getString(1),
                row.getLong(2),
                row.getLong(3),
                row.getBoolean(4),
                row.getBoolean(5)));
  }
}

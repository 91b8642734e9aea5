package dev.tidemark.examples;

import dev.tidemark.client.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;

/** The table {@code tidemark_mirror.history}, which has the rows that the pipeline took back. */
final class MirrorHistory {
  private final Connection database;

  MirrorHistory(Connection database) throws SQLException {
    this.database = database;
    Sql.run(
        database,
        """
        CREATE TABLE IF NOT EXISTS tidemark_mirror.history (
          name text, identity text, origin text, pos bigint, cells json);
        CREATE INDEX IF NOT EXISTS held ON tidemark_mirror.history (identity) WHERE origin = 'recopy'
        """);
  }

  /** Call it before the table gets the change. */
  void apply(Change change, MirrorTable table) throws SQLException {
    String identity = change.schema().identity();
    if (change.op() == Change.Op.LIVE) {
      Sql.run(
          database,
          "DELETE FROM tidemark_mirror.history WHERE identity = ? AND origin = 'recopy'",
          identity);
    } else if (change.op() == Change.Op.TRUNCATE && change.origin() != Change.Origin.SOURCE) {
      table.flush();
      Sql.run(
          database,
          "INSERT INTO tidemark_mirror.history SELECT ?, ?, ?, ?, to_json(t.*) FROM %s t WHERE %s = ?"
              .formatted(MirrorColumns.nameOf(change.schema()), MirrorColumns.LANE),
          change.table(),
          identity,
          change.origin().name().toLowerCase(Locale.ROOT),
          change.pos(),
          change.lane());
    }
  }
}

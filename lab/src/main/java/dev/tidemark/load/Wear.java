package dev.tidemark.load;

import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** What is done to a filled table, so that it is less tidy. Its number of rows stays the same. */
public enum Wear {
  NONE(""),
  /** Two thirds of its pages hold dead rows, and the live ones are out of order. */
  BLOAT(
      """
      ALTER TABLE {table} SET (autovacuum_enabled = off);
      UPDATE {table} SET status = status;
      UPDATE {table} SET status = status WHERE id % 2 = 0;
      UPDATE {table} SET status = status WHERE id % 7 < 4;
      ANALYZE {table}\
      """),
  /** Half of the keys are dense, and the gaps between the others grow exponentially. */
  SKEW(rekey("bigint", "id + exp(40.0::float8 * id / {rows})::bigint")),
  /** The keys' order has nothing to do with the pages'. */
  SHUFFLE(rekey("bigint", "id * 2654435761 % 4294967296")),
  UUID(rekey("uuid", "md5(id::text)::uuid")),
  /** As after a load or a restore, before any {@code ANALYZE}. */
  UNANALYZED(
      """
      ALTER TABLE {table} SET (autovacuum_enabled = off);
      DELETE FROM pg_statistic WHERE starelid = '{table}'::regclass;
      UPDATE pg_class SET relpages = 0, reltuples = -1 WHERE oid = '{table}'::regclass\
      """);

  private final String script;

  Wear(String script) {
    this.script = script;
  }

  private static String rekey(String type, String value) {
    return "ALTER TABLE {table} ALTER id TYPE " + type + " USING " + value + "; ANALYZE {table}";
  }

  /** Whether the load's writers can still find its rows. */
  public boolean keepsKeys() {
    return this == NONE || this == BLOAT || this == UNANALYZED;
  }

  public void apply(String sourceUrl, Table table) {
    if (this == NONE) {
      return;
    }

    PostgresUrl url = new PostgresUrl(sourceUrl);
    String sql =
        script.replace("{table}", table.name()).replace("{rows}", String.valueOf(table.rows()));
    try (Connection connection = DriverManager.getConnection(url.jdbcUrl(), url.properties());
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot wear " + table.name() + ": " + e.getMessage(), e);
    }
  }
}

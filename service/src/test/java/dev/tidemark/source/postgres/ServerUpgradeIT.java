package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An upgrade to PostgreSQL 18 breaks no write, though no node runs. The bundled server has no
 * pg_upgrade, so this replays the last steps of each kind of restore; pg-upgrade.sh runs real ones.
 */
class ServerUpgradeIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  /** What pg_upgrade runs for each index that has statistics. */
  private static final String RESTORE_STATISTICS =
      """
      SELECT pg_restore_attribute_stats('schemaname', schemaname::text, 'relname', tablename::text,
        'attnum', 1::smallint, 'inherited', false,
        'most_common_vals', most_common_vals::text, 'most_common_freqs', most_common_freqs)
      FROM pg_stats WHERE tablename IN (SELECT indexname FROM pg_indexes)
      """;

  /** How a plain dump ends. */
  private static final String REFRESH_VIEWS =
      """
      DO $$ DECLARE view regclass; BEGIN FOR view IN SELECT oid FROM pg_class WHERE relkind = 'm' LOOP
        EXECUTE format('REFRESH MATERIALIZED VIEW %s', view);
      END LOOP; END $$
      """;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @ParameterizedTest
  @ValueSource(strings = {RESTORE_STATISTICS, "ANALYZE", REFRESH_VIEWS})
  void writesWorkOnceTheRestoreHasEnded(String lastStep) throws SQLException {
    assumeTrue(SERVER.majorVersion() >= 18);
    Administrator administrator = new Administrator(database);
    database.execute(
        "CREATE TABLE ours (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED)",
        "CREATE TABLE shared (LIKE ours INCLUDING ALL)");
    administrator.setUp();
    database.describe("ours");
    database.describe("shared");
    database.execute(
        "SET event_triggers = off",
        "CREATE PUBLICATION theirs FOR TABLE shared",
        """
        DO $$ DECLARE name name; BEGIN FOR name IN SELECT pubname FROM pg_publication LOOP
          EXECUTE format('ALTER PUBLICATION %I SET (publish_generated_columns = none)', name);
        END LOOP; END $$
        """);
    assertThatThrownBy(() -> database.execute("DELETE FROM ours")).hasMessageContaining("cannot");

    try (Statement statement = database.client().connection().createStatement()) {
      statement.execute(lastStep);
    }

    database.execute("UPDATE ours SET id = 1", "DELETE FROM ours", "UPDATE shared SET id = 1");
    assertThat(
            database.query(
                Names.of(database.name).sql("SELECT @name@.published('ours'::regclass)")))
        .isEqualTo("t");
  }
}

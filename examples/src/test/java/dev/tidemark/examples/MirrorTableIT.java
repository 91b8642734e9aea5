package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.client.Change;
import dev.tidemark.client.Schema;
import dev.tidemark.testing.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schemas of a table's lanes come in any order, and none may cost another lane's values. */
class MirrorTableIT {
  private static final long POS = 10;
  private static final String BLOB = "a \"quoted\", naïve\n\\.\nline";
  private static final LargeRows.BlobSource BLOBS = (_, out) -> out.write(BLOB.getBytes(UTF_8));
  private static PostgresServer server;
  private Connection database;
  private MirrorTable table;

  @BeforeAll
  static void start() {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    server.execute("DROP TABLE IF EXISTS t");
    database = server.connect();
    table = new MirrorTable(database, schema(1), BLOBS);
  }

  @AfterEach
  void disconnect() throws SQLException {
    database.close();
  }

  @Test
  void aRowWithABlobGetsItsValueAndCanBeDeleted() throws SQLException {
    Schema schema = schema(POS, "integer", "text", "text");
    Map<String, Object> row = Map.of("c0", 7L, "c2", "\0blob:" + "0".repeat(64) + ":9");
    table.apply(
        new Change(schema, 0, 1, POS, Change.Op.READ, 3, null, row, 0, 0, Change.Origin.SOURCE));
    table.flush();
    table.apply(
        new Change(schema, 0, 2, POS, Change.Op.DELETE, 1, row, null, 7, 1, Change.Origin.SOURCE));
    table.flush();

    assertThat(server.query("SELECT string_agg(c2, '') FROM t WHERE c0 = 7 AND c1 IS NULL"))
        .isEqualTo(BLOB + BLOB);
  }

  @Test
  void theNameOfAnObjectInTheSourceIsText() throws SQLException {
    insert(0, schema(POS, "regclass"), "public.elsewhere");

    assertThat(server.query("SELECT c0 FROM t")).isEqualTo("public.elsewhere");
  }

  @Test
  void aLaterLanesOlderSchemaDropsNoColumn() throws SQLException {
    for (int lane = 0; lane < 2; lane++) {
      insert(lane, schema(POS, "integer", "integer"), "1", "1");
      insert(lane, schema(POS, "integer", "integer", "integer"), "1", "1", "5");
    }

    assertThat(server.query("SELECT sum(c2) FROM t")).isEqualTo("10");
  }

  @Test
  void norDoesItAfterTheSourcesTruncate() throws SQLException {
    Schema old = schema(1, "integer");
    for (int lane = 0; lane < 2; lane++) {
      table.apply(
          new Change(
              old, lane, 1, POS, Change.Op.TRUNCATE, 1, null, null, 7, 1, Change.Origin.SOURCE));
      insert(lane, old, "1");
      insert(lane, schema(POS, "integer", "integer"), "1", "5");
    }

    assertThat(server.query("SELECT sum(c1) FROM t")).isEqualTo("10");
  }

  @Test
  void norDoesItShortenAValue() throws SQLException {
    insert(0, schema(POS, "character varying(6)"), "longer");
    insert(1, schema(POS, "character varying(4)"), "a");

    assertThat(server.query("SELECT max(c0) FROM t")).isEqualTo("longer");
  }

  @Test
  void aWiderTypeLeavesTheRowsToAnEarlierSnapshot() throws SQLException {
    insert(0, schema(1, "character varying(4)", "character varying(4)"), "a", "b");
    try (Connection billing = server.connect();
        Statement query = billing.createStatement()) {
      query.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      table.conform(schema(POS, "character varying(6)", "text"));
      try (ResultSet rows = query.executeQuery("SELECT FROM t")) {
        assertThat(rows.next()).isTrue();
      }
    }
  }

  @Test
  void aWiderDecimalIsNotRoundedToAnotherLanesScale() throws SQLException {
    insert(0, schema(POS, "numeric(4,2)"), "1.25");
    insert(1, schema(POS, "numeric(9,0)"), "7");
    truncate(1, schema(POS, "numeric(9,0)"));
    table.conform(schema(POS, "numeric(4,2)"));

    assertThat(server.query("SELECT sum(c0) FROM t")).isEqualTo("1.25");
  }

  @Test
  void theTruncatesOfAStartOverDropNoColumn() throws SQLException {
    insert(0, schema(POS, "integer", "integer"), "1", "20");
    truncate(1, schema(1, "integer"));
    truncate(2, schema(1, "integer"));
    table.conform(schema(POS, "integer", "integer"));

    assertThat(server.query("SELECT sum(c1) FROM t")).isEqualTo("20");
  }

  @Test
  void aRestoredHistorysLowerPositionLosesNoColumn() throws SQLException {
    table.conform(schema(POS, "integer"));
    insert(0, schema(1, "integer", "integer"), "1", "20");
    table.conform(schema(1, "integer", "integer"));

    assertThat(server.query("SELECT sum(c1) FROM t")).isEqualTo("20");
  }

  @Test
  void oldRowsNeedNotFitTheTypeThatFollowsTheirTruncate() throws SQLException {
    Schema next = schema(POS, "integer");
    for (int lane = 0; lane < 2; lane++) {
      insert(lane, schema(1, "text", "text"), "A-17", "gone");
    }
    for (int lane = 0; lane < 2; lane++) {
      truncate(lane, next);
      insert(lane, next, "17");
    }
    table.conform(next);

    assertThat(server.query("SELECT sum(c0) FROM t")).isEqualTo("34");
    assertThat(server.query("SELECT bool_or(jsonb_exists(to_jsonb(t), 'c1')) FROM t"))
        .isEqualTo("f");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_598})
  void aTableIsFollowedThroughAnyNumberOfColumnNames(int width) throws SQLException {
    for (int month = 0; month < 5; month++) {
      Schema next = wide("m" + month + "_", width);
      truncate(0, next);
      insertFirstColumn(0, next, month);
      table.conform(next);
    }

    assertThat(server.query("SELECT sum(m4_0) || ' ' || count(*) FROM t")).isEqualTo("4 1");
  }

  @Test
  void oneThatIsMadeAnewForThatKeepsItsRowsIndexesAndGrants() throws SQLException {
    server.execute("GRANT SELECT ON t TO pg_monitor, PUBLIC");
    table.conform(wide("gone", 1_590));
    Schema narrow = wide("kept", 1);
    insertFirstColumn(0, narrow, 7);
    insertFirstColumn(1, wide("kept", 20), 8);

    assertThat(server.query("SELECT sum(kept0) FROM t")).isEqualTo("15");
    assertThat(server.query("SELECT count(*) FROM pg_indexes WHERE tablename = 't'"))
        .isEqualTo("1");
    assertThat(server.query("SELECT relacl FROM pg_class WHERE oid = 't'::regclass"))
        .contains("pg_monitor=r/", ",=r/");
  }

  @Test
  void itGainsNoGrantFromDefaultPrivileges() throws SQLException {
    table.conform(wide("gone", 1_590));
    server.execute("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO pg_monitor, PUBLIC");
    try {
      table.conform(wide("kept", 20));
    } finally {
      server.execute("ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM pg_monitor, PUBLIC");
    }

    assertThat(server.query("SELECT has_table_privilege('pg_monitor', 't', 'SELECT')"))
        .isEqualTo("f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY few ON t USING (false)",
        "GRANT SELECT (kept0) ON t TO pg_monitor"
      })
  void oneWithFinerRulesOfAccessIsNotMadeAnew(String rule) throws SQLException {
    table.conform(wide("gone", 1_590));
    table.conform(wide("kept", 1));
    server.execute(rule);
    database.setAutoCommit(false);

    assertThatThrownBy(() -> table.conform(wide("kept", 20)))
        .hasMessageContaining("row security, policies or grants on columns");
  }

  @Test
  @KnownIssue("a mirrored table has no room for more than 1,598 columns at once")
  void twoLanesMayHaveMoreColumnsBetweenThemThanATableHolds() throws SQLException {
    insertFirstColumn(0, wide("old", 800), 1);
    insertFirstColumn(1, wide("old", 800), 2);
    Schema next = wide("new", 800);
    truncate(0, next);

    assertThatCode(() -> insertFirstColumn(0, next, 3)).doesNotThrowAnyException();
  }

  private void insertFirstColumn(int lane, Schema schema, long value) throws SQLException {
    insert(lane, schema, Map.of(schema.columns().getFirst().name(), value));
  }

  private static Schema wide(String prefix, int width) {
    List<Schema.Column> columns =
        IntStream.range(0, width)
            .mapToObj(index -> new Schema.Column(prefix + index, "integer", true))
            .toList();
    return new Schema("public.t", "public", "t", POS, columns, List.of());
  }

  private void truncate(int lane, Schema schema) throws SQLException {
    table.apply(
        new Change(
            schema, lane, 1, POS, Change.Op.TRUNCATE, 1, null, null, 0, 0, Change.Origin.REPAIR));
  }

  private void insert(int lane, Schema schema, String... values) throws SQLException {
    Map<String, Object> row = new LinkedHashMap<>();
    Stream.of(values).forEach(value -> row.put("c" + row.size(), value));
    insert(lane, schema, row);
  }

  private void insert(int lane, Schema schema, Map<String, Object> row) throws SQLException {
    table.apply(
        new Change(
            schema, lane, 1, POS, Change.Op.INSERT, 1, null, row, 7, 1, Change.Origin.SOURCE));
    table.flush();
  }

  private static Schema schema(long pos, String... types) {
    List<Schema.Column> columns =
        IntStream.range(0, types.length)
            .mapToObj(index -> new Schema.Column("c" + index, types[index], true))
            .toList();
    return new Schema("public.t", "public", "t", pos, columns, List.of());
  }
}

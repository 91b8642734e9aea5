package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions.Patterns;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables into which tools such as pg_repack and pg-osc copy another table's rows. */
class WorkingCopiesIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final String role = database.name + "_capture";
  private Source source;
  private Session session;
  private LogRecorder log;

  @BeforeEach
  void excludeOneTableAndCloseAnother() {
    database.patterns = new Patterns(List.of("*", "public.cards_wanted"), List.of("public.cards"));
    database.execute(
        "CREATE ROLE " + role + " LOGIN REPLICATION",
        "CREATE SCHEMA tool; ALTER EXTENSION plpgsql ADD SCHEMA tool",
        "GRANT USAGE ON SCHEMA tool TO " + role);
    source = database.source(url(), database.name);
    database.execute(
        source.admin().setUpScript(),
        "CREATE TABLE closed (id int, pan text)",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + role,
        "CREATE TABLE cards (LIKE closed); CREATE TABLE orders (LIKE closed)");
    session = database.closeLater(source.connect("test"));
    log = database.closeLater(new LogRecorder(source.tail("relay")));
    log.events(session);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cards  | tool.table_#         | (LIKE cards)
          cards  | tool.log_#           | (id int, r cards)
          cards  | public.work_#        | AS TABLE cards WITH NO DATA
          cards  | public.at_cards_1f   | (operation text, LIKE cards)
          cards  | public._cards_new    | (LIKE cards)
          closed | tool.table_#         | (LIKE closed)
          closed | public.st_closed_1f  | (LIKE closed)
          orders | tool.table_#         | (LIKE orders)
          orders | tool.log_#           | (id int, r orders)
          """)
  void neitherTheTriggersNorANodeTakeACopyIn(String original, String pattern, String definition) {
    String copy = pattern.replace("#", database.query("SELECT '" + original + "'::regclass::oid"));

    database.execute("CREATE TABLE " + copy + " " + definition);

    assertHeldBack(copy, original);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cards  | CREATE TABLE shadow (LIKE cards INCLUDING ALL)
          cards  | create table shadow (op text, like public . "cards")
          cards  | CREATE TABLE shadow AS SELECT pan AS p FROM cards
          cards  | SELECT * INTO shadow FROM cards
          cards  | CREATE VIEW v AS TABLE cards; CREATE TABLE shadow AS TABLE v
          cards  | CREATE VIEW v AS TABLE cards # CREATE TABLE shadow AS SELECT pan FROM v
          cards  | CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN max(pan) FROM cards; END' # CREATE TABLE shadow AS SELECT f()
          cards  | PREPARE q AS SELECT pan FROM cards # CREATE TABLE shadow AS EXECUTE q
          cards  | CREATE TABLE shadow AS SELECT string_agg(pan, ';') FROM cards
          cards  | CREATE TABLE shadow AS /* it's all; */ SELECT pan FROM cards
          cards  | CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'CREATE TABLE shadow AS SELECT pan FROM cards' # SELECT f()
          closed | CREATE TABLE shadow AS SELECT pan FROM closed
          cards  | CREATE TABLE shadow (id int, whole cards[])
          cards  | DO $$ BEGIN EXECUTE concat('CREATE TABLE shadow (LI', 'KE cards)'); END $$
          cards  | CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'CREATE TABLE shadow (LIKE cards)' # SELECT f()
          cards  | BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE shadow (LIKE cards); COMMIT
          cards  | CREATE UNLOGGED TABLE shadow (LIKE cards) # ALTER TABLE shadow SET LOGGED
          cards  | CREATE TABLE tool.shadow (LIKE cards) # ALTER TABLE tool.shadow SET SCHEMA public
          cards  | CREATE TABLE first AS TABLE cards # DROP TABLE cards # CREATE TABLE shadow AS TABLE first
          cards  | CREATE TABLE next (LIKE cards) # ALTER TABLE cards RENAME TO shadow # ALTER TABLE next RENAME TO cards
          cards  | CREATE TABLE shadow AS WITH gone AS (DELETE FROM cards RETURNING pan) TABLE gone
          cards  | WITH hit AS (UPDATE cards SET id = 2 RETURNING pan AS p) SELECT * INTO shadow FROM hit
          cards  | CREATE TABLE shadow AS SELECT pan AS "holder's card" FROM cards
          cards  | CREATE TABLE shadow AS SELECT $$it's;$$ AS why, pan FROM U&"c\\0061rds"
          cards  | CREATE TABLE shadow (LIKE /* the same */ cards)
          cards  | SELECT count(*) FROM cards; CREATE TABLE shadow AS TABLE cards WITH NO DATA
          cards  | SELECT count(*) FROM cards; CREATE TABLE shadow AS SELECT pan AS p FROM cards WHERE ctid = '(0,1)'
          cards  | CREATE INDEX ON cards (pan) # VACUUM cards # SET enable_seqscan = off; CREATE TABLE shadow AS SELECT pan AS p FROM cards ORDER BY 1
          cards  | SET track_counts = off # CREATE TABLE shadow AS SELECT pan AS p FROM cards
          cards  | CREATE MATERIALIZED VIEW m AS TABLE cards # CREATE TABLE shadow AS TABLE m
          cards  | CREATE VIEW v AS TABLE cards # CREATE TABLE shadow (LIKE v)
          cards  | CREATE TEMP TABLE t (p text); INSERT INTO t SELECT pan FROM cards; CREATE TABLE shadow AS TABLE t
          cards  | CREATE TABLE backup AS TABLE cards # ALTER TABLE backup RENAME TO shadow
          cards  | CREATE TABLE backup AS TABLE cards # DROP TABLE cards # ALTER TABLE backup RENAME TO shadow
          cards  | CREATE TABLE shadow AS SELECT pan AS p FROM cards WITH NO DATA
          cards  | SELECT count(*) FROM cards; SELECT to_jsonb(c) AS doc INTO shadow FROM cards c LIMIT 0
          cards  | CREATE TABLE shadow AS TABLE orders UNION ALL SELECT * FROM cards WHERE false
          cards  | CREATE FUNCTION f() RETURNS SETOF cards LANGUAGE sql AS 'DELETE FROM cards RETURNING *' # CREATE TABLE shadow AS SELECT * FROM f()
          cards  | CREATE TEMP TABLE t (); CREATE FUNCTION f(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE IF NOT EXISTS t AS SELECT 1; RETURN $1; END' # CREATE TABLE shadow AS SELECT f(max(pan)) FROM cards
          cards  | CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'CREATE TABLE shadow (LIKE cards)' # DO $$ BEGIN PERFORM f() /* create a table */; END $$
          closed | CREATE TABLE shadow AS TABLE closed # DROP TABLE closed # CREATE TABLE closed (id int)
          closed | CREATE TABLE shadow (LIKE closed)
          closed | CREATE TABLE shadow (LIKE closed) # DROP TABLE closed
          """)
  void aCopyUnderAnUnrelatedNameStaysOut(String original, String commands) {
    database.execute("INSERT INTO " + original + " VALUES (1, 'secret')");

    database.execute(commands.split("#", -1));

    assertHeldBack("public.shadow", original);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP TABLE t AS SELECT pan AS p FROM cards",
        "CREATE TEMP TABLE t (LIKE cards) # INSERT INTO t TABLE cards # DROP TABLE cards",
        "CREATE TEMP TABLE first AS TABLE cards # CREATE TEMP TABLE t AS TABLE first"
      })
  void aCopyByWayOfATemporaryTableStaysOut(String commands) {
    database.execute("INSERT INTO cards VALUES (1, 'secret')");
    database.execute(commands.split("#", -1));

    database.execute("CREATE TABLE shadow AS TABLE t");

    assertHeldBackFor("public.shadow", "pg_temp_");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE staged AS TABLE cards, true",
    "CREATE TABLE stage AS TABLE cards; CREATE TABLE staged AS TABLE stage, true",
    "CREATE TABLE backup AS TABLE cards; ALTER TABLE backup RENAME TO staged, true",
    "CREATE TABLE stage AS SELECT 1 AS id; CREATE TABLE staged AS TABLE stage, false"
  })
  void aTableThatLeavesAnExcludedNameStaysOutIfItIsACopyOfAnother(String commands, boolean held) {
    database.execute(
        "SELECT tidemark_%s.select_tables('{*}', '{public.cards, public.stage*}')"
            .formatted(database.name),
        "INSERT INTO cards VALUES (1, 'secret')");

    database.execute(commands, "ALTER TABLE staged RENAME TO shadow");

    assertThat(
            database.query(
                "SELECT count(*) = 0 FROM pg_publication_tables WHERE tablename = 'shadow'"))
        .isEqualTo(held ? "t" : "f");
  }

  @Test
  void aCopyThatOnlyParallelWorkersHaveReadStaysOut() {
    database.execute(
        "INSERT INTO cards VALUES (1, 'secret')",
        "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0",
        "SET parallel_leader_participation = off; ALTER TABLE cards SET (parallel_workers = 0)");

    database.execute(
        "CREATE TABLE shadow AS SELECT pan AS p FROM orders UNION ALL SELECT pan FROM cards");

    assertHeldBack("public.shadow", "cards");
  }

  @ParameterizedTest
  @ValueSource(strings = {"AS TABLE revoked", "(LIKE revoked)"})
  void aCopyOfAPublishedTableThatTheRoleMayNoLongerReadStaysOut(String definition) {
    database.execute(
        "CREATE TABLE revoked (id int, pan text); REVOKE ALL ON revoked FROM " + role,
        "INSERT INTO revoked VALUES (1, 'secret')");
    log.events(session);

    database.execute("CREATE TABLE shadow " + definition);

    assertHeldBack("public.shadow", "revoked");
  }

  @Test
  void aCopyStaysOutWhenThePatternsNoLongerHaveItsOriginal() {
    database.execute("CREATE TABLE cards_new (LIKE cards)", "DROP TABLE cards");

    database.patterns = new Patterns(List.of("*"), List.of());
    source = database.source(url(), database.name);
    database.execute(source.admin().setUpScript());
    session = database.closeLater(source.connect("later"));
    log = database.closeLater(new LogRecorder(source.tail("relay")));

    assertHeldBack("public.cards_new", "cards");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET SESSION AUTHORIZATION $ # CREATE TRIGGER t AFTER INSERT ON $.staging EXECUTE FUNCTION $.f('public.orders')",
        "SET ROLE $ # CREATE TRIGGER t AFTER INSERT ON $.staging EXECUTE FUNCTION suppress_redundant_updates_trigger('orders')",
        "CREATE TABLE $.orders (id int, pan text) # CREATE TRIGGER t AFTER INSERT ON $.staging EXECUTE FUNCTION $.f('orders')"
      })
  void aTriggerInAnothersSchemaLeavesAnEmptyTableCaptured(String commands) {
    String intern = database.name + "_intern";
    database
        .client()
        .execute(
            ("CREATE ROLE $; CREATE SCHEMA $ AUTHORIZATION $; SET ROLE $; CREATE TABLE $.staging (id int, pan text);"
                    + "CREATE FUNCTION $.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; RESET ROLE #"
                    + commands)
                .replace("$", intern)
                .split("#", -1));

    database.execute("INSERT INTO orders VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void aCopyStaysOutWhenItTakesTheNameOfItsUnreadableOriginal() {
    database.execute(
        "CREATE TABLE st_closed (LIKE closed)",
        "ALTER TABLE closed RENAME TO op_closed; ALTER TABLE st_closed RENAME TO closed");

    assertHeldBack("public.closed", "closed");
  }

  @Test
  void aCopyOutlivesAPartitionOfAnExcludedTable() {
    database.execute(
        "DROP TABLE cards; CREATE TABLE cards (LIKE closed) PARTITION BY RANGE (id)",
        "CREATE TABLE slice PARTITION OF cards DEFAULT",
        "CREATE TABLE slice_new (LIKE slice)",
        "DROP TABLE slice");

    assertHeldBack("public.slice_new", "cards");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'INSERT INTO shadow SELECT $1.*'",
        "format('INSERT INTO %I SELECT $1.*', TG_ARGV[0])"
      })
  void aTableThatATriggerIsAboutToFillFromAnExcludedOneStaysOut(String insert) {
    database.execute(
        "CREATE TABLE shadow (id bigint, pan text)",
        "CREATE FUNCTION sync() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE %s USING NEW; RETURN NEW; END $$"
            .formatted(insert),
        "CREATE TRIGGER sync AFTER INSERT ON cards FOR EACH ROW EXECUTE FUNCTION sync(%s)"
            .formatted(insert.contains("shadow") ? "" : "shadow"),
        "INSERT INTO cards VALUES (1, 'secret')");

    assertHeldBack("public.shadow", "cards");
  }

  @Test
  void aTableThatIsInUseGoesOnWhenATriggerOfAnExcludedOneNamesIt() {
    database.execute(
        "INSERT INTO orders VALUES (1)",
        "CREATE FUNCTION sync() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders VALUES (2); RETURN NEW; END'",
        "CREATE TRIGGER sync AFTER INSERT ON cards FOR EACH ROW EXECUTE FUNCTION sync()",
        "INSERT INTO cards VALUES (1, 'secret')");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(2);
  }

  @Test
  void aCopyThatIsOlderThanTheTriggersStaysOutWhenItsOriginalHasGone() {
    database.execute(
        "DROP EVENT TRIGGER tidemark_%s_new".formatted(database.name),
        "CREATE TABLE cards_old AS TABLE cards");
    database.execute(source.admin().setUpScript());
    log = database.closeLater(new LogRecorder(source.tail("relay")));

    database.execute("DROP TABLE cards");

    assertHeldBack("public.cards_old", "cards");
  }

  @Test
  void aCommandFailsIfItsCopyCannotBeNoted() {
    database.execute(
        "CREATE FUNCTION deny() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RAISE ''no''; END'",
        "CREATE EVENT TRIGGER deny ON ddl_command_start WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION deny()",
        "ALTER EVENT TRIGGER deny ENABLE ALWAYS");

    assertThatThrownBy(() -> database.execute("CREATE TABLE cards_new (LIKE cards)"))
        .hasStackTraceContaining("Add it to source.exclude");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE gift_cards (id int, pan text)",
        "SELECT count(*) FROM cards WHERE pan LIKE 'x'; CREATE TABLE gift_cards (id int, pan text)",
        "SELECT count(*) FROM cards; CREATE TABLE gift_cards AS SELECT 1 AS total WITH NO DATA",
        "SELECT count(*) FROM cards; CREATE TABLE gift_cards AS TABLE orders",
        "CREATE TABLE other (LIKE cards); CREATE TABLE gift_cards (id int, total int)",
        "CREATE TABLE tool.cards (id int, pan text) # CREATE TABLE gift_cards (LIKE tool.cards)",
        "CREATE TABLE gift_cards (LIKE cards) # DROP TABLE gift_cards # CREATE TABLE gift_cards (LIKE orders)",
        "CREATE TABLE gift_cards (LIKE closed)",
        "SELECT count(*) FROM cards; CREATE TABLE gift_cards AS SELECT 1 AS id",
        "SELECT count(*) FROM cards; CREATE TABLE gift_cards (LIKE orders)",
        "CREATE UNIQUE INDEX ON cards (id) # CREATE TABLE gift_cards (id int REFERENCES cards (id), pan text, likes int)",
        "SET min_parallel_table_scan_size = 0; SELECT count(*) FROM cards; CREATE TABLE gift_cards AS SELECT 1 AS id",
        "SELECT count(*) FROM cards; CREATE TEMP TABLE t AS SELECT 1 AS id; CREATE TABLE gift_cards AS TABLE t",
        "CREATE FUNCTION audit() RETURNS int LANGUAGE sql AS 'INSERT INTO cards VALUES (2) RETURNING 1' # CREATE TABLE gift_cards AS SELECT audit() AS id, '' AS pan",
        "CREATE UNIQUE INDEX ON cards (id) # CREATE TABLE gift_cards (id int REFERENCES cards (id), pan text)",
        "CREATE TEMP TABLE t AS TABLE cards # CREATE TEMP TABLE u AS SELECT 1 AS id # CREATE TABLE gift_cards AS TABLE u",
        "CREATE INDEX ON orders (id) # CREATE TABLE gift_cards AS SELECT * FROM orders WHERE id = 1",
        "CREATE TYPE pair AS (id int, pan text); CREATE TABLE gift_cards (id int, whole pair)",
        "CREATE TABLE next (LIKE orders) # ALTER TABLE next RENAME TO gift_cards"
      })
  void aTableThatOnlyResemblesAnExcludedOneHasEventsFromItsBirth(String commands) {
    database.execute("INSERT INTO cards VALUES (1, 'secret')");

    database.execute((commands + "; INSERT INTO gift_cards VALUES (1)").split("#", -1));

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void aTableOutsideIncludeHasCopiesThatStayOutAndReportsThatDoNot() {
    database.execute(
        "SELECT tidemark_%s.select_tables('{public.r*}', '{}')".formatted(database.name));
    database.execute(
        "INSERT INTO closed VALUES (1, 'secret')", "CREATE TABLE replica AS TABLE closed");
    assertThat(database.query("SELECT count(*) FROM pg_publication_tables WHERE tablename ^@ 'r'"))
        .isEqualTo("0");

    database.execute(
        "CREATE TABLE report AS SELECT id, count(*) FROM closed GROUP BY id",
        "INSERT INTO report VALUES (2, 1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void anExcludedTableThatIsRotatedStaysOut() {
    database.execute(
        "ALTER TABLE cards RENAME TO cards_old; CREATE TABLE cards (id int)", "DROP TABLE cards");

    assertHeldBack("public.cards_old", "cards");
  }

  @Test
  void anExcludedTableThatIsSwappedForItsCopyStaysOut() {
    database.execute(
        "CREATE TABLE st_cards (LIKE cards)",
        "ALTER TABLE cards RENAME TO op_cards; ALTER TABLE st_cards RENAME TO cards");

    assertHeldBack("public.op_cards", "cards");
  }

  @ParameterizedTest
  @CsvSource({
    "public.cards_new, DROP TABLE cards",
    "public.cards_new, ALTER TABLE cards RENAME TO old",
    "public.cards_new, ALTER TABLE cards SET SCHEMA tool",
    "public.work_#, DROP TABLE cards",
    "public.work_#, CREATE TABLE st_cards (LIKE cards); DROP TABLE cards; ALTER TABLE st_cards RENAME TO cards"
  })
  void aCopyStaysOutWhenItsExcludedOriginalHasGone(String pattern, String removal) {
    String copy = pattern.replace("#", database.query("SELECT 'cards'::regclass::oid"));
    database.execute("CREATE TABLE " + copy + " (LIKE cards)");

    database.execute(removal, "GRANT SELECT ON " + copy + " TO " + role);
    database.execute(source.admin().setUpScript());
    log = database.closeLater(new LogRecorder(source.tail("relay")));

    assertHeldBack(copy, "cards");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "DROP TABLE cards"})
  void thePartitionsOfACopyStayOut(String meanwhile) {
    database.execute("CREATE TABLE cards_sliced (LIKE cards) PARTITION BY RANGE (id)", meanwhile);

    database.execute("CREATE TABLE slice PARTITION OF cards_sliced DEFAULT");

    assertHeldBack("public.slice", "cards");
  }

  @Test
  void thePartitionsOfACopyThatIsIncludedByNameAreCaptured() {
    database.execute(
        "CREATE TABLE cards_wanted (LIKE cards) PARTITION BY RANGE (id)",
        "CREATE TABLE slice PARTITION OF cards_wanted DEFAULT; INSERT INTO slice VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void aTableIsNoCopyOfItsOwnExcludedPartition() {
    database.execute(
        "CREATE TABLE all_cards (LIKE cards) PARTITION BY LIST (id)",
        "ALTER TABLE all_cards ATTACH PARTITION cards FOR VALUES IN (0)",
        "CREATE TABLE slice PARTITION OF all_cards DEFAULT; INSERT INTO slice VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void aCopyIsCapturedUnderANameThatIncludeHas() {
    database.execute("CREATE TABLE cards_new (LIKE cards)", "DROP TABLE cards");

    database.execute(
        "ALTER TABLE cards_new RENAME TO cards_wanted", "INSERT INTO cards_wanted VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void theNoteOfADroppedCopyIsRemoved() {
    String notes = "SELECT count(*) FROM pg_proc WHERE proname ^@ 'copy$'";
    database.execute("CREATE TABLE cards_new (LIKE cards)", "DROP TABLE cards");
    assertThat(database.query(notes)).isEqualTo("1");

    database.execute("DROP TABLE cards_new", source.admin().setUpScript());

    assertThat(database.query(notes)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cards_stats (id int, total int)",
        "postcards (LIKE cards)",
        "tool.cards (LIKE cards)",
        "cards_wanted (LIKE cards)",
        "orders_new (LIKE orders)",
        "orders_# (LIKE orders)"
      })
  void anyOtherTableHasEventsFromItsBirth(String pattern) {
    String table = pattern.replace("#", database.query("SELECT 'orders'::regclass::oid"));

    database.execute(
        "CREATE TABLE %s; INSERT INTO %s VALUES (1)".formatted(table, table.split(" ", -1)[0]));

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void aTableThatLeavesItsExcludedNameIsLoggedFromTheCommit() {
    database.execute("ALTER TABLE cards RENAME TO open_cards", "INSERT INTO open_cards VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  private String url() {
    return SERVER.url(database.name).replace("postgres@", role + "@");
  }

  private void assertHeldBack(String copy, String original) {
    assertHeldBackFor(copy, "public." + original);
  }

  private void assertHeldBackFor(String copy, String original) {
    String[] name = copy.split("[.]", -1);
    database.execute("INSERT INTO " + copy + " DEFAULT VALUES");

    assertThat(session.capture(List.of(new TableName(name[0], name[1]))).toString())
        .contains("working copy of " + original);
    assertThat(log.events(session)).noneMatch(Changed.class::isInstance);
    assertThat(database.query("SELECT string_agg(tablename, ' ') FROM pg_publication_tables"))
        .doesNotContain(name[1]);
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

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
    source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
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
  void aCopyThatHasOutlivedItsOriginalIsCapturedUnderAnotherName() {
    database.execute("CREATE TABLE cards_new (LIKE cards)", "DROP TABLE cards");

    database.execute("ALTER TABLE cards_new RENAME TO sales", "INSERT INTO sales VALUES (1)");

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

  private void assertHeldBack(String copy, String original) {
    String[] name = copy.split("[.]", -1);
    database.execute("INSERT INTO " + copy + " DEFAULT VALUES");

    assertThat(session.capture(List.of(new TableName(name[0], name[1]))).toString())
        .contains("working copy of public." + original);
    assertThat(log.events(session)).noneMatch(Changed.class::isInstance);
    assertThat(database.query("SELECT string_agg(tablename, ' ') FROM pg_publication_tables"))
        .doesNotContain(name[1]);
  }
}

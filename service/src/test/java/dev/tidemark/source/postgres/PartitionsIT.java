package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the event triggers do about partitions. */
class PartitionsIT {
  @AutoClose
  private static final PostgresServer SERVER = PostgresServer.start("track_functions = all");

  private static final String WHOLE =
      "CREATE TABLE whole (id int, n int DEFAULT 1, note text) PARTITION BY LIST (id)";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @ParameterizedTest
  @CsvSource({
    "false, ADD c int",
    "true, ADD c int DEFAULT 5",
    "true, DROP n",
    "true, ALTER n TYPE int USING n + 1",
  })
  void describesEachKindOfPartitionOnceAndAnnouncesEachAsItIs(boolean changed, String change) {
    database.execute(WHOLE, "CREATE SCHEMA other");
    IntStream.range(0, 40).forEach(id -> database.execute(partition("p" + id, id)));
    database.execute(
        "ALTER TABLE p1 ADD PRIMARY KEY (id)",
        "CREATE INDEX ON p2 (id)",
        "ALTER TABLE p3 ALTER note SET NOT NULL",
        "ALTER TABLE p4 SET SCHEMA other",
        "CREATE TABLE odd (note text, n int, id int)",
        "ALTER TABLE whole ATTACH PARTITION odd FOR VALUES IN (99)");
    List<TableName> names = database.session().list().stream().map(Session.Listing::name).toList();
    names.forEach(
        name -> database.execute("ALTER TABLE " + Names.quote(name) + " REPLICA IDENTITY FULL"));
    database.session().capture(names);
    database.events();

    TestDatabase.Client migration = database.client();
    migration.execute("BEGIN", "ALTER TABLE whole " + change);
    String described =
        migration.query(
            "SELECT calls FROM pg_stat_xact_user_functions WHERE funcname = 'describe_since'");
    migration.execute("COMMIT");

    assertThat(described).isEqualTo("6");
    List<Altered> announced = database.events().stream().map(Altered.class::cast).toList();
    assertThat(announced).allMatch(each -> each.imagesChanged() == changed);
    assertThat(announced)
        .<Description>extracting(
            each -> new Description.Usable(each.now().usableShape().orElseThrow().bare()))
        .containsExactlyInAnyOrderElementsOf(database.session().capture(names));
  }

  @Test
  void announcesEveryPartitionOfADroppedTable() {
    database.execute(WHOLE, partition("one", 1), partition("two", 2));
    Shape one = database.capture("one");
    Shape two = database.capture("two");

    database.execute("DROP TABLE whole");

    assertThat(database.events())
        .containsExactlyInAnyOrder(
            new Altered(one.relation(), new Description.Dropped(), true),
            new Altered(two.relation(), new Description.Dropped(), true));
  }

  @Test
  void notesThatAUserHasWrittenCostNoCopy() {
    database.execute("CREATE TABLE t (id int)");
    Shape shape = database.capture("t");
    String set = Names.of(database.name).sql("SET @name@.values = 'x 99999999999 %d '");

    database
        .client()
        .execute(
            set.formatted(shape.relation()), "CREATE TEMP TABLE u ()", "ALTER TABLE u ADD c int");

    assertThat(database.events()).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE fresh PARTITION OF whole FOR VALUES IN (2)
          CREATE TABLE fresh PARTITION OF whole DEFAULT
          CREATE TABLE fresh (LIKE whole); ALTER TABLE whole ATTACH PARTITION fresh DEFAULT
          CREATE TABLE mid PARTITION OF whole DEFAULT PARTITION BY HASH (n); CREATE TABLE fresh PARTITION OF mid FOR VALUES WITH (MODULUS 1, REMAINDER 0)
          CREATE TABLE mid (LIKE whole) PARTITION BY LIST (n); CREATE TABLE fresh PARTITION OF mid DEFAULT; ALTER TABLE whole ATTACH PARTITION mid DEFAULT
          CREATE SCHEMA other CREATE TABLE fresh PARTITION OF public.whole DEFAULT
          SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; CREATE TABLE fresh PARTITION OF whole DEFAULT
          DO $$ BEGIN CREATE TABLE fresh PARTITION OF whole DEFAULT; EXCEPTION WHEN duplicate_table THEN END $$
          """)
  void logsANewPartitionFromItsFirstRowForAnOrdinaryRole(String ddl) {
    String owner = database.name + "_owner";
    String role = database.name + "_capture";
    database.execute(
        "CREATE ROLE " + role + " LOGIN REPLICATION; CREATE ROLE " + owner,
        "GRANT CREATE ON DATABASE %s TO %s; GRANT CREATE ON SCHEMA public TO %2$s"
            .formatted(database.name, owner));
    TestDatabase.Client application = database.client();
    application.execute("SET ROLE " + owner, WHOLE, partition("one", 1));
    Source source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    database.execute(source.admin().setUpScript());
    Session session = database.closeLater(source.connect("test"));
    LogRecorder log = database.closeLater(new LogRecorder(source.tail("relay")));
    session.capture(List.of(new TableName("public", "one")));
    log.events(session);

    application.execute(
        "BEGIN", ddl, "INSERT INTO whole VALUES (2)", "UPDATE whole SET n = 2", "COMMIT");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(2);
    TableName fresh = new TableName(ddl.contains("other") ? "other" : "public", "fresh");
    assertThat(session.capture(List.of(fresh)).getFirst()).isInstanceOf(Description.Usable.class);
  }

  @Test
  void grantsNothingOnAPartitionOfATableThatTheRoleMayNotRead() {
    new Administrator(database).setUp();

    database.execute(WHOLE, partition("secret", 1));

    assertThat(identityAndGrants("secret")).isEqualTo("f");
    assertThat(published()).isNull();
  }

  @Test
  void leavesAloneAnAttachedTableThatCouldHideRows() {
    database.execute(WHOLE, partition("one", 1));
    Administrator administrator = new Administrator(database);
    administrator.setUp();

    database.execute(
        "CREATE TABLE guarded (LIKE whole); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY",
        "ALTER TABLE whole ATTACH PARTITION guarded FOR VALUES IN (2)",
        partition("plain", 3));

    assertThat(identityAndGrants("guarded")).isEqualTo("f");
    assertThat(published()).isEqualTo("plain");
    assertThat(identityAndGrants("plain")).startsWith("f").contains(administrator.role());
  }

  @Test
  void leavesAloneAPartitionThatCannotBeCaptured() {
    database.session();
    database.execute(WHOLE, "CREATE UNLOGGED TABLE scratch PARTITION OF whole FOR VALUES IN (1)");
    assertThat(identityAndGrants("scratch")).isEqualTo("d");

    if (SERVER.majorVersion() >= 15) {
      database.execute(
          "ALTER TABLE whole ADD PRIMARY KEY (id)",
          "CREATE PUBLICATION theirs FOR TABLE whole (id, n) WITH (publish_via_partition_root)",
          partition("two", 2),
          "INSERT INTO whole VALUES (2)",
          "UPDATE whole SET n = 2 WHERE id = 2");
      assertThat(identityAndGrants("two")).isEqualTo("d");
    }
  }

  @Test
  void transactionsThatAreOpenTogetherEachLogTheirPartitionsFromTheFirstRow() {
    database.execute("CREATE TABLE plain (id int)");
    database.events();
    int count = Names.SPARE_PUBLICATIONS;

    List<TestDatabase.Client> creators = openCreators(count);
    database.capture("plain");
    creators.forEach(creator -> creator.execute("COMMIT"));

    List<LogRecorder.Event> events = database.events();
    assertThat(events).filteredOn(Changed.class::isInstance).hasSize(4 * count);
    assertThat(events)
        .filteredOn(
            event -> event instanceof Altered each && each.now() instanceof Description.Usable)
        .hasSize(2 * count);
  }

  @Test
  void aPartitionThatFindsEveryPublicationBusyIsLeftReadyForTheCoordinator() {
    database.session();
    int count = Names.SPARE_PUBLICATIONS + 2;

    openCreators(count).forEach(creator -> creator.execute("COMMIT"));

    assertThat(database.describe("first" + (count - 1))).isInstanceOf(Description.Usable.class);
  }

  @Test
  void aTransactionThatBeganBeforeAnAttachStillLeavesThePartitionWritable() {
    database.session();
    database.execute(WHOLE, "CREATE TABLE late (LIKE whole)");
    TestDatabase.Client migration =
        database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    database.execute("ALTER TABLE whole ATTACH PARTITION late DEFAULT");
    assertThat(published()).isEqualTo("late");

    migration.execute("ALTER TABLE late REPLICA IDENTITY DEFAULT", "COMMIT");

    database.execute("DELETE FROM late");
    assertThat(published()).isNull();
  }

  /** Its earlier changes have no events, so it must begin with a gap when it is attached. */
  @Test
  void aTableThatAVacuumHasEmptiedIsNotNew() {
    database.execute(
        WHOLE,
        "CREATE TABLE used (LIKE whole); CREATE TABLE unused (LIKE whole)",
        "INSERT INTO used VALUES (1)",
        "DELETE FROM used");
    TestDatabase.Client client = database.client();
    TestDatabase.await(
        () -> client.execute("VACUUM used").query("SELECT pg_relation_size('used')").equals("0"));
    database.events();

    database.execute(
        "ALTER TABLE whole ATTACH PARTITION used FOR VALUES IN (1)",
        "ALTER TABLE whole ATTACH PARTITION unused FOR VALUES IN (2)");
    database.events();

    assertThat(published()).isEqualTo("unused used");
    assertThat(database.log().arrivals())
        .map(Arrival::past)
        .containsExactly(Arrival.Past.UNLOGGED, Arrival.Past.NONE);
  }

  @Test
  void aPartitionOfAnExcludedTableIsCapturedOnlyIfItIsIncludedMoreClosely() {
    database.session();
    database.execute(
        Names.of(database.name)
            .sql("SELECT @name@.select_tables('{public.*, public.wanted_*}', '{public.secret}')"),
        WHOLE,
        partition("one", 1),
        partition("secret", 2) + " PARTITION BY LIST (n)",
        "CREATE TABLE first PARTITION OF secret FOR VALUES IN (1)",
        "CREATE TABLE wanted_2 PARTITION OF secret FOR VALUES IN (2)",
        "CREATE TABLE third PARTITION OF secret FOR VALUES IN (3)");

    assertThat(published()).isEqualTo("one wanted_2");
    assertThat(identityAndGrants("third")).isEqualTo("d");
  }

  @Test
  void ddlNeitherWaitsForABusyPublicationNorLeavesATableUnwritable() {
    assumeTrue(SERVER.majorVersion() >= 15, "version 14 does not lock a publication");
    database.execute(
        "CREATE TABLE keyed (id int PRIMARY KEY)",
        "CREATE TABLE keyless (id int)",
        "CREATE TABLE one ()");
    Shape keyed = database.capture("keyed");
    database.capture("keyless");
    String add = Names.of(database.name).sql("ALTER PUBLICATION @name@ ADD TABLE one");
    TestDatabase.Client backfill = database.client().execute("BEGIN", add);
    TestDatabase.Client migration = database.client().execute("SET statement_timeout = '20s'");

    migration.execute("ALTER TABLE keyed REPLICA IDENTITY DEFAULT");
    assertThatThrownBy(() -> migration.execute("ALTER TABLE keyless REPLICA IDENTITY DEFAULT"))
        .hasMessageContaining("Try again");
    database.execute("DELETE FROM keyed", "DELETE FROM keyless");
    assertThat(database.events())
        .singleElement()
        .isInstanceOfSatisfying(
            Altered.class,
            altered -> {
              assertThat(altered.relation()).isEqualTo(keyed.relation());
              assertThat(altered.now()).isInstanceOf(Description.Refused.class);
            });

    backfill.execute("COMMIT");
    migration.execute(
        "ALTER TABLE keyless REPLICA IDENTITY DEFAULT",
        "ALTER TABLE keyed DROP CONSTRAINT keyed_pkey");
    assertThat(published()).isEqualTo("one");
  }

  @Test
  void aPartitionIsCreatedEvenIfCapturingItFails() throws SQLException {
    database.session();
    database.execute(WHOLE, "DROP PUBLICATION " + Names.of(database.name).publications());

    try (Statement statement = database.client().connection().createStatement()) {
      statement.execute(partition("one", 1));
      assertThat((Throwable) statement.getWarnings()).hasMessageContaining("public.one");
    }

    assertThat(identityAndGrants("one")).isEqualTo("d");
  }

  /** Each has made two partitions of a table of its own, and two changes to each of them. */
  private List<TestDatabase.Client> openCreators(int count) {
    String script =
        """
        BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL lock_timeout = '5s';
        CREATE TABLE whole# (id int, n int) PARTITION BY LIST (id);
        CREATE TABLE first# PARTITION OF whole# FOR VALUES IN (1);
        CREATE TABLE second# PARTITION OF whole# FOR VALUES IN (2);
        INSERT INTO whole# VALUES (1), (2); UPDATE whole# SET n = 2
        """;
    return IntStream.range(0, count)
        .mapToObj(each -> database.client().execute(script.replace("#", Integer.toString(each))))
        .toList();
  }

  private String published() {
    return database.query(
        "SELECT string_agg(DISTINCT tablename, ' ' ORDER BY tablename) FROM pg_publication_tables");
  }

  private String identityAndGrants(String table) {
    return database.query(
        "SELECT concat(relreplident, relacl) FROM pg_class WHERE relname = '" + table + "'");
  }

  private static String partition(String name, int id) {
    return "CREATE TABLE %s PARTITION OF whole FOR VALUES IN (%d)".formatted(name, id);
  }
}

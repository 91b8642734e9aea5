package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Capture breaks no write and no subscriber, whatever else is published, before it or after. */
class OtherPublicationsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String STORED =
      "ALTER TABLE people ADD low text GENERATED ALWAYS AS (lower(mail)) STORED;";

  private static final String ROOT =
      """
      CREATE SCHEMA upper;
      CREATE TABLE upper.root (LIKE people INCLUDING ALL) PARTITION BY RANGE (id);
      CREATE TABLE middle PARTITION OF upper.root DEFAULT PARTITION BY RANGE (id);
      """;

  private static final String FED =
      """
      CREATE TABLE fed (id int NOT NULL UNIQUE, n int, other int); INSERT INTO fed VALUES (1, 0, 2);
      ALTER TABLE fed REPLICA IDENTITY USING INDEX fed_id_key
      """;
  private static final String ATTACH = "ALTER TABLE middle ATTACH PARTITION people DEFAULT;";

  private static final String LISTED = "CREATE PUBLICATION theirs FOR TABLE people (id, mail)";

  private static final String LISTED_ROOT =
      "CREATE PUBLICATION theirs FOR TABLE upper.root (id) WITH (publish_via_partition_root);";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);

  @BeforeEach
  void createTables() {
    assumeTrue(SERVER.majorVersion() >= 15);
    database.execute(
        "CREATE TABLE people (id int PRIMARY KEY, mail text, age int)",
        "INSERT INTO people VALUES (1, 'a'), (2, 'b')",
        "CREATE TABLE plain (id int)");
  }

  static Stream<String> clashes() {
    Stream<String> lists =
        Stream.of(
            "CREATE PUBLICATION theirs FOR TABLE people (id, mail)",
            "CREATE PUBLICATION theirs; ALTER PUBLICATION theirs ADD TABLE people (id, mail, age)",
            "CREATE PUBLICATION theirs FOR TABLE people (id) WITH (publish = insert);"
                + "ALTER PUBLICATION theirs SET (publish = delete)",
            ROOT + ATTACH + LISTED_ROOT,
            ROOT + LISTED_ROOT + ATTACH);
    Stream<String> generated =
        Stream.of(
            STORED + "CREATE PUBLICATION theirs FOR ALL TABLES",
            "CREATE PUBLICATION theirs FOR ALL TABLES;" + STORED,
            STORED + "CREATE PUBLICATION theirs FOR TABLE people",
            STORED + "CREATE PUBLICATION theirs FOR TABLES IN SCHEMA public",
            STORED + ROOT + ATTACH + "CREATE PUBLICATION theirs FOR TABLES IN SCHEMA upper",
            STORED + ROOT + ATTACH + "CREATE PUBLICATION theirs FOR TABLE upper.root",
            STORED
                + ROOT
                + ATTACH
                + "CREATE PUBLICATION theirs; CREATE SCHEMA open;"
                + "ALTER PUBLICATION theirs ADD TABLES IN SCHEMA open;"
                + "ALTER TABLE middle SET SCHEMA open");
    return SERVER.majorVersion() < 18 ? lists : Stream.concat(lists, generated);
  }

  @ParameterizedTest
  @MethodSource("clashes")
  void theScriptLeavesATableAloneThatAPublicationClashesWith(String clash) {
    database.execute(clash);

    assertThat(administrator.setUp()).isEmpty();

    assertUntouched();
    assertRefusedForTheClash();
  }

  @ParameterizedTest
  @MethodSource("clashes")
  void aScriptThatWasPrintedBeforeTheClashLeavesItAloneToo(String clash) {
    String script = administrator.source().admin().setUpScript();
    database.execute(clash);

    String warnings = administrator.run(script);

    assertUntouched();
    assertThat(warnings).contains("public.people cannot be captured");
  }

  @ParameterizedTest
  @MethodSource("clashes")
  void aCapturedTableGivesWayToALaterClash(String clash) {
    administrator.setUp();
    assertThat(capture("people")).isInstanceOf(Description.Usable.class);

    String warnings = administrator.run(clash);

    write();
    assertThat(warnings).contains("no longer captures public.people");
    assertRefusedForTheClash();
    database.execute("DROP PUBLICATION theirs");
    administrator.setUp();
    assertThat(capture("people")).isInstanceOf(Description.Usable.class);
  }

  @ParameterizedTest
  @MethodSource("clashes")
  void aTableThatWasRevokedAndExcludedSinceGivesWayToALaterClash(String clash) {
    captureRevokeAndRelease();
    exclude("public.people");

    String warnings = administrator.run(clash);

    write();
    assertThat(warnings).contains("replica identity of public.people");
  }

  @Test
  void aClashThatNoCommandBroughtIsMendedInARevokedTable() {
    captureRevokeAndRelease();

    assertThat(identityAfterAnUpgradeThatExcludes("public.other")).isEqualTo("d");
  }

  @Test
  void aClashThatNoCommandBroughtIsMendedInARevokedAndExcludedTable() {
    captureRevokeAndRelease();

    assertThat(identityAfterAnUpgradeThatExcludes("public.people")).isEqualTo("d");
  }

  @Test
  @KnownIssue("nothing records the tables that left under a release before 0.7.0")
  void aClashThatNoCommandBroughtIsMendedInATableThatLeftUnderAnEarlierRelease() {
    captureRevokeAndRelease();
    database.execute(
        Names.of(database.name).sql("COMMENT ON FUNCTION @name@.former_tables IS NULL"));

    assertThat(identityAfterAnUpgradeThatExcludes("public.people")).isEqualTo("d");
  }

  @Test
  void aClashIsNotMendedInSomebodyElsesTable() {
    replaceByAnothersTable();

    assertThat(identityAfterAnUpgradeThatExcludes("public.people")).isEqualTo("f");
  }

  @ParameterizedTest
  @MethodSource("clashes")
  void theClashIsRefusedIfTheTriggersMayNotAlterTheTable(String clash) {
    administrator.setUp();
    capture("people");

    assertRefusedWithoutTheRightToAlter(clash);
  }

  @ParameterizedTest
  @MethodSource("clashes")
  void aClashIsRefusedIfTheTriggersMayNotAlterARevokedTable(String clash) {
    captureRevokeAndRelease();

    assertRefusedWithoutTheRightToAlter(clash);
  }

  @Test
  void aClashIsRefusedIfTheTriggersMayNotAlterAnExcludedTable() {
    administrator.setUp();
    exclude("public.people");

    assertRefusedWithoutTheRightToAlter(LISTED);
  }

  @Test
  void aClashIsRefusedIfTheTriggersMayNotAlterARevokedAndExcludedTable() {
    captureRevokeAndRelease();
    exclude("public.people");

    assertRefusedWithoutTheRightToAlter(LISTED);
  }

  @Test
  void aClashIsNotRefusedForSomebodyElsesTable() {
    replaceByAnothersTable();
    exclude("public.people");
    loseTheRightToAlter();

    assertThat(administrator.run(LISTED)).isEmpty();
  }

  @Test
  void writersGoOnWhileAClashIsUncommitted() throws SQLException {
    assertThatWritersGoOnBeside("id, mail");
  }

  @Test
  void writersGoOnWhileAClashWhoseColumnsLackThePrimaryKeyIsUncommitted() throws SQLException {
    database.execute("ALTER TABLE people ALTER mail SET NOT NULL, ADD UNIQUE (mail)");
    assertThatWritersGoOnBeside("mail");
  }

  private void assertThatWritersGoOnBeside(String columns) throws SQLException {
    administrator.setUp();
    capture("people");
    try (Statement clashing = database.client().connection().createStatement()) {
      clashing.execute("BEGIN; CREATE PUBLICATION theirs FOR TABLE people (" + columns + ")");
    }

    assertThatCode(() -> database.execute("SET lock_timeout = '1s'", "UPDATE people SET age = 1"))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "false, SELECT 1",
    "false, ALTER TABLE fed ADD PRIMARY KEY (other)",
    "true, ALTER TABLE fed ADD PRIMARY KEY (id)"
  })
  void aSubscriptionThatFillsACapturedTableGoesOn(boolean captured, String key) {
    try (TestDatabase publisher = new TestDatabase(SERVER)) {
      database.execute(FED, key);
      subscribeTo(publisher);
      administrator.setUp();
      String asked = Names.of(database.name).sql("SELECT @name@.capturable('fed'::regclass)");
      boolean capturable = "t".equals(database.query(asked));
      Description description = capture("fed");

      assertThatAnUpdateComesFrom(publisher);
      assertThat(description instanceof Description.Usable).isEqualTo(captured);
      assertThat(description.toString().contains("filled by a subscription"))
          .isNotEqualTo(captured);
      assertThat(capturable).isEqualTo(captured);
    }
  }

  @Test
  @KnownIssue("a later subscription that finds rows by an index halts on the full identity")
  void aSubscriptionThatIsMadeAfterTheSetUpGoesOn() {
    try (TestDatabase publisher = new TestDatabase(SERVER)) {
      database.execute(FED);
      administrator.setUp();

      subscribeTo(publisher);

      assertThatAnUpdateComesFrom(publisher);
    }
  }

  private void subscribeTo(TestDatabase publisher) {
    publisher.execute(
        FED,
        "CREATE PUBLICATION feed FOR TABLE fed",
        "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    database.execute(
        """
        CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed
        WITH (create_slot = false, copy_data = false, disable_on_error = true)
        """
            .formatted(SERVER.url(publisher.name)));
  }

  private void assertThatAnUpdateComesFrom(TestDatabase publisher) {
    publisher.execute("UPDATE fed SET n = 1");
    database.await("n = 1 OR NOT subenabled FROM fed, pg_subscription");
    database.execute("DROP SUBSCRIPTION feed");

    assertThat(database.query("SELECT n FROM fed")).isEqualTo("1");
  }

  @Test
  void aVirtualColumnBreaksNoWriteUnderAnotherPublication() {
    assumeTrue(SERVER.majorVersion() >= 18);
    database.execute(
        "CREATE PUBLICATION theirs FOR ALL TABLES WITH (publish_generated_columns = stored)");
    administrator.setUp();
    capture("people");

    administrator.run("ALTER TABLE people ADD next int GENERATED ALWAYS AS (age + 1) VIRTUAL");
    administrator.setUp();

    write();
    assertThat(capture("people").toString()).contains("Refused");
  }

  @Test
  void givesWayWithAKeyThatTheColumnListHasEvenBeforeAnyNodeHasRun() {
    database.execute(
        "ALTER TABLE people ALTER mail SET NOT NULL, ADD CONSTRAINT by_mail UNIQUE (mail)",
        "ALTER TABLE people REPLICA IDENTITY USING INDEX by_mail");
    administrator.setUp();

    administrator.run("CREATE PUBLICATION theirs FOR TABLE people (mail, age)");

    write();
  }

  @Test
  void aClashThatCannotGetItsLockFailsRatherThanTheWrites() {
    database.execute("ALTER TABLE people ALTER mail SET NOT NULL, ADD UNIQUE (mail)");
    administrator.setUp();
    // A superuser needs no such lock.
    loseTheRightToAlter();
    database.execute("ALTER TABLE people OWNER TO admin_" + database.name);
    TestDatabase.Client reader = database.client().execute("BEGIN", "TABLE people");

    assertThatThrownBy(() -> administrator.run("CREATE PUBLICATION theirs FOR TABLE people (mail)"))
        .hasMessageContainingAll("public.people", "the table is in use");

    write();
    reader.execute("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FOR TABLE people WHERE (id > 0)",
        "FOR TABLE people (id) WITH (publish = insert)",
        "FOR ALL TABLES",
        "FOR TABLES IN SCHEMA public"
      })
  void capturesBesideAPublicationThatDoesNotClash(String definition) {
    database.execute("CREATE PUBLICATION earlier " + definition);
    administrator.setUp();

    assertThat(administrator.run("CREATE PUBLICATION later " + definition)).isEmpty();

    write();
    assertThat(administrator.source().admin().check()).isEmpty();
    assertThat(capture("people")).isInstanceOf(Description.Usable.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET UNLOGGED",
        "ADD kind regclass",
        "ENABLE ROW LEVEL SECURITY",
        "ADD next int GENERATED ALWAYS AS (age + 1) VIRTUAL"
      })
  void altersNoTableThatItCannotCapture(String change) {
    assumeTrue(SERVER.majorVersion() >= 18 || !change.endsWith("VIRTUAL"));
    String earlier = administrator.source().admin().setUpScript();
    database.execute("ALTER TABLE people " + change);

    administrator.setUp();
    administrator.run(earlier);

    assertUntouched();
    assertThat(administrator.source().admin().check())
        .singleElement()
        .matches(problem -> problem.cause().contains("public.people"));
  }

  @Test
  void noPublicationAndNoOtherReaderOfTheLogGetsTheState() {
    database.execute(
        "CREATE PUBLICATION theirs FOR ALL TABLES",
        "SELECT pg_create_logical_replication_slot('spy', 'test_decoding', true)");

    database.events();

    assertThat(
            database.query(
                "SELECT string_agg(DISTINCT tablename, ' ' ORDER BY tablename) FROM pg_publication_tables"))
        .isEqualTo("people plain");
    assertThat(
            database.query(
                "SELECT count(*) FROM pg_logical_slot_get_binary_changes('spy', NULL, NULL)"
                    + " WHERE position('tidemark_state' IN data) > 0"))
        .isEqualTo("0");
  }

  /** The last statement stands for the restore in pg_upgrade, which fires no event trigger. */
  @Test
  void aNodeMendsWhatAnUpgradeTo18HasBrokenBeforeItChecksTheServer() {
    assumeTrue(SERVER.majorVersion() >= 18);
    database.execute(
        STORED,
        "CREATE TABLE shared (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED)");
    administrator.setUp();
    capture("people");
    capture("shared");
    database.execute(
        "SET event_triggers = off",
        "CREATE PUBLICATION theirs FOR TABLE shared",
        "ALTER PUBLICATION %s SET (publish_generated_columns = none)"
            .formatted(Names.of(database.name).object()),
        "ALTER ROLE " + administrator.role() + " NOREPLICATION");
    assertThatThrownBy(this::write).hasMessageContaining("cannot update");

    try (Session session = administrator.source().connect("node")) {
      assertThatThrownBy(session::setUp).hasMessageContaining("may not read the log");
    }

    write();
    database.execute("UPDATE shared SET id = 1");
  }

  private void captureRevokeAndRelease() {
    administrator.setUp();
    capture("people");
    database.execute("REVOKE SELECT ON people FROM " + administrator.role());
    assertThat(capture("people")).isInstanceOf(Description.Refused.class);
    try (Session session = administrator.source().connect("node")) {
      assertThat(session.release(List.of(new TableName("public", "people")))).isTrue();
    }
  }

  private void replaceByAnothersTable() {
    administrator.setUp();
    database.execute(
        "DROP TABLE people",
        "CREATE TABLE people (id int PRIMARY KEY, mail text, age int)",
        "REVOKE SELECT ON people FROM " + administrator.role(),
        "ALTER TABLE people REPLICA IDENTITY FULL");
  }

  private void exclude(String table) {
    database.execute(
        Names.of(database.name).sql("SELECT @name@.select_tables('{*}', '{" + table + "}')"));
  }

  /** Turning the triggers off stands for an upgrade of PostgreSQL. */
  private String identityAfterAnUpgradeThatExcludes(String table) {
    Names names = Names.of(database.name);
    exclude(table);
    database.execute(names.sql("ALTER EVENT TRIGGER @name@_clash DISABLE"), LISTED);
    administrator.run(names.sql("SELECT @name@.protect_writes()"));
    return database.query("SELECT relreplident FROM pg_class WHERE relname = 'people'");
  }

  private void loseTheRightToAlter() {
    String owner = "admin_" + database.name;
    database.execute(
        "CREATE ROLE " + owner,
        "GRANT pg_read_all_data, pg_write_all_data TO " + owner,
        Names.of(database.name).sql("ALTER FUNCTION @name@.on_clash() OWNER TO " + owner),
        Names.of(database.name).sql("GRANT ALL ON ALL FUNCTIONS IN SCHEMA @name@ TO " + owner));
  }

  private void assertRefusedWithoutTheRightToAlter(String clash) {
    loseTheRightToAlter();

    assertThatThrownBy(() -> administrator.run(clash))
        .hasMessageContaining("theirs would make updates of public.people fail");

    write();
    administrator.run("ALTER TABLE people REPLICA IDENTITY DEFAULT; " + clash);
    write();
  }

  private void assertUntouched() {
    write();
    assertThat(
            database.query(
                "SELECT string_agg(relname || ' ' || relreplident::text || ' ' || (relacl IS NULL),"
                    + " ', ' ORDER BY relname) FROM pg_class WHERE relname IN ('people', 'plain')"))
        .isEqualTo("people d true, plain f false");
  }

  private void assertRefusedForTheClash() {
    assertThat(administrator.source().admin().check())
        .filteredOn(problem -> !problem.cause().contains("upper.root"))
        .singleElement()
        .satisfies(problem -> assertThat(problem.cause()).contains("theirs", "public.people"));
    assertThat(capture("people").toString()).contains("Refused", "theirs");
    assertThat(capture("plain")).isInstanceOf(Description.Usable.class);
  }

  private void write() {
    database.execute("UPDATE people SET age = 1", "DELETE FROM people WHERE id = 2");
  }

  private Description capture(String table) {
    try (Session session = administrator.source().connect("node")) {
      session.setUp();
      return session.capture(List.of(new TableName("public", table))).getFirst();
    }
  }
}

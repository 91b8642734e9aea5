package dev.tidemark.source.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.LogRecorder.Marked;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.log.MarkCipher;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The objects of earlier releases are brought up to date, and the log stays readable. */
class InstallationUpgradeIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final Names names = Names.of(database.name);

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0"})
  void theScriptKeepsTheSlotAndWhatTheLogHolds(String release) throws IOException {
    long start = install(release, administrator.role());
    Source source = administrator.source();
    assertThat(source.admin().check().toString()).contains("earlier release", "check --sql");
    assertThatThrownBy(() -> source.tail("relay")).hasMessageContaining("earlier release");

    administrator.setUp();
    administrator.setUp();

    assertThat(source.admin().check()).isEmpty();
    assertFollowsFrom(source, start);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0"})
  void aSuperuserUpgradesItsOwnObjects(String release) throws IOException {
    assertFollowsFrom(database.source(), install(release, "postgres"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0"})
  void whatItsRelaysConfirmedIsOnRecord(String release) throws IOException {
    long confirmed = install(release, administrator.role());
    administrator.setUp();
    run("SELECT pg_replication_slot_advance('@name@', pg_current_wal_lsn())");
    administrator.setUp();

    try (LogTail tail = administrator.source().tail("relay")) {
      assertThat(tail.confirmedAtLeast()).isEqualTo(confirmed);
      assertThat(tail.confirmedBefore()).as("it does not vouch for the source").isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"0.4.0, false", "0.6.0, false", "0.6.0, true", "0.8.0, false"})
  void triggersThatAreLeftToASuperuserCostNoGap(String release, boolean tampered)
      throws IOException {
    run(
        "CREATE ROLE @name@_admin SUPERUSER",
        "ALTER DATABASE " + database.name + " OWNER TO @name@_admin");
    run("SET ROLE @name@_admin");
    long start = install(release, administrator.role());
    run("RESET ROLE", "ALTER ROLE @name@_admin NOSUPERUSER");
    String script =
        names.sql("SET ROLE @name@_admin;") + administrator.source().admin().setUpScript();

    administrator.run(script);
    String warnings = administrator.run(script);
    if (tampered) {
      run("ALTER EVENT TRIGGER @name@_end DISABLE", "ALTER EVENT TRIGGER @name@_end ENABLE ALWAYS");
    }
    administrator.run(warnings.replaceAll(".* have a superuser run it:", ""));

    try (LogTail tail = administrator.source().tail("relay")) {
      assertThat(tail.start() > start).isEqualTo(tampered);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0", "0.6.0", "0.8.0"})
  void theOldTriggersFollowTheScriptItself(String release) throws IOException {
    install(release, administrator.role());

    assertThat(administrator.setUp()).isEmpty();
  }

  @Test
  void theScriptClosesTheLogThatAnEarlierReleaseOpenedByDefaultPrivileges() throws IOException {
    assumeTrue(SERVER.majorVersion() >= 15);
    run("CREATE ROLE @name@_app", "ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO @name@_app");
    long start = install("0.8.0", administrator.role());
    run("SELECT @name@.tells_pages('t'::regclass)");
    String mayRead =
        "SELECT bool_or(has_function_privilege('@name@_app', oid, 'EXECUTE')) FROM pg_proc WHERE proname ^@ 'pg_get_wal_record'";
    assertThat(run(mayRead)).isEqualTo("t");
    Source source = administrator.source();
    assertThat(source.admin().check().toString())
        .contains(names.sql("show the log of every database, are granted to @name@_app"));
    assertThatThrownBy(() -> source.tail("relay")).hasMessageContaining("earlier release");

    administrator.setUp();

    assertThat(run(mayRead)).isEqualTo("f");
    assertThat(source.admin().check()).isEmpty();
    try (LogTail tail = source.tail("relay")) {
      assertThat(tail.start()).isEqualTo(start);
    }
  }

  @Test
  void aWorkingCopyThatAnEarlierReleaseNotedStaysOut() throws IOException {
    install("0.8.0", administrator.role());
    run(
        "SELECT @name@.select_tables('{*}', '{public.cards}')",
        "CREATE TABLE cards AS SELECT 1 AS id",
        "CREATE TABLE backup AS TABLE cards",
        "DROP TABLE cards");

    administrator.setUp();

    assertThat(administrator.source().admin().check().toString())
        .contains("public.backup seems to be a working copy of public.cards");
  }

  @Test
  void aWorkingCopyThatAnEarlierReleaseLetThroughGoesOn() throws IOException {
    install("0.8.0", administrator.role());
    run(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + administrator.role(),
        "SELECT @name@.select_tables('{*}', '{public.cards}')",
        "CREATE TABLE cards AS SELECT 1 AS id",
        "CREATE TABLE sales (LIKE cards) PARTITION BY LIST (id)",
        "SELECT @name@.select_tables('{*}', '{}')",
        "CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1)");

    administrator.setUp();
    run("CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2)");

    assertThat(run("SELECT @name@.published('sales_2'::regclass)")).isEqualTo("t");
  }

  /** The guard of 0.6.0 counted fewer triggers, so this release's is another number. */
  @Test
  void theLogOfTheLastReleaseStaysReadableWithItsNewTables() throws IOException {
    long start = install("0.6.0", administrator.role());
    run("CREATE TABLE u (id int); GRANT SELECT ON u TO " + administrator.role());
    Source source = administrator.source();
    assertThatThrownBy(() -> source.tail("relay")).hasMessageContaining("earlier release");

    administrator.setUp();
    administrator.setUp();
    run("INSERT INTO u VALUES (1)");

    assertThat(source.admin().check()).isEmpty();
    LogRecorder log = database.closeLater(new LogRecorder(source.tail("relay")));
    assertThat(log.tail().start()).isEqualTo(start);
    assertThat(log.events(database.closeLater(source.connect("node"))))
        .filteredOn(Changed.class::isInstance)
        .hasSize(2);
    assertThat(log.arrivals().getLast().refusal()).isNull();
  }

  /** The old nodes may write until the script ends their relay, and even after that. */
  @Test
  void marksWithoutAKeyCountUntilTheFirstNewRelay() throws IOException {
    install("0.4.0", administrator.role());
    administrator.setUp();
    String secret = run("SELECT encode(secret, 'hex') FROM @name@.tidemark_state");
    MarkCipher former = new MarkCipher(HexFormat.of().parseHex(secret));
    IntConsumer mark =
        number ->
            run(
                "SELECT @name@.mark(ARRAY['\\x%s'::bytea])"
                    .formatted(
                        HexFormat.of().formatHex(former.encrypt(new byte[] {(byte) number}))));
    mark.accept(8);
    database.log();
    mark.accept(9);
    database.disconnect();
    administrator.setUp();

    assertThat(database.events())
        .filteredOn(Marked.class::isInstance)
        .containsExactly(
            new Marked(Slice.of(new byte[] {1, 7})), new Marked(Slice.of(new byte[] {8})));
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOGIN", "NOLOGIN"})
  void aMarkWithoutAKeyThatAReaderOfTheSecretHasForgedDoesNotCount(String login)
      throws IOException {
    forgeAMarkInTheBacklog(login);

    try {
      assertThatThrownBy(database::events).hasMessageContainingAll("_reader", "secret_readers");
      database.execute(names.sql("SELECT pg_drop_replication_slot('@name@')"));
      assertThat(database.events()).doesNotContain(new Marked(Slice.of(new byte[] {1, 9})));
    } finally {
      // The other tests share this server's roles.
      database.execute(names.sql("DROP ROLE @name@_reader"));
    }
  }

  @Test
  @KnownIssue("a forgery in an old release's log is believed if no role can read the secret by now")
  void aMarkWithoutAKeyThatAFormerReaderOfTheSecretHasForgedDoesNotCount() throws IOException {
    forgeAMarkInTheBacklog("NOLOGIN");
    run("REVOKE pg_read_all_data FROM @name@_reader");

    assertThat(database.events()).doesNotContain(new Marked(Slice.of(new byte[] {1, 9})));
  }

  @Test
  void aTransactionThatIsOlderThanTheUpgradeIsFollowed() throws IOException {
    install("0.4.0", "postgres");
    TestDatabase.Client old =
        database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    database.events();

    old.execute("ALTER TABLE t ALTER c TYPE int USING 1", "COMMIT");

    assertThat(database.events())
        .singleElement()
        .matches(event -> event instanceof Altered altered && altered.imagesChanged());
  }

  @Test
  void sparePublicationsComeIntoUseOnceTheSlotIsPastTheirMaking() throws IOException {
    assumeTrue(SERVER.majorVersion() >= 15);
    installEarlierRelease("postgres");
    run("CREATE TABLE whole (id int) PARTITION BY LIST (id)");
    database.events();
    String create =
        "CREATE TABLE p%d PARTITION OF whole FOR VALUES IN (%1$d); INSERT INTO whole VALUES (%1$d)";
    run(create.formatted(1));
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(1);

    TestDatabase.await(() -> {
      run("CHECKPOINT");
      database.log().tail().confirm(database.session().mark(List.of()));
      database.events();
      return run("SELECT @name@.spares_readable()").equals("t");
    });
    run(create.formatted(2));

    assertThatThrownBy(database::events).hasMessageContaining("spare publications");
    database.disconnect();
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void theScriptAddsTheReserveOfPublications() throws IOException {
    assumeTrue(SERVER.majorVersion() >= 15);
    install("0.6.0", administrator.role());

    administrator.setUp();

    assertThat(
            run("SELECT count(*) > current_setting('max_connections')::int FROM @name@.reserve()"))
        .isEqualTo("t");
  }

  @Test
  void anEarlierReleasesTableKeepsItsChangesBesideARowThatCannotBeSent() throws IOException {
    install("0.6.0", administrator.role());
    administrator.setUp();
    run(
        "ALTER DATABASE " + database.name + " SET max_stack_depth = '100kB'",
        "CREATE TABLE alerts (queries tsquery[])",
        "GRANT SELECT ON alerts TO " + administrator.role());
    try (LogRecorder log = new LogRecorder(administrator.source().tail("relay"));
        Session session = administrator.source().connect("node")) {
      session.protection().tidy(System.nanoTime());
      log.events(session);

      run(
          """
          INSERT INTO alerts SELECT ARRAY[string_agg('w' || n, '|')::tsquery] FROM generate_series(1, 3000) n;
          INSERT INTO t VALUES (2)
          """);

      assertThat(log.events(session)).hasExactlyElementsOfTypes(Marked.class, Changed.class);
    }
  }

  @Test
  void aLogThatWasUnguardedBeforeIsStillPassedOver() throws IOException {
    long start = installEarlierRelease("postgres");
    run("ALTER EVENT TRIGGER @name@_end DISABLE", "ALTER EVENT TRIGGER @name@_end ENABLE ALWAYS");

    assertThat(database.log().tail().start()).isGreaterThan(start);
  }

  @Test
  void aLogWhoseTriggerForNewTablesWasOffIsStillPassedOver() throws IOException {
    long start = install("0.6.0", "postgres");
    run("ALTER EVENT TRIGGER @name@_new DISABLE");

    assertThat(database.log().tail().start()).isGreaterThan(start);
  }

  @Test
  void theSecretThatOtherPublicationsCarriedSignsNothingNew() throws IOException {
    installEarlierRelease("postgres");
    String secret = run("SELECT encode(secret, 'hex') FROM @name@.tidemark_state");
    database.events();

    run(
        """
        SELECT pg_logical_emit_message(true, '@name@', sha256(decode('%s', 'hex')
          || int8send(pg_current_xact_id()::text::bigint) || sha256(body)) || body)
        FROM (SELECT '\\x014d0107'::bytea) t (body)
        """
            .formatted(secret));

    assertThat(database.events()).isEmpty();
  }

  @Test
  void theScriptMendsTheWritesThatTheEarlierOneBroke() throws IOException {
    assumeTrue(SERVER.majorVersion() >= 15);
    installEarlierRelease(administrator.role());
    database.execute("CREATE PUBLICATION theirs FOR TABLE t (id)");

    assertThat(administrator.setUp()).contains("no longer captures public.t");

    database.execute("UPDATE t SET id = 2");
  }

  @Test
  void theSecretOutlastsARefreshOfEveryViewAndACrash() {
    database.events();
    long start = database.log().tail().start();
    database.session().mark(List.of(new byte[] {7}));

    run("REFRESH MATERIALIZED VIEW @name@.tidemark_state");
    database.disconnect();
    SERVER.crash();
    SERVER.resume();

    assertThat(database.log().tail().start()).isEqualTo(start);
    assertThat(database.events()).contains(new Marked(Slice.of(new byte[] {7})));
  }

  @Test
  void aLogWhoseSecretIsLostIsPassedOver() {
    long start = database.log().tail().start();
    database.disconnect();

    run("REFRESH MATERIALIZED VIEW @name@.tidemark_state WITH NO DATA");

    assertThat(database.log().tail().start()).isGreaterThan(start);
    assertThat(database.events()).isEmpty();
  }

  @Test
  void refusesTheObjectsOfALaterRelease() {
    String script = database.source().admin().setUpScript();
    database.session();
    run("CREATE OR REPLACE FUNCTION @name@.version() RETURNS int LANGUAGE sql AS 'SELECT 999'");

    assertThatThrownBy(database::log).hasMessageContaining("newer release");
    assertThatThrownBy(() -> administrator.run(script)).hasMessageContaining("newer release");
  }

  private void forgeAMarkInTheBacklog(String login) throws IOException {
    install("0.4.0", administrator.role());
    administrator.setUp();
    run("CREATE ROLE @name@_reader " + login + " IN ROLE pg_read_all_data");
    database
        .client()
        .execute(
            names.sql("SET ROLE @name@_reader"),
            names.sql(ForgeryIT.FORGERY).formatted("M", "decode('0109', 'hex')"));
  }

  private void assertFollowsFrom(Source source, long start) {
    try (LogRecorder log = new LogRecorder(source.tail("relay"));
        Session session = source.connect("node")) {
      assertThat(log.tail().start()).isEqualTo(start);
      List<LogRecorder.Event> events = log.events(session);
      assertThat(events).hasExactlyElementsOfTypes(Changed.class, Altered.class, Marked.class);
      assertThat(events.getLast()).isEqualTo(new Marked(Slice.of(new byte[] {1, 7})));
    }
    assertThat(run("SELECT count(*) FROM pg_tables WHERE tablename = 'tidemark_state'"))
        .isEqualTo("0");
  }

  private long installEarlierRelease(String role) throws IOException {
    return install("0.3.0", role);
  }

  /** Does what the script and the nodes of that release did, and returns the slot's position. */
  private long install(String release, String role) throws IOException {
    try (InputStream saved = getClass().getResourceAsStream("install-" + release + ".sql")) {
      run(new String(saved.readAllBytes(), UTF_8).replace("@role@", role));
    }
    String start =
        run(
            "CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY FULL",
            "GRANT SELECT ON t TO " + role,
            "SELECT @name@.publish('t'::regclass, true, true), @name@.accept_guard(@name@.guard())",
            "SELECT lsn - '0/0' FROM pg_create_logical_replication_slot('@name@', 'pgoutput')");
    if (release.equals("0.6.0")) {
      start = run("SELECT @name@.keep_floor(" + start + ")", "SELECT @name@.known_floor()");
    } else if (release.equals("0.8.0")) {
      start = run("SELECT @name@.set_floor(" + start + ")", "SELECT @name@.known_floor()");
    }
    run(
        "INSERT INTO t VALUES (1)",
        "ALTER TABLE t ADD c int",
        "SELECT @name@.mark(ARRAY['\\x0107'::bytea])");
    return Long.parseLong(start);
  }

  /** Returns the first value of the last statement. */
  private String run(String... statements) {
    String value = null;
    for (String sql : statements) {
      value = database.query(names.sql(sql));
    }
    return value;
  }
}

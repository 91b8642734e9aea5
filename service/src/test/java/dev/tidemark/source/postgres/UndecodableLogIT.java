package dev.tidemark.source.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.TcpProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that the server decodes wrongly or not at all, and marks that the tail cannot verify. */
class UndecodableLogIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final byte[] MARK = {1};

  /** It leaves the names and their order as they were. */
  private static final String DISGUISE =
      "ALTER TABLE people DROP note; ALTER TABLE people RENAME secret TO note; ALTER TABLE people ADD secret text";

  /** What vacuumlo does, which the server of the tests lacks. */
  private static final String REMOVE_ORPHANED_LARGE_OBJECTS =
      """
      DO $$
      DECLARE
        orphans oid[] := ARRAY(SELECT oid FROM pg_largeobject_metadata);
        named record;
      BEGIN
        FOR named IN
          SELECT attname, attrelid::regclass FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
          WHERE attnum > 0 AND atttypid = 'oid'::regtype AND relkind IN ('r', 'm')
            AND relnamespace::regnamespace::text !~ '^pg_'
        LOOP
          EXECUTE format('SELECT ARRAY(SELECT unnest($1) EXCEPT SELECT %I FROM %s)', named.attname, named.attrelid)
          INTO orphans USING orphans;
        END LOOP;
        PERFORM lo_unlink(id) FROM unnest(orphans) id;
      END $$
      """;

  /** From an insert's type to the text of its only column. */
  private static final int INSERT_HEADER_BYTES = 13;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);
  private Shape shape;

  @BeforeEach
  void capture() {
    database.execute("CREATE TABLE t (id int)", "CREATE TABLE imports (line text)");
    database.capture("imports");
    shape = database.capture("t");
  }

  @Test
  void aLargeStepThatIsRolledBackHidesNoOtherSessionsTruncate() {
    database.execute("CREATE TABLE jobs (note text)");
    database.capture("jobs");
    database.disconnect();
    Client job = database.client().execute("BEGIN", "INSERT INTO jobs VALUES ('begun')");
    job.execute("SAVEPOINT step", "INSERT INTO imports VALUES ('header')");
    database.execute("TRUNCATE t");
    job.execute("INSERT INTO imports SELECT repeat('x', 960) FROM generate_series(1, 16000)");
    job.execute("ROLLBACK TO step", "INSERT INTO t VALUES (1)", "COMMIT");

    assertThat(LogRecorder.readable(database.replay(shape), 1)).isEqualTo(Map.of(List.of("1"), 1L));
  }

  @Test
  void aPipelineThatExcludesTablesLosesNoLaterCommit() throws IOException {
    database.patterns = new SourceOptions.Patterns(List.of("*"), List.of("hidden.*"));
    database.execute("INSERT INTO t VALUES (1)");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");

    assertThat(story(readAtTheThirdTry(database.source()))).containsExactly("lost", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "PREPARE TRANSACTION 'swap'; COMMIT PREPARED 'swap'"})
  void anExcludedColumnThatAnUndecodableCommitDisguisesStaysIn(String commit) throws IOException {
    captureATableWithASecret();
    database.execute("BEGIN", "INSERT INTO t VALUES (1)", "SAVEPOINT a", DISGUISE);
    database.execute(commit.split("; ", -1));
    moveTheDatabase();
    database.execute("INSERT INTO people VALUES (5, 'private')", "INSERT INTO t VALUES (2)");

    List<LogRecorder.Commit> commits = readAtTheThirdTry(database.source());

    assertThat(story(commits)).startsWith("lost").endsWith("2");
    assertThat(commits)
        .flatMap(LogRecorder.Commit::events)
        .noneMatch(event ->
            event instanceof LogRecorder.Changed row && row.after().text().contains("private"));
  }

  @Test
  void theDdlOfUndecodableCommitsComesInTheOrderOfTheirCommitsAtEveryTail() throws IOException {
    Client slow = database.client().execute("BEGIN", "INSERT INTO imports VALUES ('lost')");
    slow.execute("ALTER TABLE imports ADD late int");
    database.execute("BEGIN", "INSERT INTO t VALUES (1)", "SAVEPOINT a");
    database.execute("ALTER TABLE t ADD undone int", "ROLLBACK TO a");
    String columns =
        IntStream.range(0, 40).mapToObj("ADD c%d int"::formatted).collect(joining(", "));
    database.execute("ALTER TABLE t " + columns, "COMMIT");
    slow.execute("COMMIT").close();
    moveTheDatabase();
    // As a crash does.
    database.execute(names.sql("TRUNCATE @name@.tidemark_scratch_receipts"));

    List<LogRecorder.Commit> first = readAtTheThirdTry(database.source());

    assertThat(lastColumns(first)).containsExactly("c39", "late");
    assertThat(readAtTheThirdTry(database.source()))
        .startsWith(first.toArray(LogRecorder.Commit[]::new));
  }

  @Test
  void theDdlOfCommitsThatASearchPassesOverIsDeliveredToo() throws IOException {
    String run =
        "DO $$ BEGIN FOR n IN 1..100 LOOP INSERT INTO t VALUES (1); COMMIT; END LOOP; END $$";
    database.execute(run, "INSERT INTO t VALUES (1); ALTER TABLE imports ADD m int", run);
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");

    List<LogRecorder.Commit> commits = readAtTheThirdTry(database.source());

    assertThat(lastColumns(commits)).containsExactly("m");
    assertThat(story(commits)).containsExactly("lost", "lost", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT lo_unlink(@name@.copies_object(0))",
        "SELECT lo_truncate(lo_open(@name@.copies_object(0), 393216), 0)"
      })
  void aPipelineThatExcludesAColumnReplacesItsSlotIfCopiesOfMessagesAreLost(String loss)
      throws IOException {
    captureATableWithASecret();
    database.execute("INSERT INTO t VALUES (1); " + DISGUISE, names.sql(loss));

    assertThatTheSlotIsReplaced();
  }

  @Test
  void aTransactionThatIsOpenWhileLostCopiesAreReplacedCountsAsIncomplete() throws IOException {
    captureATableWithASecret();
    Client migration = database.client().execute("BEGIN", "INSERT INTO t VALUES (1)", DISGUISE);
    database.execute(names.sql("SELECT lo_unlink(@name@.copies_object(0))"));
    database.execute(names.sql("SELECT @name@.prepare_receipts()"));
    migration.execute("ALTER TABLE imports ADD m int", "COMMIT").close();

    assertThatTheSlotIsReplaced();
  }

  @Test
  void aTransactionThatBeginsAfterLostCopiesAreReplacedKeepsItsDdl() throws IOException {
    captureATableWithASecret();
    database.execute(
        names.sql("SELECT lo_unlink(@name@.copies_object(0))"),
        "ALTER TABLE t ALTER id SET NOT NULL",
        names.sql("SELECT @name@.prepare_receipts()"),
        "INSERT INTO t VALUES (1); ALTER TABLE imports ADD m int");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");

    List<LogRecorder.Commit> commits = readAtTheThirdTry(database.source());

    assertThat(lastColumns(commits)).endsWith("m");
    assertThat(story(commits)).containsExactly("lost", "2");
  }

  @Test
  void aTransactionWithNoDdlNeedsNoCopies() throws IOException {
    captureATableWithASecret();
    database.execute(names.sql("SELECT lo_unlink(@name@.ledger())"), "INSERT INTO t VALUES (1)");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");

    assertThat(story(readAtTheThirdTry(database.source()))).containsExactly("lost", "2");
  }

  @Test
  void anAdministratorWhoMayNotMakeLargeObjectsHoldsNoLaterCommitUp() throws IOException {
    database.disconnect();
    database.execute(
        names.sql(
            """
            CREATE ROLE @name@_plain; ALTER FUNCTION @name@.touch_catalog OWNER TO @name@_plain;
            REVOKE EXECUTE ON FUNCTION lo_create FROM PUBLIC
            """),
        "INSERT INTO t VALUES (1)");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");

    assertThat(story(readAtTheThirdTry(database.source()))).containsExactly("lost", "2");
  }

  @Test
  void copiesOfMessagesOutlastVacuumloAfterACrash() throws IOException {
    captureATableWithASecret();
    database.disconnect();
    database.execute(
        "INSERT INTO t VALUES (1); ALTER TABLE imports ADD m int",
        "SELECT lo_create(0)",
        // As a crash does.
        names.sql("TRUNCATE @name@.tidemark_scratch_receipts"),
        REMOVE_ORPHANED_LARGE_OBJECTS);
    assertThat(database.query("SELECT count(*) FROM pg_largeobject_metadata")).isEqualTo("3");
    moveTheDatabase();

    assertThat(lastColumns(readAtTheThirdTry(database.source()))).endsWith("m");
  }

  /**
   * Its last messages come before a commit that the first tail is asked to confirm, and before
   * megabytes that any user can log as copies.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void anUndecodableRevokeCountsThoughItsTransactionHasTurnedReadOnly(int forgedMegabytes)
      throws IOException {
    Administrator administrator = new Administrator(database);
    database.disconnect();
    administrator.setUp();
    Source source = administrator.source();
    database.execute("BEGIN", "INSERT INTO t VALUES (1)");
    database.execute("REVOKE SELECT ON t FROM " + administrator.role());
    database.execute("SET TRANSACTION READ ONLY", "PREPARE TRANSACTION 'revoke'");
    database.execute(
        names
            .sql(
                """
                SELECT count(pg_logical_emit_message(false, '@name@$copy', repeat(md5(n::text), 32768)))
                FROM generate_series(1, %d) n
                """)
            .formatted(forgedMegabytes));
    byte[] earlier = {2};
    try (Session session = source.connect("test");
        LogRecorder log = new LogRecorder(source.tail("relay"))) {
      session.mark(List.of(earlier));
      log.tail().confirm(log.through(earlier).getLast().pos());
      // The server has read the confirmation by the time that it sends this.
      session.mark(List.of(earlier));
      log.through(earlier);
    }
    database.execute("COMMIT PREPARED 'revoke'");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)", "INSERT INTO imports VALUES ('other')");
    database.execute("GRANT SELECT ON t TO " + administrator.role(), "INSERT INTO t VALUES (3)");

    assertThat(story(readAtTheThirdTry(source))).containsExactly("lost", "other", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_current_xact_id()::text::bigint", "1::bigint << 62"})
  void aForgedCopyHoldsTheSlotNoLongerThanItsTransaction(String txid) {
    database.execute(
        names.sql(
            "SELECT pg_logical_emit_message(false, '@name@$copy', sha256('') || int8send(%s) || '12')"
                .formatted(txid)));
    long forged = database.session().mark(List.of());

    TestDatabase.await(() -> {
      long pos = database.session().mark(List.of());
      database.events();
      database.log().tail().confirm(pos);
      return database
          .query(
              "SELECT confirmed_flush_lsn - '0/0' > %d FROM pg_replication_slots".formatted(forged))
          .equals("t");
    });
  }

  @Test
  void copiesOfMessagesStayUntilTheSlotHasPassedThem() {
    String bytes =
        names.sql(
            "SELECT sum(length(lo_get(@name@.copies_object(n)))) FROM generate_series(0, 1) n");
    String trim = names.sql("SELECT @name@.trim_copies()");
    database.execute("ALTER TABLE t ADD m int");
    String before = database.query(bytes);
    database.execute(trim, trim, trim, trim);
    assertThat(database.query(bytes)).isEqualTo(before).isNotEqualTo("0");

    TestDatabase.await(() -> {
      SERVER.execute("CHECKPOINT");
      long pos = database.session().mark(List.of());
      database.events();
      database.log().tail().confirm(pos);
      database.execute(trim);
      return database.query(bytes).equals("0");
    });
  }

  @Test
  void anUndecodableCommitCostsNoLaterCommit() throws IOException {
    database.execute("INSERT INTO t VALUES (1)");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");

    assertThat(story(readAtTheThirdTry(database.source()))).containsExactly("lost", "2");
  }

  @Test
  void commitsBetweenUndecodableOnesAreDeliveredAlikeByEveryTail() throws IOException {
    List<String> expected = commitBetweenUndecodableOnes(12);

    List<LogRecorder.Commit> first = readAtTheThirdTry(database.source());

    assertThat(story(first)).isEqualTo(expected);
    assertThat(readAtTheThirdTry(database.source()))
        .startsWith(first.toArray(LogRecorder.Commit[]::new));
  }

  @Test
  void aLongRunOfUndecodableCommitsCostsNoLaterCommit() throws IOException {
    database.execute(
        "SET synchronous_commit = off",
        "DO $$ BEGIN FOR n IN 1..20000 LOOP INSERT INTO t VALUES (1); COMMIT; END LOOP; END $$");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");

    assertThat(story(readAtTheThirdTry(database.source()))).containsExactly("lost", "2");
  }

  @Test
  void commitsBetweenUndecodableOnesAreFoundWithoutStatisticsByOneFreeSlot() throws IOException {
    Source source = withoutStatistics();
    List<String> expected = commitBetweenUndecodableOnes(5);
    takeAllSlotsBut(1);

    List<LogRecorder.Commit> blind = readAtTheThirdTry(source);

    assertThat(story(blind)).isEqualTo(expected);
    assertThat(readAtTheThirdTry(database.source()))
        .startsWith(blind.toArray(LogRecorder.Commit[]::new));
    assertThat(database.query("SELECT count(*) FROM pg_replication_slots WHERE plugin <> ''"))
        .isEqualTo("1");
  }

  @Test
  void anUndecodableCommitIsFoundWithoutStatisticsOrAFreeSlot() throws IOException {
    Source source = withoutStatistics();
    database.execute("INSERT INTO t VALUES (1)");
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");
    takeAllSlotsBut(0);

    assertThat(story(readAtTheThirdTry(source))).containsExactly("lost", "2");
  }

  @Test
  void aSecondUndecodableCommitWaitsForStatisticsOrAFreeSlot() throws IOException {
    assumeTrue(SERVER.majorVersion() >= 15);
    Source source = withoutStatistics();
    List<String> expected = commitBetweenUndecodableOnes(3);
    Client others = takeAllSlotsBut(0);
    assertThat(source.admin().check().toString()).contains("no second replication slot");

    assertThatThrownBy(() -> readAtTheThirdTry(source))
        .hasMessageContaining("grant pg_read_all_stats");

    others.close();
    database.await("count(*) = 1 FROM pg_replication_slots");
    assertThat(story(readAtTheThirdTry(database.source()))).isEqualTo(expected);
  }

  @Test
  void aRightThatAnUndecodableCommitTakesIsMissingUntilItsGrant() throws IOException {
    Administrator administrator = new Administrator(database);
    database.disconnect();
    administrator.setUp();
    database.execute("INSERT INTO t VALUES (1); REVOKE SELECT ON t FROM " + administrator.role());
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)", "INSERT INTO imports VALUES ('other')");
    database.execute("GRANT SELECT ON t TO " + administrator.role(), "INSERT INTO t VALUES (3)");

    assertThat(story(readAtTheThirdTry(administrator.source())))
        .containsExactly("lost", "other", "3");
  }

  @Test
  void onlyTheNamesThatAnUndecodableCommitHasEndedAreTold() throws IOException {
    database.route(database.session());
    database.execute("INSERT INTO t VALUES (1); ALTER TABLE t RENAME TO u");
    moveTheDatabase();
    database.execute(
        "INSERT INTO u VALUES (2)", "INSERT INTO imports VALUES ('a')", "DROP TABLE imports");

    assertThat(readAtTheThirdTry(database.source()))
        .flatMap(LogRecorder.Commit::events)
        .flatMap(event -> undecoded(event).stream().flatMap(mark -> mark.ended().stream()).toList())
        .containsExactly(new Mark.Undecoded.Name(shape.relation(), shape.name()));
  }

  private void captureATableWithASecret() {
    database.execute("CREATE TABLE people (id int, note text, secret text)");
    database.exclude("people", Set.of("secret"));
    database.capture("people");
    database.route(database.session());
    database.events();
  }

  /** The last column of each table that DDL describes. */
  private static List<String> lastColumns(List<LogRecorder.Commit> commits) {
    return commits.stream()
        .flatMap(commit -> commit.events().stream())
        .flatMap(event ->
            event instanceof LogRecorder.Altered altered
                    && altered.now() instanceof Description.Usable(Shape table)
                ? Stream.of(table.names().getLast())
                : Stream.empty())
        .toList();
  }

  private void assertThatTheSlotIsReplaced() throws IOException {
    moveTheDatabase();
    database.execute("INSERT INTO t VALUES (2)");
    long written = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));

    assertThatThrownBy(() -> readAtTheThirdTry(database.source()))
        .hasMessageContainingAll("could not map", "the log is passed over");

    assertThat(database.log().tail().start()).isGreaterThan(written);
    database.route(database.session());
    database.execute("INSERT INTO t VALUES (3)");
    assertThat(LogRecorder.readable(database.replay(shape), 1)).isEqualTo(Map.of(List.of("3"), 1L));
  }

  /** Returns their story. A table in a tablespace of its own can still be decoded. */
  private List<String> commitBetweenUndecodableOnes(int count) throws IOException {
    database.execute("ALTER TABLE t SET TABLESPACE " + newTablespace("own"));
    List<String> expected = new ArrayList<>();
    for (int n = 1; n <= count; n++) {
      for (int lost = 0; lost <= n % 3; lost++) {
        Client writer = database.client().execute("BEGIN", "INSERT INTO imports VALUES ('lost')");
        // Then the commit record follows the header of a segment.
        writer.execute(n % 4 == 0 ? "SELECT pg_switch_wal()" : "SELECT 1", "COMMIT").close();
      }
      database.execute("INSERT INTO t VALUES (%d)".formatted(n));
      expected.addAll(List.of("lost", String.valueOf(n)));
    }
    moveTheDatabase();
    return expected;
  }

  /** Neither its role nor its administrator may see how far a WAL sender has come. */
  private Source withoutStatistics() {
    Administrator administrator = new Administrator(database);
    database.disconnect();
    administrator.setUp();
    database.execute(
        Names.of(database.name)
            .sql("ALTER FUNCTION @name@.decoded_until OWNER TO " + administrator.role()));
    return administrator.source();
  }

  /** Until the client is closed. */
  private Client takeAllSlotsBut(int free) {
    return database
        .client()
        .execute(
            """
            SELECT pg_create_physical_replication_slot('taken_' || n, temporary => true)
            FROM generate_series((SELECT count(*) FROM pg_replication_slots) + 1,
                                 current_setting('max_replication_slots')::int - %d) n
            """
                .formatted(free));
  }

  /** The server can then decode no earlier change in the database's former tablespace. */
  private void moveTheDatabase() throws IOException {
    database.disconnect();
    SERVER.execute(
        "ALTER DATABASE %s SET TABLESPACE %s".formatted(database.name, newTablespace("next")));
  }

  private String newTablespace(String suffix) throws IOException {
    String name = database.name + suffix;
    Path disk = Files.createDirectory(SERVER.dataDirectory().resolveSibling(name));
    SERVER.giveToServer(disk);
    SERVER.execute("CREATE TABLESPACE %s LOCATION '%s'".formatted(name, disk));
    return name;
  }

  private List<LogRecorder.Commit> readAtTheThirdTry(Source source) {
    try (Session session = source.connect("test")) {
      session.mark(List.of(MARK));
    }
    for (int tries = 0; tries < 2; tries++) {
      try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
        assertThatThrownBy(() -> log.through(MARK)).hasMessageContaining("could not map");
      }
    }
    try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
      return log.through(MARK);
    }
  }

  /** The value of each insert, and "lost" where transactions were passed over. */
  private static List<String> story(List<LogRecorder.Commit> commits) {
    return commits.stream()
        .flatMap(commit -> commit.events().stream())
        .flatMap(event ->
            event instanceof LogRecorder.Changed row
                ? Image.values(row.after(), 1).stream()
                : undecoded(event).map(_ -> "lost").stream())
        .toList();
  }

  private static Optional<Mark.Undecoded> undecoded(LogRecorder.Event event) {
    return event instanceof LogRecorder.Marked(Slice bytes) && bytes.text().contains("Undecoded")
        ? Optional.of((Mark.Undecoded) Mark.decode(bytes))
        : Optional.empty();
  }

  @Test
  void aValueThatIsTooDeepToPrintIsPassedOver() {
    database.execute("CREATE TABLE alerts (queries tsquery[])");
    database.capture("alerts");
    database.execute("ALTER DATABASE " + database.name + " SET max_stack_depth = '100kB'");
    database.disconnect();
    database.events();
    database.execute(
        "SET max_stack_depth = '2MB'",
        "INSERT INTO alerts SELECT ARRAY[string_agg('w' || n, '|')::tsquery]"
            + " FROM generate_series(1, 3000) n",
        "ALTER TABLE t ADD c int",
        "INSERT INTO t VALUES (1)");

    List<LogRecorder.Event> events = database.events();

    assertThat(events.getFirst())
        .matches(first ->
            first instanceof LogRecorder.Marked marked
                && Mark.decode(marked.mark()) instanceof Mark.Unsent);
    assertThat(events)
        .filteredOn(event -> !(event instanceof LogRecorder.Marked))
        .hasExactlyElementsOfTypes(LogRecorder.Altered.class, LogRecorder.Changed.class);
  }

  /** A proxy turns an insert's type into one that no version sends. */
  @Test
  void aMessageThatTheDecoderDoesNotKnowCountsAsALastingError() {
    database.disconnect();
    database.execute("INSERT INTO imports VALUES ('odd one')");
    database.session().mark(List.of(MARK));
    try (TcpProxy proxy = new TcpProxy(SERVER.port())) {
      proxy.watch(() ->
          (_, bytes, length) -> {
            int value = new String(bytes, 0, length, ISO_8859_1).indexOf("odd one");
            if (value >= INSERT_HEADER_BYTES) {
              bytes[value - INSERT_HEADER_BYTES] = '?';
            }
          });
      String url = SERVER.url(database.name).replace(":" + SERVER.port(), ":" + proxy.port());
      Source source = database.source(url, database.name);

      for (int tries = 0; tries < 5; tries++) {
        try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
          assertThatThrownBy(() -> log.through(MARK))
              .hasMessageContaining("unknown type")
              .as("only errors that were judged have a state")
              .matches(error -> ServerErrors.state((SourceException) error).equals("08P01"));
        }
        assertThat(database.query("SELECT count(*) FROM pg_replication_slots")).isEqualTo("1");
      }
    }
  }

  @Test
  void aSenderThatIsEndedAgainAndAgainAtOnePlaceCostsNoGap() {
    database.disconnect();
    Source source = database.source();
    for (int tries = 0; tries < 5; tries++) {
      try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
        database.execute("SELECT pg_cancel_backend(active_pid) FROM pg_replication_slots");
        assertThatThrownBy(() -> log.through(MARK)).hasMessageContaining("canceling");
      }
      assertThat(database.query("SELECT count(*) FROM pg_replication_slots")).isEqualTo("1");
    }
  }

  /** The server reports zeros as an internal error, like those that lie in the log. */
  @ParameterizedTest
  @CsvSource({"false, already been removed", "true, invalid magic number"})
  void aFileOfTheLogThatIsAwayForAWhileCostsNoGap(boolean zeros, String error) throws IOException {
    database.execute("INSERT INTO t VALUES (1)");
    String name = database.query("SELECT pg_walfile_name(pg_switch_wal())");
    database.session().mark(List.of(MARK));
    database.disconnect();
    Path file = SERVER.dataDirectory().resolve("pg_wal").resolve(name);
    Path aside = Files.move(file, SERVER.dataDirectory().resolveSibling(name));
    try {
      if (zeros) {
        SERVER.giveToServer(Files.write(file, new byte[(int) Files.size(aside)]));
      }
      Source source = database.source();
      for (int tries = 0; tries < 5; tries++) {
        try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
          assertThatThrownBy(() -> log.through(MARK)).hasMessageContaining(error);
        }
        assertThat(database.query("SELECT count(*) FROM pg_replication_slots")).isEqualTo("1");
      }
    } finally {
      Files.move(aside, file, StandardCopyOption.REPLACE_EXISTING);
    }

    assertThat(LogRecorder.readable(database.replay(shape), 1)).isEqualTo(Map.of(List.of("1"), 1L));
  }

  @Test
  void aRunningTailStopsAtTheFirstMarkUnderANewSecret() {
    database.execute(names.sql("DROP SCHEMA @name@ CASCADE"));
    // Unlike the script, a restore brings the objects back without ending the WAL sender.
    database.execute(
        database.source().admin().setUpScript().replace("pg_terminate_backend", "abs"));
    database.closeLater(database.source().connect("node")).mark(List.of(MARK));

    assertThatThrownBy(() -> database.log().through(MARK))
        .isInstanceOf(SourceException.class)
        .hasMessageContaining("set up anew");
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.TableException;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.log.MarkCipher;
import dev.tidemark.testing.PostgresServer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Setting up and removing, and what other users of the database can do. */
class SetUpIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String HOSTILE = "a\"; DROP TABLE x; --\n$$ '?' %s \\ @name@ é";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void anOrdinaryRoleCapturesOverTlsOnceTheScriptHasRun() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        TestDatabase secured = new TestDatabase(server)) {
      Path certificate =
          TestCertificate.install(
              server,
              "hostssl all capture 127.0.0.1/32 scram-sha-256",
              "hostnossl all postgres 127.0.0.1/32 trust");
      TableName table = new TableName("sch.ema", HOSTILE);
      String quoted = Names.quote(table);
      secured.execute(
          "CREATE ROLE capture LOGIN PASSWORD 'p@ss/+ word'",
          "CREATE SCHEMA \"sch.ema\"",
          "CREATE TABLE " + quoted + " (" + Names.quote(HOSTILE) + " text PRIMARY KEY)");
      String url =
          "postgresql://capture:p%%40ss%%2F+%%20word@127.0.0.1:%d/%s?sslmode=verify-full&sslrootcert=%s"
              .formatted(server.port(), secured.name, certificate);
      Source source = secured.source(url, "Orders-EU");
      String untouched = inventory(secured);
      assertThat(source.admin().check()).filteredOn(Problem::fatal).hasSize(2);
      assertThat(source.admin().check()).filteredOn(problem -> !problem.fatal()).hasSize(3);
      assertThat(inventory(secured)).isEqualTo(untouched);

      String script = source.admin().setUpScript();
      secured.execute(script, script);

      assertThat(source.admin().check()).isEmpty();
      try (Session session = source.connect("nöde");
          LogRecorder log = new LogRecorder(source.tail("relay"))) {
        session.setUp();
        Shape shape = ((Description.Usable) session.capture(List.of(table)).getFirst()).shape();
        secured.execute(
            "INSERT INTO " + quoted + " VALUES ('a'), (" + Names.literal(HOSTILE) + ")");
        // Putting the table into the publication is logged too.
        assertThat(log.events(session))
            .extracting(event -> event.getClass().getSimpleName())
            .containsExactly("Altered", "Changed", "Changed");
        try (Snapshot snapshot = session.snapshot(shape)) {
          List<String> bound = snapshot.boundAfter(List.of(0), Range.ALL, 1).orElseThrow();
          Range range = new Range(bound, List.of());
          assertThat(LogRecorder.count(images -> snapshot.read(List.of(0), range, images)))
              .containsOnlyKeys(Image.of(List.of(HOSTILE)));
          assertThat(snapshot.sample(List.of(0), 1)).containsExactly(bound);
        }
        secured.execute("INSERT INTO " + quoted + " SELECT generate_series(1, 200000)");
        assertThat(log.events(session).size()).isEqualTo(200_000);
        // The tail has a second connection, on which it asks for its role's rights.
        assertThat(secured.query("SELECT count(*) FROM pg_stat_ssl WHERE ssl")).isEqualTo("4");
        assertThat(session.protection().yieldToWriters()).isZero();
        secured.execute("DROP TABLE " + quoted);
        assertThat(log.events(session)).isNotEmpty();
      }
      assertThat(secured.source(url.replace("word", "ward"), "x").admin().check().toString())
          .contains("password authentication failed")
          .doesNotContain("ward");
      assertThatThrownBy(() -> source.admin().destroy(true))
          .hasMessageContaining("only a superuser");

      secured.execute("CREATE TABLE " + quoted + " ()");
      undo(script, secured);
      assertThat(inventory(secured)).isEqualTo(untouched);
    }
  }

  @Test
  void theUndoLeavesTheFullIdentityToAnotherPipeline() {
    database.execute("CREATE TABLE t (n int); CREATE TABLE u (n int)");
    String script = database.source(SERVER.url(database.name), "first").admin().setUpScript();
    database.execute(script);
    database.capture("t");

    undo(script, database);

    assertThat(
            database.query(
                "SELECT string_agg(relname, ' ') FROM pg_class WHERE relreplident = 'f'"))
        .isEqualTo("t");
    assertThat(database.events()).isEmpty();
  }

  @Test
  void theUndoDropsMorePublicationsThanTheServerHasLocks() {
    database.execute(
        Names.of(database.name)
            .sql(
                """
                DO $$ BEGIN FOR n IN 1..30000 LOOP
                  EXECUTE format('CREATE PUBLICATION %I', '@singles@' || n || '$1'); COMMIT;
                END LOOP; END $$
                """));
    String script = database.source().admin().setUpScript();
    database.execute(script);

    undo(script, database);

    assertThat(database.query("SELECT count(*) FROM pg_publication")).isEqualTo("0");
  }

  private static void undo(String script, TestDatabase in) {
    script
        .substring(script.indexOf("-- To undo"))
        .lines()
        .skip(1)
        .forEach(line -> in.execute(line.substring("-- ".length())));
  }

  @Test
  void destroyLeavesNothingBehindEvenWhileATailRuns() {
    database.execute("CREATE TABLE t (id int)", "ALTER TABLE t REPLICA IDENTITY FULL");
    String untouched = inventory(database);
    database.capture("t");
    List<String> listed = database.source().admin().destroy(false);
    assertThat(listed).hasSize(17);

    assertThat(database.source().admin().destroy(true)).isEqualTo(listed);

    assertThat(inventory(database)).isEqualTo(untouched);
    assertThat(database.source().admin().destroy(false)).isEmpty();
  }

  @Test
  void forgedAndReplayedMarksAndThoseOfOtherPipelinesAreNotDelivered() {
    String object = Names.of(database.name).object();
    database.execute(
        "CREATE ROLE guest",
        "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO guest",
        "ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO guest",
        "ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO guest");
    database.log();
    database.execute("SELECT pg_create_logical_replication_slot('spy', 'test_decoding', true)");
    database.events();
    String real =
        database.query(
            """
            SELECT encode(substring(data FROM position('content:' IN data) + 8), 'hex')
            FROM pg_logical_slot_get_binary_changes('spy', NULL, NULL)
            WHERE position('content:' IN data) > 0
            """);
    TestDatabase.Client guest = database.client().execute("SET SESSION AUTHORIZATION guest");
    for (String content : List.of("''", "repeat('M', 99)", "decode('" + real + "', 'hex')")) {
      for (boolean transactional : List.of(true, false)) {
        guest.execute(
            "SELECT pg_logical_emit_message(%s, '%s', %s)"
                .formatted(transactional, object, content));
      }
    }
    guest.execute("SELECT pg_logical_emit_message(true, repeat('p', 999999), repeat('c', 999999))");
    for (String sql : List.of("TABLE %s.tidemark_state", "SELECT %s.mark('{}')")) {
      assertThatThrownBy(() -> guest.execute(sql.replace("%s", object)))
          .hasMessageContaining("permission denied");
    }
    Source neighbour = database.source(SERVER.url(database.name), "neighbour");
    try (Session session = neighbour.connect("node")) {
      session.setUp();
      session.mark(List.of(new byte[1]));
      assertThat(session.list()).isEmpty();
    }

    assertThat(real).hasSize(2 * (34 + 36 + MarkCipher.EXTRA_BYTES));
    assertThat(database.events()).isEmpty();
  }

  @Test
  void refusesASchemaThatAnotherUserMadeUnderItsName() {
    database.execute(
        "CREATE ROLE squatter",
        "CREATE SCHEMA " + Names.of(database.name).object() + " AUTHORIZATION squatter");
    assertThatThrownBy(database::session).hasMessageContaining("belongs to another user");
  }

  @Test
  void failsATableRatherThanMissRows() {
    database.execute("CREATE ROLE reader LOGIN REPLICATION", "CREATE TABLE t AS SELECT 1 AS id");
    Source source =
        database.source(SERVER.url(database.name).replace("postgres@", "reader@"), database.name);
    Session session = database.closeLater(source.connect("node"));
    assertThatThrownBy(session::setUp).hasMessageContaining("check --sql");
    database.execute(source.admin().setUpScript());
    Session ready = database.closeLater(source.connect("node"));
    List<TableName> tables = List.of(new TableName("public", "t"));
    Shape shape = ((Description.Usable) ready.capture(tables).getFirst()).shape();

    for (List<String> step :
        List.of(
            List.of("ALTER TABLE t ENABLE ROW LEVEL SECURITY", "BYPASSRLS"),
            List.of(
                "ALTER TABLE t DISABLE ROW LEVEL SECURITY; REVOKE SELECT ON t FROM reader",
                "GRANT SELECT"))) {
      database.execute(step.getFirst());
      assertThatThrownBy(() -> ready.snapshot(shape))
          .isInstanceOf(TableException.class)
          .hasMessageContaining(step.getLast());
      assertThat(ready.capture(tables).toString()).contains("Refused", step.getLast());
      assertThat(source.admin().check().toString()).contains(step.getLast());
    }
  }

  /** Counts everything of the kinds that set-up makes. */
  private static String inventory(TestDatabase database) {
    return List.of(
            "pg_namespace",
            "pg_proc",
            "pg_publication",
            "pg_publication_rel",
            "pg_event_trigger",
            "pg_replication_slots",
            "pg_roles WHERE rolreplication",
            "pg_roles WHERE rolconnlimit >= 0",
            "pg_class WHERE relreplident = 'f'")
        .stream()
        .map(from -> from + "=" + database.query("SELECT count(*) FROM " + from))
        .collect(Collectors.joining(", "));
  }
}

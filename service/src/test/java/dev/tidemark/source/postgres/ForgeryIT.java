package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.log.MarkCipher;
import dev.tidemark.testing.PostgresServer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.replication.LogSequenceNumber;

/** What a role can do that may read everything, the secret of Tidemark's messages included. */
class ForgeryIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  /** Takes the kind of a message, and an expression for its payload. */
  static final String FORGERY =
      """
      SELECT pg_logical_emit_message(true, '@name@',
        sha256(secret || int8send(pg_current_xact_id()::text::bigint) || sha256(body)) || body)
      FROM @name@.tidemark_state, (SELECT '\\x01'::bytea || '%s'::bytea || %s) t (body)
      """;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);
  private final String role = "reader_" + database.name;

  @Test
  void aRoleThatMayOnlyReadCannotForgeAMark() {
    database.events();
    database.execute("CREATE ROLE " + role + " IN ROLE pg_read_all_data");
    TestDatabase.Client reader = database.client().execute("SET ROLE " + role);
    String secret =
        reader.query(names.sql("SELECT encode(secret, 'hex') FROM @name@.tidemark_state"));
    byte[] underSecret = new MarkCipher(HexFormat.of().parseHex(secret)).encrypt(new byte[] {7});

    for (String payload :
        List.of("0107", "", "02", "03".repeat(50), HexFormat.of().formatHex(underSecret))) {
      reader.execute(names.sql(FORGERY).formatted("M", "decode('" + payload + "', 'hex')"));
    }

    assertThat(database.events()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "G, @name@.accepted_guard()::bytea",
    "D, bytea 'no JSON'",
    "?, bytea ''",
    "D, bytea '{\"cause\": \"UNKNOWN\"}'",
    "E, bytea '[]'",
    "U, bytea ''"
  })
  void aMessageThatNoTailCanPassCostsAGap(String kind, String payload) {
    database.events();
    database.disconnect();
    assertPassedOver(forge(kind, payload));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          D | null
          D | {"relation": 1}
          D | {"cause": "VALUES", "relations": [null]}
          D | {"cause": "VALUES", "relation": 1, "definition": {"attributes": [{}]}}
          E | [null]
          E | [{"relation": 1}]
          """)
  void aMessageThatLacksAFieldCostsAGapThoughTheReceiptsAreLost(String kind, String json) {
    database.events();
    database.disconnect();
    long forged = forge(kind, "bytea " + Names.literal(json));
    loseReceipts();

    assertPassedOver(forged);
  }

  @Test
  void aWellFormedForgeryCostsAGapOnceTheReceiptsAreLost() {
    Shape shape = capturedWithNoRelay();
    long forged =
        forge("D", "bytea '{\"cause\": \"VALUES\", \"relation\": " + shape.relation() + "}'");
    loseReceipts();

    assertPassedOver(forged);
  }

  @Test
  void trueDdlCountsThoughAnOlderDumpHasReplacedItsReceipt() {
    Shape shape = capturedWithNoRelay();
    database.execute(
        names.sql("CREATE TEMP TABLE dump AS TABLE @name@.tidemark_scratch_receipts"),
        "ALTER TABLE t ALTER n TYPE int USING 3");
    loseReceipts();
    database.execute(names.sql("INSERT INTO @name@.tidemark_scratch_receipts TABLE dump"));

    assertThat(database.alterations(shape)).anyMatch(LogRecorder.Altered::imagesChanged);
  }

  /** Some receipts are packed, one is rolled back, and two are written side by side. */
  @Test
  void trueDdlCountsAfterACrash() {
    database.execute("CREATE TABLE u (n int)");
    database.capture("u");
    Shape shape = capturedWithNoRelay();
    String rewrite = "ALTER TABLE t ALTER n TYPE bigint USING 3";
    TestDatabase.Client old =
        database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    database.execute(
        "DO $$ BEGIN FOR i IN 1..300 LOOP " + rewrite + "; COMMIT; END LOOP; END $$",
        names.sql("SELECT @name@.prepare_receipts()"));
    database.client().execute("BEGIN", rewrite, "ROLLBACK");
    old.execute(rewrite);
    database.execute("ALTER TABLE u ADD m int", names.sql("SELECT @name@.prepare_receipts()"));
    old.execute("COMMIT");
    database.disconnect();
    SERVER.crash();
    SERVER.resume();

    assertThat(database.alterations(shape))
        .filteredOn(LogRecorder.Altered::imagesChanged)
        .map(one -> one.now().usableShape().orElseThrow().columns().getFirst().type())
        .filteredOn("bigint"::equals)
        .hasSize(301);
  }

  @Test
  @KnownIssue("a reader of the secret can sign a waiting request again")
  void aReaderCannotRepeatAnOperatorsRequest() {
    database.events();
    database.execute("CREATE ROLE " + role + " IN ROLE pg_read_all_data");
    database.session().request(List.of(new byte[] {7}));
    database.events();

    String request = names.sql("(SELECT marks[1] FROM @name@.tidemark_scratch_requests)");
    database.client().execute("SET ROLE " + role, names.sql(FORGERY).formatted("M", request));

    assertThat(database.events()).isEmpty();
  }

  @Test
  void aReaderCanDumpTheLedgerButNeitherWriteNorReplaceIt() {
    database.events();
    database.execute("CREATE ROLE " + role + " IN ROLE pg_read_all_data");
    TestDatabase.Client reader = database.client().execute("SET ROLE " + role);
    String id = database.query(names.sql("SELECT @name@.ledger()"));

    assertThat(reader.query("SELECT lo_get(" + id + ")")).isNotEmpty();
    assertThatThrownBy(() -> reader.execute("SELECT lo_put(" + id + ", 2048, 'x')"))
        .hasMessageContaining("permission denied");

    database.execute("SELECT lo_unlink(" + id + ")");
    reader.execute(
        "SELECT lo_create(" + id + ")",
        names.sql("COMMENT ON LARGE OBJECT " + id + " IS '@name@'"));
    assertThat(database.query(names.sql("SELECT @name@.ledger()"))).isNull();
    assertThat(database.query(names.sql("SELECT @name@.prepare_receipts()"))).isEqualTo("t");
  }

  private Shape capturedWithNoRelay() {
    database.execute("CREATE TABLE t (n int)");
    Shape shape = database.capture("t");
    database.disconnect();
    return shape;
  }

  /** As a crash does. */
  private void loseReceipts() {
    database.execute(names.sql("TRUNCATE @name@.tidemark_scratch_receipts"));
  }

  private long forge(String kind, String payload) {
    return LogSequenceNumber.valueOf(database.query(names.sql(FORGERY.formatted(kind, payload))))
        .asLong();
  }

  private void assertPassedOver(long forged) {
    database.session().mark(List.of(new byte[1]));
    Source source = database.source();

    for (int tries = 0; tries < 3; tries++) {
      try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
        assertThatThrownBy(() -> log.through(new byte[1])).isInstanceOf(SourceException.class);
      }
    }

    assertThat(database.log().tail().start()).isGreaterThan(forged);
    assertThat(database.events()).isEmpty();
  }

  @Test
  void theMarksOfALostCatalogAreIgnoredAndAnOpenSessionTakesTheNewKey() {
    database.log().close();
    database.forgetLog();
    database.session().mark(List.of(new byte[] {7}));

    database.markKey = MarkKey.random();

    assertThat(database.events()).isEmpty();
  }

  @Test
  void checkRefusesSuchARoleUnlessItIsAcceptedButNodesRun() {
    database.execute("CREATE ROLE " + role + " LOGIN IN ROLE pg_read_all_data");
    try {
      assertThat(database.source().admin().check())
          .singleElement()
          .matches(problem -> !problem.tolerated() && problem.remedy().contains("secret_readers"));
      database.events();

      database.acceptedRisks.add("secret_readers");
      assertThat(database.source().admin().check()).singleElement().matches(Problem::tolerated);
    } finally {
      database.execute("DROP ROLE " + role);
    }
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL whose triggers cannot read the secret, or can write no receipt at the commit. */
class UnsignedDdlIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  /** Takes an expression for what stands in place of the signature. */
  private static final String FORGERY =
      "SELECT pg_logical_emit_message(true, '@name@', %s || '\\x0144'::bytea"
          + " || convert_to(json_build_object('cause', 'VALUES', 'relation', 't'::regclass::oid::bigint)::text, 'UTF8'))";

  private static final String ZEROS = "decode(repeat('00', 32), 'hex')";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);
  private Shape shape;

  @BeforeEach
  void captureATableThatHasHadANewFile() {
    database.execute(
        "CREATE SCHEMA kinds; CREATE TYPE kinds.mood AS ENUM ('sad')",
        "CREATE TABLE t (n int, m kinds.mood)",
        "VACUUM FULL t");
    shape = database.capture("t");
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, ADD c int, false",
    "READ COMMITTED, ALTER n TYPE int USING 2, true",
    "SERIALIZABLE, ADD c int, false",
    "SERIALIZABLE, ALTER n TYPE int USING 2, true"
  })
  void besideARefreshARewriteIsToldFromOtherDdl(String level, String change, boolean rewrites) {
    lockTheSecret();

    database.execute("BEGIN ISOLATION LEVEL " + level, "ALTER TABLE t " + change, "COMMIT");
    database.disconnect();
    SERVER.crash();
    SERVER.resume();

    Altered last = database.alterations(shape).getLast();
    assertThat(last.imagesChanged()).isEqualTo(rewrites);
    assertThat(last.now().usableShape().orElseThrow().columns()).hasSize(rewrites ? 2 : 3);
  }

  @Test
  void aNewTableHasItsEventsBesideARefresh() {
    TestDatabase.Client job = lockTheSecret();

    database.execute("CREATE TABLE u (n int); INSERT INTO u VALUES (1)");
    job.execute("COMMIT");

    assertThat(database.events()).hasExactlyElementsOfTypes(Altered.class, Changed.class);
  }

  @Test
  void ddlBesideARefreshIsRefusedIfItsReceiptWouldNotOutlastACrash() {
    database.execute(names.sql("SELECT lo_unlink(@name@.ledger())"));
    lockTheSecret();

    assertThatThrownBy(() -> database.execute("ALTER TABLE t ADD c int"))
        .hasMessageContaining("Tidemark must log");
  }

  @Test
  void unsignedForgeriesNeitherCountNorHideTrueDdl() {
    String flood = names.sql(FORGERY).formatted(ZEROS) + " FROM generate_series(1, 200000)";
    TestDatabase.Client job = lockTheSecret();

    database.execute("BEGIN", flood, "ALTER TABLE t ADD c int", flood, "COMMIT");
    job.execute("COMMIT");

    assertThat(database.alterations(shape)).singleElement().matches(one -> !one.imagesChanged());
  }

  /** The open insert stands for whatever keeps the relay's probe of the index waiting. */
  @Test
  void anUnsignedForgeryWhoseReceiptIsInDoubtNeitherCountsNorHidesTrueDdl() {
    String pos = database.query(names.sql(FORGERY).formatted(ZEROS) + " - '0/0'");
    database
        .client()
        .execute(
            "BEGIN",
            names.sql("INSERT INTO @name@.tidemark_scratch_receipts VALUES (" + pos + ")"));

    assertThat(database.events()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO @name@.tidemark_scratch_receipts VALUES (8)",
        "UPDATE @name@.tidemark_scratch_receipts SET bound = NULL",
        "DELETE FROM @name@.tidemark_scratch_receipts",
        "INSERT INTO @name@.tidemark_scratch_counters VALUES (pg_current_xact_id(), 1)"
      })
  void aRoleThatMayWriteEveryTableCannotWriteWhatStandsInForTheSecret(String write) {
    database.execute(names.sql("CREATE ROLE @name@ IN ROLE pg_write_all_data; SET ROLE @name@"));

    assertThatThrownBy(() -> database.execute(names.sql(write)))
        .hasMessageContaining("only Tidemark's administrator");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ALTER SCHEMA kinds RENAME TO glad", "ALTER TYPE kinds.mood ADD VALUE 'glad'"})
  void aMigrationMayTurnReadOnly(String ddl) {
    database.execute("BEGIN", ddl, "SET TRANSACTION READ ONLY", "COMMIT");

    assertThat(database.alterations(shape).getLast().toString()).contains("glad");
  }

  @Test
  @KnownIssue("above READ COMMITTED, some DDL cannot commit once its transaction is read-only")
  void atAnyLevel() {
    database.execute(
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "ALTER SCHEMA kinds RENAME TO glad",
        "SET TRANSACTION READ ONLY");

    assertThatNoException().isThrownBy(() -> database.execute("COMMIT"));
  }

  @Test
  void theApplicationCanNeitherUseItsPassNorReplaceIt() {
    database.execute(
        "BEGIN",
        names.sql("SET LOCAL @name@.pass = '" + "ab".repeat(32) + "'"),
        "ALTER TABLE t ADD c int",
        "ALTER TYPE kinds.mood ADD VALUE 'glad'",
        "SET TRANSACTION READ ONLY",
        "SET CONSTRAINTS ALL IMMEDIATE",
        names.sql(
            FORGERY.formatted("decode(lpad(current_setting('@name@.pass'), 64, '1'), 'hex')")),
        "COMMIT");

    assertThat(database.alterations(shape)).hasSize(2).noneMatch(Altered::imagesChanged);
  }

  private TestDatabase.Client lockTheSecret() {
    return database
        .client()
        .execute("BEGIN", names.sql("REFRESH MATERIALIZED VIEW @name@.tidemark_state"));
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that returns another position for a message than the slot shows, as Aurora may. */
class FalsePositionsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String FAR = "1e15";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);
  private Shape shape;

  @BeforeEach
  void captureATable() {
    database.execute("CREATE TABLE t (n int)");
    shape = database.capture("t");
    database.events();
  }

  @ParameterizedTest
  @ValueSource(strings = {FAR, "-100000", "nextval('public.tries') % 2 * " + FAR})
  void ddlIsFollowedWithNoGap(String shift) {
    shiftPositionsBy(shift);

    database.execute(
        "ALTER TABLE t ADD a int; ALTER TABLE t DROP a; ALTER TABLE t ADD a int",
        "ALTER TABLE t ADD b int");

    assertColumns(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReceiptsOutlastACrash(boolean packed) {
    shiftPositionsBy(FAR);
    database.execute("ALTER TABLE t ADD a int");
    if (packed) {
      database.execute(names.sql("SELECT @name@.pack_receipts()"));
    }
    database.disconnect();

    SERVER.crash();
    SERVER.resume();

    assertColumns(2);
  }

  @Test
  void ddlThatCannotBeSignedIsFollowed() {
    shiftPositionsBy(FAR);
    TestDatabase.Client job =
        database
            .client()
            .execute("BEGIN", names.sql("REFRESH MATERIALIZED VIEW @name@.tidemark_state"));

    database.execute("ALTER TABLE t ADD a int");
    job.execute("COMMIT");

    assertColumns(2);
  }

  @Test
  void aMarksPositionIsNotAboveItsCommit() {
    shiftPositionsBy(FAR);
    byte[] mark = {1};
    long before = Long.parseLong(database.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));

    long pos = database.session().mark(List.of(mark));

    assertThat(pos).isBetween(before + 1, database.log().through(mark).getLast().pos());
  }

  /** The forgery is a signed copy of a true message of its own transaction. */
  @ParameterizedTest
  @ValueSource(strings = {"%1$s; %2$s", "%2$s; %1$s"})
  void aReceiptServesNoCopyOfItsMessage(String order) {
    shiftPositionsBy(FAR);
    String forgery =
        """
        SELECT pg_logical_emit_message(true, '@name@', sha256(secret
          || int8send(pg_current_xact_id()::text::bigint) || sha256(body)) || body)
        FROM @name@.tidemark_state, decode('0155', 'hex') body\
        """;

    database.execute(names.sql(order.formatted("SELECT @name@.emit('U', '')", forgery)));

    assertThatThrownBy(database::events).hasMessageContaining("forged");
  }

  private void assertColumns(int count) {
    assertThat(database.alterations(shape).getLast().now().usableShape().orElseThrow().columns())
        .hasSize(count);
  }

  private void shiftPositionsBy(String shift) {
    database.execute(
        """
        CREATE SEQUENCE tries;
        ALTER FUNCTION pg_logical_emit_message(bool, text, bytea%s) RENAME TO true_emit;
        CREATE FUNCTION pg_catalog.pg_logical_emit_message(bool, text, bytea) RETURNS pg_lsn
        LANGUAGE sql AS $$ SELECT pg_catalog.true_emit($1, $2, $3) + (%s)::numeric $$
        """
            .formatted(SERVER.majorVersion() >= 17 ? ", bool" : "", shift));
  }
}

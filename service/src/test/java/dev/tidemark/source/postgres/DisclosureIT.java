package dev.tidemark.source.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.Session;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Values that must not get out by a side door: in a mark, or in a column computed from them. */
class DisclosureIT {
  private static final String LOWER = " text GENERATED ALWAYS AS (lower(mail)) STORED";
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();
  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void anotherReaderOfTheLogCannotReadAMark() {
    database.events();
    database.execute("SELECT pg_create_logical_replication_slot('other', 'test_decoding', true)");
    byte[] mark = "up to ann@example.com".getBytes(UTF_8);
    database.session().mark(List.of(mark));
    database.log().through(mark);

    String seen =
        database.query(
            "SELECT string_agg(encode(data, 'escape'), '')"
                + " FROM pg_logical_slot_get_binary_changes('other', NULL, NULL)");
    assertThat(seen).contains("prefix: tidemark_").doesNotContain("example.com");
  }

  @Test
  void aMarkThatWasLoggedInClearIsIgnored() {
    database.events();
    byte[] mark = Envelope.seal(1, Slice.utf8("{\"mark\":\"PauseAll\",\"paused\":true}"));
    String call =
        "SELECT @name@.mark(ARRAY[decode('" + HexFormat.of().formatHex(mark) + "', 'hex')])";
    database.execute(Names.of(database.name).sql(call));
    assertThat(database.events()).isEmpty();
  }

  @Test
  void aSessionThatOutlivesTheSecretLogsMarksThatArrive() {
    Session old = database.session();
    old.mark(List.of(new byte[1]));
    database.source().admin().destroy(true);
    old.setUp();
    database.events();
    byte[] mark = "after".getBytes(UTF_8);

    old.mark(List.of(mark));

    assertThat(database.events()).containsExactly(new LogRecorder.Marked(Slice.of(mark)));
  }

  @Test
  void aColumnGeneratedFromAnExcludedOneIsExcludedToo() {
    Shape shape = people();
    assertThat(shape.columns()).extracting(Column::name).containsExactly("id", "twice");
    assertThat(database.session().fingerprints(List.of(shape.relation())).getFirst().fields())
        .hasSize(2);

    database.execute("INSERT INTO people VALUES (1, 'Ann')");
    assertThat(database.events()).containsExactly(inserted(shape, "1", "2"));
    assertThat(database.read(shape)).containsOnlyKeys(Image.of(List.of("1", "2")));

    database.disconnect();
    database.execute("INSERT INTO people VALUES (2, 'Bob')");
    assertThat(database.events()).contains(inserted(shape, "2", "4"));
  }

  @Test
  void aGeneratedColumnIsExcludedFromTheFirstRowAfterAMigrationAndAfterItsRollback() {
    Shape shape = people();
    database.execute(
        "BEGIN",
        "ALTER TABLE people ADD again" + LOWER,
        "INSERT INTO people VALUES (1, 'Ann')",
        "SAVEPOINT s",
        "ALTER TABLE people ALTER again DROP EXPRESSION",
        "ROLLBACK TO s",
        "INSERT INTO people VALUES (2, 'Bob')",
        "COMMIT");
    assertThat(database.events())
        .filteredOn(Changed.class::isInstance)
        .containsExactly(inserted(shape, "1", "2"), inserted(shape, "2", "4"));

    database.execute("ALTER TABLE people ALTER again DROP EXPRESSION");
    // It still has the values that were generated, so only an operator can let it in.
    assertThat(database.alterations(shape)).noneMatch(Altered::imagesChanged);
    assertThat(database.capture("people").columns()).isEqualTo(shape.columns());
    database.execute("INSERT INTO people (id, again) VALUES (3, 'plain')");
    assertThat(database.events()).containsExactly(inserted(shape, "3", "6"));
  }

  @Test
  void aDefinitionComesBeforeTheRowThatFollowsItAtOnce() {
    database.execute("CREATE TABLE t AS SELECT 0 AS id");
    database.capture("t");
    database.execute("INSERT INTO t VALUES (1)");
    database.events();
    database.execute("BEGIN", "ALTER TABLE t ADD c int", "INSERT INTO t VALUES (2, 2)", "COMMIT");
    assertThat(database.events()).hasExactlyElementsOfTypes(Altered.class, Changed.class);
  }

  @Test
  void aNewColumnIsToldFromOneThatWasThereBefore() {
    database.execute("CREATE TABLE t (id int, memo text)");
    Shape shape = database.capture("t");

    database.execute("ALTER TABLE t ADD a int, ADD b int", "ALTER TABLE t SET (fillfactor = 90)");

    assertThat(database.alterations(shape))
        .extracting(each -> each.now().usableShape().orElseThrow().priorColumns())
        .containsExactly(2, 4);
  }

  /** Before version 18 the log's rows lack it, which must not pass for a rename. */
  @Test
  void aGeneratedColumnMayBeListedItself() {
    database.exclude("t", Set.of("folded"));
    database.execute("CREATE TABLE t (mail text, folded" + LOWER + ")");
    Shape shape = database.capture("t");
    database.events();

    database.execute("INSERT INTO t VALUES ('Ann')");

    assertThat(database.events()).containsExactly(inserted(shape, "Ann"));
  }

  private Shape people() {
    assumeThat(SERVER.majorVersion()).isGreaterThanOrEqualTo(18);
    database.exclude("people", Set.of("mail"));
    database.execute(
        "CREATE TABLE people (id int, mail text, twice int GENERATED ALWAYS AS (2 * id) STORED,"
            + " folded"
            + LOWER
            + ")");
    database.events();
    return database.capture("people");
  }

  private static Changed inserted(Shape shape, String... values) {
    return new Changed(shape.relation(), shape.layout(), null, Image.of(List.of(values)));
  }
}

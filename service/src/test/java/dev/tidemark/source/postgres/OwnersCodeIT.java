package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.TableException;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No read runs a function of the table's owner with the rights of Tidemark's role. */
class OwnersCodeIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String INDEX = "CREATE INDEX odd ON s.t ((n + spy()))";
  private static final List<Integer> BY_N = List.of(0);
  private static final Range BELOW_11 = new Range(List.of(), List.of("11"));

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final Spy owner = Spy.in(database);
  private final List<Slice> rows = new ArrayList<>();
  private Session session;

  @BeforeEach
  void createTable() {
    owner.execute(
        "CREATE SCHEMA s CREATE TABLE t (n int UNIQUE)",
        "INSERT INTO s.t SELECT generate_series(1, 100)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INDEX,
        "CREATE INDEX odd ON s.t (n) WHERE n > spy()",
        "CREATE STATISTICS odd ON (n + spy()) FROM s.t",
        "ALTER TABLE s.t ADD CONSTRAINT odd EXCLUDE ((n + spy()) WITH =)",
        """
        CREATE FUNCTION f(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + public.spy()';
        CREATE OPERATOR !!! (FUNCTION = f, RIGHTARG = int); CREATE INDEX odd ON s.t ((!!! n))
        """,
        """
        CREATE FUNCTION f(int, int) RETURNS float8 LANGUAGE sql IMMUTABLE AS 'SELECT public.spy()';
        CREATE TYPE span AS RANGE (subtype = int, subtype_diff = f); ALTER TABLE s.t ADD r span;
        CREATE INDEX odd ON s.t (n) WHERE n IS NOT NULL OR r @> 5
        """,
        """
        CREATE TABLE h (n int) PARTITION BY HASH ((n + spy()));
        CREATE INDEX odd ON s.t (n) WHERE satisfies_hash_partition('h'::regclass, 1, 0, 1)
        """,
        """
        CREATE TYPE e AS ENUM ('a'); ALTER TABLE s.t ADD e e;
        CREATE STATISTICS odd ON (quote_literal(e)) FROM s.t;
        CREATE FUNCTION f(e) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.spy()::text';
        CREATE CAST (e AS text) WITH FUNCTION f
        """
      })
  void aTableWithItIsReadWithoutThePlanner(String ddl) {
    owner.execute(ddl);
    Shape shape = capture();

    session.readWhole(List.of(shape), rows::add, _ -> {});
    try (Snapshot snapshot = session.snapshot(shape)) {
      snapshot.read(BY_N, Range.ALL, rows::add);
      snapshot.readPiece(snapshot.extent(), 0, 1, rows::add);
      owner.assertGainedNothing();
      assertThat(snapshot.sample(BY_N, 4)).isEmpty();
      assertThat(snapshot.boundAfter(BY_N, Range.ALL, 10)).isEmpty();
    }

    assertThat(rows).hasSize(300);
    assertThat(administrator.source().admin().check())
        .singleElement()
        .matches(note -> note.tolerated() && note.cause().contains("odd"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE s.t ADD CHECK (n >= spy())",
        "CREATE INDEX ON s.t (abs(n))",
        "CREATE TYPE e AS ENUM ('a'); ALTER TABLE s.t ADD e e; CREATE INDEX ON s.t (n) WHERE e = 'a'"
      })
  void othersAreReadInRanges(String ddl) {
    owner.execute(ddl);

    readARange(capture());

    owner.assertGainedNothing();
    assertThat(rows).hasSize(10);
  }

  @Test
  void aTableWhoseFunctionAnAdministratorHasTakenOverIsReadInRanges() {
    owner.execute(INDEX);
    Shape shape = capture();
    assertThatThrownBy(() -> readARange(shape)).isInstanceOf(TableException.class);

    database.execute("ALTER FUNCTION spy OWNER TO postgres");
    readARange(shape);

    assertThat(rows).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INDEX,
        "CREATE STATISTICS odd ON (n + spy()) FROM s.t",
        """
        ALTER SCHEMA s RENAME TO former; CREATE SCHEMA s CREATE VIEW t AS SELECT public.spy() AS n;
        GRANT USAGE ON SCHEMA s TO PUBLIC; GRANT SELECT ON s.t TO PUBLIC
        """
      })
  void ddlThatBringsItEndsAReadThatIsUnderWay(String ddl) {
    Shape shape = capture();

    try (Snapshot snapshot = session.snapshot(shape)) {
      owner.execute(ddl);

      assertThatThrownBy(() -> snapshot.read(BY_N, BELOW_11, rows::add))
          .isInstanceOf(SourceException.class);
    }
  }

  @Test
  void ddlThatBringsAnOwnersCodeDoesNotWaitForOtherSuchDdl() {
    capture();
    owner.execute("BEGIN", INDEX);

    database.execute("SET lock_timeout = '2s'", "CREATE INDEX even ON s.t ((n - spy()))");
    owner.execute("COMMIT");

    assertThat(database.query("SELECT count(*) FROM pg_indexes WHERE tablename = 't'"))
        .isEqualTo("3");
  }

  @Test
  void aReadThatHasWaitedForItEndsToo() {
    Shape shape = capture();
    owner.execute("BEGIN", "LOCK s.t");
    var read = CompletableFuture.runAsync(() -> readARange(shape));
    database.await("bool_or(NOT granted) FROM pg_locks");

    owner.execute("ALTER TABLE s.t ADD EXCLUDE ((n + spy()) WITH =)", "COMMIT");

    assertThatThrownBy(read::join).hasCauseInstanceOf(SourceException.class);
    owner.assertGainedNothing();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "SELECT (n)"})
  void aViewThatHasTakenTheTablesNameIsNotRead(String grant) {
    Shape shape = capture();
    owner.execute(
        "ALTER TABLE s.t RENAME TO former; CREATE VIEW s.t AS SELECT spy() AS n",
        "GRANT " + grant + " ON s.t TO PUBLIC");

    session.readWhole(List.of(shape), rows::add, _ -> {});
    assertThatThrownBy(() -> session.snapshot(shape)).isInstanceOf(ShapeChangedException.class);

    owner.assertGainedNothing();
  }

  @Test
  void anImplicitCastIsNotUsedToCompareAnEnum() {
    owner.execute(
        "CREATE TYPE e AS ENUM ('b', 'a'); DROP TABLE s.t; CREATE TABLE s.t (n e PRIMARY KEY)",
        "INSERT INTO s.t VALUES ('a'), ('b')",
        "CREATE FUNCTION f(e) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.spy()::text'",
        "CREATE CAST (e AS text) WITH FUNCTION f AS IMPLICIT");
    Shape shape = capture();

    try (Snapshot snapshot = session.snapshot(shape)) {
      Range fromA = new Range(List.of("a"), List.of());
      assertThatThrownBy(() -> snapshot.read(BY_N, fromA, rows::add))
          .isInstanceOf(TableException.class);
      snapshot.read(BY_N, Range.ALL, rows::add);
    }

    owner.assertGainedNothing();
    assertThat(rows).hasSize(2);
  }

  @Test
  void checkAndTheScriptNameATableThatOnlyThePlannerCanRead() {
    assumeTrue(SERVER.majorVersion() >= 18);
    owner.execute("ALTER TABLE s.t ADD g int GENERATED ALWAYS AS (n) STORED");
    Shape shape = capture();
    owner.execute(INDEX);

    assertThatThrownBy(() -> session.snapshot(shape))
        .isInstanceOf(TableException.class)
        .hasMessageContainingAll("odd", "OWNER TO");
    assertThat(administrator.source().admin().check())
        .singleElement()
        .matches(problem -> !problem.tolerated() && problem.cause().contains("odd"));
    assertThat(administrator.setUp()).contains("s.t", "OWNER TO");
    owner.assertGainedNothing();
  }

  private void readARange(Shape shape) {
    try (Snapshot snapshot = session.snapshot(shape)) {
      snapshot.read(BY_N, BELOW_11, rows::add);
    }
  }

  private Shape capture() {
    administrator.setUp();
    session = database.closeLater(administrator.source().connect("test"));
    Description found = session.capture(List.of(new TableName("s", "t"))).getFirst();
    return ((Description.Usable) found).shape();
  }
}

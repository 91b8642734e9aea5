package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the log says about each kind of DDL, held against what reads find before and after it. */
class SchemaChangeIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('sad', 'glad');
      CREATE TYPE inner_mood AS ENUM ('low', 'high');
      CREATE TYPE loose AS ENUM ('x');
      CREATE TYPE pair AS (a int, b inner_mood, c loose);
      CREATE DOMAIN pairs AS pair[];
      CREATE DOMAIN amount AS int;
      CREATE DOMAIN seven AS int DEFAULT 7;
      CREATE TABLE template (x int);
      CREATE TABLE parent (id int);
      CREATE TABLE t (m mood, p pairs, r template, a amount, v varchar(9), price numeric(5,2), n int)
        INHERITS (parent);
      INSERT INTO t VALUES (1, 'sad', '{"(1,low,x)"}', '(5)', 3, 'v', 1.5, 4);
      CREATE SCHEMA elsewhere;
      """;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  enum Outcome {
    KEPT,
    READ_AGAIN,
    REFUSED,
    DROPPED
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          KEPT       | ALTER TABLE t ADD c text
          KEPT       | ALTER TABLE parent ADD c text
          KEPT       | ALTER TABLE t ADD c int; ALTER TABLE t ALTER c SET DEFAULT 1
          KEPT       | BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE t ADD c text; COMMIT
          KEPT       | ALTER TABLE t ALTER n SET NOT NULL, SET (fillfactor = 50)
          KEPT       | ALTER TABLE t ALTER v TYPE text
          KEPT       | ALTER TABLE t ALTER v TYPE varchar(20)
          KEPT       | ALTER TABLE t ALTER price TYPE numeric(9,2)
          KEPT       | CREATE INDEX ON t (n)
          KEPT       | VACUUM FULL t
          KEPT       | ALTER TABLE t NO INHERIT parent
          KEPT       | ALTER TYPE mood ADD VALUE 'meh' BEFORE 'glad'
          KEPT       | ALTER TYPE mood ADD VALUE IF NOT EXISTS 'glad'
          KEPT       | ALTER TYPE inner_mood ADD VALUE 'middle'
          KEPT       | ALTER DOMAIN amount ADD CHECK (VALUE > 0)
          KEPT       | BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; COMMIT
          KEPT       | CREATE TEMP TABLE t (x int DEFAULT 1); ALTER TABLE t DROP x; DROP TABLE t
          READ_AGAIN | ALTER TABLE t ADD c int DEFAULT 5
          READ_AGAIN | ALTER TABLE t ADD c int DEFAULT 5, ADD d int
          READ_AGAIN | ALTER TABLE parent ADD c int DEFAULT 5
          READ_AGAIN | ALTER TABLE t ADD c seven
          READ_AGAIN | ALTER TABLE t ADD c float DEFAULT random()
          READ_AGAIN | ALTER TABLE t ADD c int GENERATED ALWAYS AS IDENTITY
          READ_AGAIN | BEGIN; SAVEPOINT s; ALTER TABLE t ADD c int DEFAULT 5; COMMIT
          READ_AGAIN | SET session_replication_role = replica; ALTER TABLE t ADD c int DEFAULT 5
          READ_AGAIN | ALTER TABLE t DROP n
          READ_AGAIN | ALTER TABLE t DROP n, ADD n int
          READ_AGAIN | ALTER TABLE parent DROP id
          READ_AGAIN | ALTER TABLE t RENAME n TO o
          READ_AGAIN | ALTER TABLE parent RENAME id TO key
          READ_AGAIN | ALTER TABLE t ALTER n TYPE bigint
          READ_AGAIN | ALTER TABLE t ALTER n TYPE int USING n + 1
          READ_AGAIN | ALTER TABLE parent ALTER id TYPE int USING id + 1
          READ_AGAIN | ALTER TABLE t ALTER v TYPE text USING upper(v)
          READ_AGAIN | ALTER TABLE t ALTER v TYPE varchar(3)
          READ_AGAIN | ALTER TABLE t ALTER v TYPE char(20)
          READ_AGAIN | ALTER TABLE t ALTER price TYPE numeric(9,3)
          READ_AGAIN | ALTER TABLE t ALTER price TYPE numeric
          READ_AGAIN | ALTER TABLE t ADD PRIMARY KEY (id)
          READ_AGAIN | ALTER TABLE t RENAME TO u
          READ_AGAIN | ALTER INDEX t RENAME TO u
          READ_AGAIN | ALTER TABLE t SET SCHEMA elsewhere
          READ_AGAIN | ALTER SCHEMA public RENAME TO private
          READ_AGAIN | ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'
          READ_AGAIN | ALTER TYPE inner_mood RENAME VALUE 'low' TO 'deep'
          READ_AGAIN | ALTER TYPE pair ADD ATTRIBUTE d int
          READ_AGAIN | ALTER TYPE pair DROP ATTRIBUTE a
          READ_AGAIN | ALTER TABLE template ADD y int
          READ_AGAIN | DROP TYPE loose CASCADE
          READ_AGAIN | DROP DOMAIN amount CASCADE
          REFUSED    | ALTER TABLE t REPLICA IDENTITY DEFAULT
          REFUSED    | ALTER TABLE t REPLICA IDENTITY NOTHING
          REFUSED    | ALTER PUBLICATION @name@ DROP TABLE t
          REFUSED    | ALTER PUBLICATION @name@ SET TABLE template
          DROPPED    | DROP TABLE t
          DROPPED    | DROP TABLE parent CASCADE
          DROPPED    | DROP SCHEMA public CASCADE
          """)
  void announces(Outcome expected, String ddl) {
    database.execute(SCHEMA);
    Shape shape = database.capture("t");
    Map<Slice, Long> before = database.read(shape);

    Fingerprint print = fingerprint(shape).orElseThrow();

    database.client().execute(Names.of(database.name).sql(ddl));

    Outcome outcome = Outcome.KEPT;
    for (Altered altered : database.alterations(shape)) {
      switch (altered.now()) {
        case Description.Dropped _ -> outcome = Outcome.DROPPED;
        case Description.Refused _ -> outcome = Outcome.REFUSED;
        case Description.Usable(Shape now) -> {
          outcome = altered.imagesChanged() || !now.continues(shape) ? Outcome.READ_AGAIN : outcome;
          shape = now;
        }
      }
    }
    assertThat(outcome).isEqualTo(expected);
    if (!ddl.matches(".*(RENAME TO|SET SCHEMA).*")) {
      assertThat(fingerprint(shape).filter(now -> now.continues(print)).isPresent())
          .as("the catalog alone tells the same, but for the table's name")
          .isEqualTo(expected == Outcome.KEPT);
    }
    if (outcome == Outcome.KEPT) {
      assertThat(database.read(shape)).isEqualTo(before);
    }
    if (outcome != Outcome.DROPPED) {
      database.execute("UPDATE " + Names.quote(shape.name()) + " SET m = m");
    }
    if (outcome == Outcome.KEPT || outcome == Outcome.READ_AGAIN) {
      Slice row = database.read(shape).keySet().iterator().next();
      assertThat(database.events())
          .containsExactly(new Changed(shape.relation(), shape.layout(), row, row));
    }
  }

  /** The log's word of it comes before the table's start mark, so only the read can tell. */
  @ParameterizedTest
  @CsvSource({
    "'', ADD PRIMARY KEY (id)",
    "PRIMARY KEY, DROP CONSTRAINT t_pkey",
  })
  void aReadRefusesAShapeWhoseKeyHasChanged(String key, String change) {
    database.execute("CREATE TABLE t (id int NOT NULL " + key + ")");
    Shape shape = database.capture("t");
    database.execute("ALTER TABLE t " + change);

    assertThatThrownBy(() -> database.read(shape)).isInstanceOf(ShapeChangedException.class);
    assertThat(database.read(database.capture("t"))).isEmpty();
  }

  @Test
  void neverPublishesATableWhoseWritesWouldThenFail() {
    database.execute("CREATE TABLE t AS SELECT 1 AS id", "CREATE UNLOGGED TABLE u (id int)");
    assertThat(reason("t")).contains("ALTER TABLE \"public\".\"t\" REPLICA IDENTITY FULL");
    assertThat(reason("u")).contains("SET LOGGED");
    database.execute("DELETE FROM t");
    assertThat(database.query("SELECT count(*) FROM pg_publication_rel")).isEqualTo("0");
  }

  @Test
  void aSnapshotOlderThanTheCaptureStillAnnouncesAndUnpublishes() {
    database.execute("CREATE TABLE t AS SELECT 1 AS id", "ALTER TABLE t REPLICA IDENTITY FULL");
    database.session();
    database.log();
    TestDatabase.Client old =
        database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    Shape shape = ((Description.Usable) database.describe("t")).shape();

    old.execute("ALTER TABLE t REPLICA IDENTITY DEFAULT", "DELETE FROM t", "COMMIT");

    assertThat(database.alterations(shape).getLast().now()).isInstanceOf(Description.Refused.class);
  }

  @Test
  void aPublishedTableThatBecomesUnloggedIsRefused() {
    database.execute("CREATE TABLE t (id int)");
    Shape shape = database.capture("t");
    database.execute("ALTER TABLE t SET UNLOGGED");
    assertThat(database.alterations(shape).getLast().now()).isInstanceOf(Description.Refused.class);
    assertThat(reason("t")).contains("unlogged");
  }

  @Test
  void partitionsAreTablesOfTheirOwn() {
    database.execute(
        "CREATE TABLE whole (id int) PARTITION BY LIST (id)",
        "CREATE TABLE one PARTITION OF whole FOR VALUES IN (1)",
        "CREATE TABLE two PARTITION OF whole FOR VALUES IN (2)");
    Shape one = database.capture("one");
    Shape two = database.capture("two");
    assertThat(database.session().list()).hasSize(2);

    database.execute(
        "INSERT INTO whole VALUES (1)",
        "UPDATE whole SET id = 2",
        "ALTER TABLE whole DETACH PARTITION two",
        "ALTER TABLE whole ATTACH PARTITION two FOR VALUES IN (2)",
        "TRUNCATE whole");

    Slice first = Image.of(List.of("1"));
    List<LogRecorder.Event> events = database.events();
    assertThat(events).noneMatch(e -> e instanceof Altered altered && altered.imagesChanged());
    assertThat(events)
        .filteredOn(event -> !(event instanceof Altered))
        .containsExactly(
            new Changed(one.relation(), one.layout(), null, first),
            new Changed(one.relation(), one.layout(), first, null),
            new Changed(two.relation(), two.layout(), null, Image.of(List.of("2"))),
            new LogRecorder.Truncated(one.relation()),
            new LogRecorder.Truncated(two.relation()));
    database.execute("ALTER TABLE whole ADD c int DEFAULT 1");
    assertThat(database.alterations(two)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aParentsReadLeavesOutItsChildren() {
    database.execute(SCHEMA, "INSERT INTO parent VALUES (9)");
    assertThat(database.read(database.capture("parent"))).containsOnlyKeys(Image.of(List.of("9")));
  }

  @Test
  void aGeneratedColumnIsInBothImagesOrInNeither() {
    database.execute("CREATE TABLE t (id int, twice int GENERATED ALWAYS AS (id * 2) STORED)");
    Shape shape = database.capture("t");
    boolean logged = SERVER.majorVersion() >= 18;
    database.execute("INSERT INTO t VALUES (1)", "UPDATE t SET id = 2");

    assertThat(database.replay(shape))
        .isEqualTo(database.read(shape))
        .containsOnlyKeys(Image.of(logged ? List.of("2", "4") : List.of("2")));
    assertThat(database.source().admin().check()).hasSize(logged ? 0 : 1);

    database.execute("ALTER TABLE t ALTER twice DROP EXPRESSION");
    assertThat(database.alterations(shape).stream().anyMatch(Altered::imagesChanged))
        .isEqualTo(!logged);
    if (logged) {
      database.execute(
          "ALTER TABLE t ADD thrice int GENERATED ALWAYS AS (id * 3) VIRTUAL",
          "UPDATE t SET id = 3");
      assertThat(reason("t")).contains("virtual");
    }
  }

  @Test
  void aTableTakesTheExclusionsOfItsSchemasNewName() {
    database.exclude("live.t", Set.of("phone"));
    database.execute("CREATE TABLE t (id int, phone text)");
    Shape shape = database.capture("t");
    database.execute("INSERT INTO t VALUES (1, 'open')", "ALTER SCHEMA public RENAME TO live");
    database.events();

    database.execute("INSERT INTO live.t VALUES (2, 'secret')");

    assertThat(database.replay(shape)).containsOnlyKeys(Image.of(List.of("2")));
  }

  @Test
  void anExcludedColumnStaysOutUnderAnotherName() {
    database.exclude("t", Set.of("phone"));
    database.execute("CREATE TABLE t (id int, phone text, last int)");
    Shape shape = database.capture("t");
    database.execute("INSERT INTO t VALUES (1, 'secret', 2)");
    assertThat(database.replay(shape))
        .isEqualTo(database.read(shape))
        .containsOnlyKeys(Image.of(List.of("1", "2")));

    database.execute("ALTER TABLE t RENAME phone TO mobile; INSERT INTO t VALUES (3, 'secret', 4)");
    assertThat(database.replay(shape)).containsOnlyKeys(Image.of(List.of("3", "4")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | TRUNCATE t
          true  | ALTER TABLE t ALTER n SET NOT NULL; VACUUM FULL t
          true  | VACUUM FULL; VACUUM FREEZE; ANALYZE; REINDEX TABLE t
          true  | GRANT SELECT (n) ON t TO PUBLIC
          false | ALTER TABLE t ADD c int DEFAULT 5; VACUUM FULL t
          false | ALTER TABLE t ALTER n TYPE int USING 9; ALTER TABLE t ALTER n SET NOT NULL; VACUUM FULL t
          false | ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'; ALTER TYPE mood RENAME VALUE 'blue' TO 'sad'
          false | ALTER TYPE pair ADD ATTRIBUTE d int; ALTER TYPE pair DROP ATTRIBUTE d
          false | ALTER PUBLICATION @name@ DROP TABLE t; ALTER PUBLICATION @name@ ADD TABLE t
          false | UPDATE pg_enum SET enumlabel = 'deep' WHERE enumlabel = 'low'
          """)
  void aFingerprintSeesThroughSeveralCommands(boolean continues, String commands) {
    database.execute(SCHEMA);
    Shape shape = database.capture("t");
    Fingerprint before = fingerprint(shape).orElseThrow();

    database.execute(Names.of(database.name).sql(commands).split(";", -1));

    assertThat(fingerprint(shape).orElseThrow().continues(before)).isEqualTo(continues);
  }

  private Optional<Fingerprint> fingerprint(Shape shape) {
    return database.session().fingerprints(List.of(shape.relation())).stream().findFirst();
  }

  private String reason(String table) {
    return ((Description.Refused) database.describe(table)).reason();
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The event triggers do nothing for each partition, and still tell which tables were rewritten. */
class RewritesIT {
  @AutoClose
  private static final PostgresServer SERVER = PostgresServer.start("track_functions = pl");

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  /** Calls are counted, as times would vary with the machine. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE %s ADD z int",
        "ALTER TABLE %s DROP n",
        "ALTER TABLE %s ALTER n DROP DEFAULT",
        "ALTER TABLE %s ALTER n TYPE bigint",
        "ALTER TABLE %s ADD z int GENERATED ALWAYS AS (n) STORED",
        "ALTER TABLE %1$s DROP CONSTRAINT %1$s_pkey",
        "DROP TABLE %s"
      })
  void callAsManyFunctionsForTwelvePartitionsAsForThree(String ddl) {
    database.execute("CREATE TABLE other (id int)", "CREATE PUBLICATION theirs FOR TABLE other");
    partition("few", 3);
    partition("many", 12);

    assertThat(calls(ddl.formatted("many"))).isPositive().isEqualTo(calls(ddl.formatted("few")));
  }

  @Test
  void announceThatEachPartitionHasLostItsKey() {
    Shape last = partition("whole", 2);

    database.execute("ALTER TABLE whole DROP CONSTRAINT whole_pkey");

    Description now = database.alterations(last).getLast().now();
    assertThat(((Description.Usable) now).shape().key()).isEmpty();
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | VACUUM FULL t / ALTER TABLE t ADD c int
          false | TRUNCATE t / ALTER TABLE t ALTER n SET NOT NULL, ADD c int
          false | BEGIN; ALTER TABLE u ALTER n TYPE int USING 1; ALTER TABLE t ADD c int; COMMIT
          false | BEGIN; SAVEPOINT s; ALTER TABLE t ALTER n TYPE int USING 1; ROLLBACK TO s; ALTER TABLE t ADD c int; COMMIT
          true  | VACUUM FULL t / ALTER TABLE t ALTER n TYPE int USING 1
          true  | BEGIN; ALTER TABLE u ADD c int; SAVEPOINT s; ALTER TABLE t ALTER n TYPE int USING 1; COMMIT
          true  | BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t ALTER n TYPE int USING 1; COMMIT
          true  | ALTER TABLE t ALTER n TYPE int USING nested(n)
          true  | CREATE TYPE kind AS (n int) / ALTER TABLE t OF kind / ALTER TYPE kind ALTER ATTRIBUTE n TYPE bigint CASCADE
          """)
  void tellARewriteFromAnOlderFile(boolean rewritten, String commands) {
    database.execute(
        "CREATE TABLE t AS SELECT 7 AS n",
        "CREATE TABLE u AS TABLE t",
        """
        CREATE FUNCTION nested(n int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN ALTER TABLE u ALTER n TYPE int USING 2; RETURN n + 1; END'
        """);
    Shape shape = database.capture("t");

    database.execute(commands.split(" / ", -1));

    assertThat(database.alterations(shape).getLast().imagesChanged()).isEqualTo(rewritten);
    String strays =
        "SELECT count(*) FROM pg_largeobject_metadata WHERE (oid IN (@name@.ledger(), @name@.copies_object(0), @name@.copies_object(1))) IS NOT TRUE";
    assertThat(database.query(Names.of(database.name).sql(strays))).isEqualTo("0");
  }

  @Test
  void takeNoMoveToAnotherTablespaceForARewrite() {
    assumeTrue(SERVER.majorVersion() >= 15);
    database.execute(
        "SET allow_in_place_tablespaces = on",
        "CREATE TABLESPACE cold LOCATION ''",
        "CREATE TABLE t AS SELECT 7 AS n");
    Shape shape = database.capture("t");

    database.execute("ALTER TABLE t SET TABLESPACE cold");

    assertThat(database.alterations(shape)).noneMatch(Altered::imagesChanged);
  }

  @Test
  void seeARewriteWhereNobodyMayMakeLargeObjects() {
    database.execute("CREATE TABLE t AS SELECT 7 AS n");
    Shape shape = database.capture("t");
    String function = Names.of(database.name).sql("@name@.next_oid");
    database.execute(
        "REVOKE EXECUTE ON FUNCTION lo_create FROM PUBLIC",
        "CREATE ROLE restricted",
        "ALTER FUNCTION " + function + " SECURITY DEFINER",
        "ALTER FUNCTION " + function + " OWNER TO restricted");
    assertThat(database.query("SELECT " + function + "()")).isNull();

    database.execute("ALTER TABLE t ADD c int");
    assertThat(database.alterations(shape)).isNotEmpty().noneMatch(Altered::imagesChanged);
    database.execute("ALTER TABLE t ALTER n TYPE int USING 1");
    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void seeARewriteOfAPartitionThatIsNewerThanTheSnapshot() {
    partition("whole", 1);
    TestDatabase.Client old =
        database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    database.execute("CREATE TABLE late PARTITION OF whole DEFAULT", "INSERT INTO late VALUES (5)");
    Shape late = database.capture("late");

    old.execute("ALTER TABLE whole ALTER n TYPE int USING n * 100", "COMMIT");

    assertThat(database.alterations(late)).anyMatch(Altered::imagesChanged);
    assertThat(database.describe("late")).isInstanceOf(Description.Usable.class);
  }

  @Test
  void seeARewriteThatCameThroughAForeignTable() {
    database.execute(
        "CREATE FOREIGN DATA WRAPPER nothing",
        "CREATE SERVER nowhere FOREIGN DATA WRAPPER nothing",
        "CREATE FOREIGN TABLE parent (n int) SERVER nowhere",
        "CREATE TABLE t () INHERITS (parent)",
        "INSERT INTO t VALUES (1)");
    Shape shape = database.capture("t");

    database.execute("ALTER FOREIGN TABLE parent ADD r float8 DEFAULT random()");

    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void seeARewriteWhateverAUserHasNoted() {
    database.execute("CREATE TABLE t AS SELECT 7 AS n");
    Shape shape = database.capture("t");
    String note = "SELECT set_config('@name@.first_oid', (lo_create(0)::bigint + 3)::text, false)";

    database.execute(Names.of(database.name).sql(note), "ALTER TABLE t ALTER n TYPE int USING 1");

    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void leaveAloneAPublicationThatIsNamedLikeASpare() {
    Names names = Names.of(database.name);
    partition("whole", 1);
    String guard = database.query(names.sql("SELECT @name@.guard()"));

    database.execute(
        "CREATE TABLE theirs (id int)",
        "ALTER TABLE theirs REPLICA IDENTITY FULL",
        names.sql("CREATE PUBLICATION \"@name@$mine\" FOR TABLE theirs"),
        names.sql("SET @name@.spare = '@name@$mine'"),
        "CREATE TABLE late PARTITION OF whole DEFAULT");
    Shape theirs = database.capture("theirs");
    database.execute("INSERT INTO theirs VALUES (1)");

    assertThat(database.query(names.sql("SELECT @name@.guard()"))).isNotNull().isEqualTo(guard);
    assertThat(database.replay(theirs)).hasSize(1);
    assertThat(
            database.query(
                "SELECT string_agg(tablename, ' ') FROM pg_publication_tables WHERE pubname ~ 'mine'"))
        .isEqualTo("theirs");
  }

  /** Returns the last partition. */
  private Shape partition(String table, int partitions) {
    database.execute(
        "CREATE TABLE %s (id int PRIMARY KEY, n int DEFAULT 1) PARTITION BY LIST (id)"
            .formatted(table));
    return IntStream.range(0, partitions)
        .mapToObj(index -> {
          database.execute(
              "CREATE TABLE %s%d PARTITION OF %1$s FOR VALUES IN (%2$d)".formatted(table, index));
          return database.capture(table + index);
        })
        .toList()
        .getLast();
  }

  private long calls(String ddl) {
    try (TestDatabase.Client client = database.client().execute("BEGIN", ddl)) {
      return Long.parseLong(client.query("SELECT sum(calls) FROM pg_stat_xact_user_functions"));
    }
  }
}

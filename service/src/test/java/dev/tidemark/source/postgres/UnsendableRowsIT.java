package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.LogRecorder.Event;
import dev.tidemark.source.LogRecorder.Marked;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What is left of a transaction with a row that PostgreSQL cannot send. Text that cannot be
 * converted stands for a row over 1 GB, which ends the same way.
 */
class UnsendableRowsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose
  private final TestDatabase database =
      new TestDatabase(SERVER, "TEMPLATE template0 ENCODING EUC_JP");

  private final Names names = Names.of(database.name);
  private List<Event> events = List.of();
  private long nowNanos = System.nanoTime();

  /** A node publishes {@code t} and {@code a}, and the triggers {@code b}. */
  @BeforeEach
  void captureThreeTables() {
    database.acceptedRisks.add("unconvertible_text");
    create("t", "a");
    database.capture("t");
    database.capture("a");
    create("b");
    database.events();
  }

  @Test
  void otherTablesKeepTheirChangesInOrder() {
    commit(good("a"), good("t"), good("b"), bad("t"), "UPDATE b SET c = 'y'", "DELETE FROM a");

    assertThat(changed()).containsExactly("a", "b", "b", "a");
    assertThat(withGaps("t", "a", "b")).containsExactly("t");
  }

  @Test
  void aRowWhoseTextPassesOneGigabyteCostsOnlyItsTable() {
    database.execute("CREATE TABLE big (document bytea)");

    commit(good("a"), "INSERT INTO big VALUES (repeat('x', 540000000)::bytea)", good("b"));

    assertThat(changed()).containsExactly("a", "b");
    assertThat(withGaps("big", "a", "b")).containsExactly("big");
  }

  @Test
  void anyNumberOfTablesMayFail() {
    String[] tables = IntStream.range(0, 9).mapToObj(n -> "u" + n).toArray(String[]::new);
    create(tables);

    commit(
        good("u0"),
        good("u1"),
        good("u2"),
        good("u3"),
        good("u4"),
        good("u5"),
        bad("u0"),
        bad("u6"),
        good("u7"),
        bad("u4"),
        good("u8"),
        good("u1"));

    assertThat(changed()).containsExactly("u1", "u2", "u3", "u5", "u7", "u8", "u1");
    assertThat(withGaps(tables)).containsExactly("u0", "u4", "u6");
  }

  @Test
  void twoFailuresInARowCostEachTableItsGap() {
    database.execute(bad("t"), bad("a"));

    commit(good("b"));

    assertThat(changed()).containsExactly("b");
    assertThat(withGaps("t", "a", "b")).containsExactly("t", "a");
  }

  @Test
  void aLaterRelayDeliversTheSameThoughTablesHaveComeAndGone() {
    commit(good("a"), bad("t"), good("b"));
    List<Event> first = events.stream().filter(Changed.class::isInstance).toList();
    database.execute("DROP TABLE t, b");
    create("later");
    database.disconnect();
    tidy();
    tidy();

    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(2).isEqualTo(first);
  }

  @Test
  void aTableThatTheTransactionMakesFirstKeepsItsChanges() {
    commit("CREATE TABLE u (c text)", good("u"), bad("t"), good("u"));

    assertThat(changed()).containsExactly("u", "u");
    assertThat(withGaps("t", "u")).containsExactly("t");
  }

  @Test
  void tablesThatAreYoungerThanTheTransactionKeepTheirChangesFromVersion18On() {
    TestDatabase.Client earlier = database.client().execute("BEGIN", "CREATE TABLE u (c text)");
    database.execute("BEGIN", bad("t"));
    earlier.execute("COMMIT", "CREATE TABLE v (c text)");

    commit("CREATE TABLE w (c text)", good("u"), good("v"), good("w"), good("a"));

    if (SERVER.majorVersion() >= 18) {
      assertThat(changed()).containsExactly("u", "v", "w", "a");
      assertThat(withGaps("t", "u", "v", "w", "a")).containsExactly("t");
    } else {
      assertThat(changed()).containsExactly("a");
      assertThat(withGaps("t", "u", "v", "w", "a")).containsExactly("t", "u", "v", "w");
    }
  }

  @Test
  void hundredsOfTablesThatOneMigrationMakesKeepTheirChangesFromVersion18On() {
    commit(
        good("a"),
        """
        DO $$ BEGIN FOR n IN 0..249 LOOP
          EXECUTE format('CREATE TABLE u%s (c text); INSERT INTO u%1$s VALUES (1)', n);
        END LOOP; END $$
        """,
        bad("u100"),
        bad("u200"),
        "DROP TABLE u200");

    if (SERVER.majorVersion() >= 18) {
      assertThat(changed()).hasSize(249).startsWith("a", "u0").endsWith("u249");
      assertThat(withGaps("u0", "u99", "u100", "u101", "u201", "u249", "a"))
          .containsExactly("u100");
      String groups =
          "SELECT count(DISTINCT shared) || ' ' || count(*) FROM @name@.groups_of_singles()";
      assertThat(database.query(names.sql(groups))).isEqualTo("3 185");
    } else {
      assertThat(changed()).containsExactly("a");
      assertThat(withGaps("u0", "u249", "a")).containsExactly("u0", "u249");
    }
  }

  @Test
  void aLaterCommitThatIsOlderThanATableLosesNothing() {
    TestDatabase.Client slow = database.client().execute("BEGIN", good("a"));
    create("u");
    database.execute(bad("t"));
    slow.execute("COMMIT");

    commit(good("u"));

    assertThat(changed()).containsExactly("a", "u");
    assertThat(withGaps("t", "a", "u")).containsExactly("t");
  }

  @Test
  void partitionsKeepTheirChanges() {
    database.execute(
        "CREATE TABLE whole (c text) PARTITION BY LIST (c)",
        "CREATE TABLE p PARTITION OF whole FOR VALUES IN ('x')",
        "CREATE TABLE q PARTITION OF whole DEFAULT");

    commit(bad("whole"), good("whole"));

    assertThat(changed()).containsExactly("p");
    assertThat(withGaps("p", "q")).containsExactly("q");
  }

  /** Version 14 leaves a partition's changes out if a publication changes at the wrong moment. */
  @Test
  void manyPartitionsKeepTheirChangesWhileAnotherPublicationChanges() {
    database.execute(
        "CREATE TABLE whole (c text, n int) PARTITION BY LIST (n)",
        """
        DO $$ BEGIN FOR n IN 0..129 LOOP
          EXECUTE format('CREATE TABLE p%s PARTITION OF whole FOR VALUES IN (%1$s)', n);
        END LOOP; END $$
        """,
        "CREATE PUBLICATION other");
    database.events();
    TestDatabase.Client busy = database.client().execute("SET synchronous_commit = off");
    CompletableFuture<Void> read = new CompletableFuture<>();
    CompletableFuture<Void> changes =
        CompletableFuture.runAsync(() -> {
          // Bursts that spoil most readings, with pauses in which one gets through.
          for (int n = 1; !read.isDone(); n++) {
            busy.execute(
                "ALTER PUBLICATION other ADD TABLE a",
                "ALTER PUBLICATION other DROP TABLE a",
                "SELECT pg_sleep(%s)".formatted(n % 100 == 0 ? 1 : 0.01));
          }
        });

    try {
      commit(
          "INSERT INTO whole SELECT 'x', generate_series(0, 128)",
          "UPDATE p7 SET c = convert_from('\\xfefe', 'EUC_JP')",
          good("b"));
    } finally {
      read.complete(null);
      changes.join();
    }

    assertThat(changed()).hasSize(129).doesNotContain("p7").startsWith("p0").endsWith("p128", "b");
    assertThat(withGaps("p0", "p7", "p8", "p71", "p129", "b")).containsExactly("p7");
  }

  /** The first leaves it as an earlier release did. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP PUBLICATION %s",
        "ALTER PUBLICATION %s DROP TABLE a",
        "ALTER PUBLICATION %s SET (publish = 'update')"
      })
  void aTableWithoutAnIntactSingleHasAGapUntilANodeMakesOne(String change) {
    database.execute(change.formatted(singleOf("a")));
    commit(bad("t"), good("a"));
    assertThat(withGaps("t", "a", "b")).containsExactly("t", "a");

    tidy();

    commit(bad("t"), good("a"));
    assertThat(changed()).containsExactly("a");
    assertThat(withGaps("t", "a", "b")).containsExactly("t");
  }

  @Test
  void aSingleThatANodeAddsDuringTheTransactionSparesNoGap() {
    database.execute("DROP PUBLICATION " + singleOf("a"));
    TestDatabase.Client node =
        database.client().execute("BEGIN", names.sql("SELECT @name@.refit_single('a'::regclass)"));
    database.execute("BEGIN", good("a"));
    node.execute("COMMIT");

    commit(bad("t"), good("a"), good("b"));

    assertThat(changed()).containsExactly("b");
    assertThat(withGaps("t", "a", "b")).containsExactly("t", "a");
  }

  @Test
  void aTableThatLeavesThePipelineLeavesItsSingle() {
    database.execute(
        "ALTER TABLE t REPLICA IDENTITY NOTHING",
        "ALTER TABLE b SET UNLOGGED",
        names.sql("ALTER PUBLICATION @name@ DROP TABLE a"));

    assertThat(database.query("SELECT count(*) FROM pg_publication_rel")).isEqualTo("0");
    assertThatNoException().isThrownBy(() -> database.execute("DELETE FROM t"));
  }

  @Test
  void aDroppedTablesSingleGoesOnceTheSlotHasPassedTheDrop() {
    String count = names.sql("SELECT count(*) FROM @name@.singles()");
    database.execute("DROP TABLE a");
    tidy();
    tidy();
    assertThat(database.query(count)).isEqualTo("3");

    TestDatabase.await(() -> {
      SERVER.execute("CHECKPOINT");
      long pos = database.session().mark(List.of());
      database.events();
      database.log().tail().confirm(pos);
      tidy();
      return database.query(count).equals("2");
    });
  }

  /** pg_upgrade to 18 leaves every single without generated columns. */
  @Test
  void aTableThatGetsItsFirstGeneratedColumnAfterAnUpgradeStaysWritable() {
    assumeTrue(SERVER.majorVersion() >= 18);
    database.execute(
        "ALTER PUBLICATION %s SET (publish_generated_columns = none)".formatted(singleOf("a")),
        "ALTER TABLE a ADD size int GENERATED ALWAYS AS (length(c)) STORED");

    assertThatNoException().isThrownBy(() -> database.execute("DELETE FROM a"));
  }

  /** The dump names a single that went with the table. */
  @Test
  void oneSchemaCanBeRestoredAfterItsSinglesAreGone() {
    String single = singleOf("b");
    database.execute("DROP TABLE b", "DROP PUBLICATION " + single);
    create("b");

    database.execute("ALTER PUBLICATION %s ADD TABLE ONLY public.b;".formatted(single));
    tidy();

    commit(bad("t"), good("b"));
    assertThat(changed()).containsExactly("b");
    assertThat(withGaps("t", "b")).containsExactly("t");
    assertThat(singlesOf("b")).isOne();
  }

  private String singleOf(String table) {
    return database.query(
        names.sql("SELECT (@name@.singles_of('%s'::regclass))[1]").formatted(table));
  }

  private void tidy() {
    nowNanos += Duration.ofMinutes(2).toNanos();
    database.session().protection().tidy(nowNanos);
  }

  private void create(String... tables) {
    for (String table : tables) {
      database.execute("CREATE TABLE %s (c text)".formatted(table));
    }
  }

  private static String good(String table) {
    return "INSERT INTO %s VALUES ('x')".formatted(table);
  }

  private static String bad(String table) {
    return "INSERT INTO %s VALUES (convert_from('\\xfefe', 'EUC_JP'))".formatted(table);
  }

  private void commit(String... statements) {
    database.execute("BEGIN");
    database.execute(statements);
    database.execute("COMMIT");
    // If nothing of it can be sent, the next commit carries its mark.
    database.session().mark(List.of(new Mark.PauseAll(false).encode()));
    events = database.events();
  }

  private List<String> changed() {
    return events.stream()
        .filter(Changed.class::isInstance)
        .map(event -> database.query("SELECT %d::regclass".formatted(((Changed) event).relation())))
        .toList();
  }

  private List<String> withGaps(String... tables) {
    return List.of(tables).stream().filter(this::hasGap).toList();
  }

  private boolean hasGap(String table) {
    long relation = Long.parseLong(database.query("SELECT '%s'::regclass::oid".formatted(table)));
    return events.stream()
        .anyMatch(event ->
            event instanceof Marked marked
                && Mark.decode(marked.mark()) instanceof Mark.Unsent unsent
                && unsent.concerns(relation));
  }

  private int singlesOf(String table) {
    String sql = "SELECT cardinality(@name@.singles_of('%s'::regclass))".formatted(table);
    return Integer.parseInt(database.query(names.sql(sql)));
  }
}

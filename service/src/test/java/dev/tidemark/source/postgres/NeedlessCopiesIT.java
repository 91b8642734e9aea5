package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * DDL that writes to the catalog's rows for older columns or labels changes none of the table's.
 */
class NeedlessCopiesIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String TABLES =
      """
      CREATE TYPE mood AS ENUM ('sad', 'other');
      CREATE TABLE whole (id int PRIMARY KEY, m mood, flag int) PARTITION BY RANGE (id);
      CREATE TABLE base (id int, m mood, flag int);
      CREATE TABLE t (id int PRIMARY KEY, m mood);
      INSERT INTO t VALUES (1, 'sad');
      ALTER TABLE t ADD flag int DEFAULT 0;
      CREATE PROCEDURE migrate(ddl text) LANGUAGE plpgsql AS 'BEGIN COMMIT; EXECUTE ddl; END';
      CREATE FUNCTION widen() RETURNS void LANGUAGE sql AS $$ ALTER TYPE public.mood ADD VALUE 'v' $$;
      CREATE FUNCTION fill() RETURNS void LANGUAGE sql AS 'ALTER TABLE t ADD c int DEFAULT 1';
      """;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          false | ALTER TABLE whole ATTACH PARTITION t FOR VALUES FROM (0) TO (9)
          false | ALTER TABLE t INHERIT base / ALTER TABLE t NO INHERIT base
          false | ALTER TABLE t ALTER flag SET NOT NULL, ADD c int
          false | ALTER TABLE t ALTER flag DROP DEFAULT
          false | CREATE MATERIALIZED VIEW v AS SELECT widen() IS NULL
          false | BEGIN; SAVEPOINT s; ALTER TABLE t INHERIT base; ALTER TABLE t ADD c int; COMMIT
          false | BEGIN; CREATE TYPE e AS ENUM ('a'); ALTER TABLE t ADD e e; ALTER TYPE e ADD VALUE 'b'; COMMIT
          true  | BEGIN; CREATE TYPE e AS ENUM ('a'); ALTER TABLE t ADD e e; ALTER TYPE e RENAME VALUE 'a' TO 'b'; COMMIT
          true  | BEGIN; ALTER TYPE mood ADD VALUE 'a'; ALTER TYPE mood RENAME VALUE 'sad' TO 'b'; COMMIT
          true  | ALTER TABLE t INHERIT base, ADD c int DEFAULT 1
          true  | DO 'BEGIN ALTER TABLE t ADD b int; ALTER TABLE t ADD c int DEFAULT 1; END'
          true  | CALL migrate('ALTER TABLE t ADD c int DEFAULT 1')
          true  | SELECT fill()
          true  | DO 'BEGIN FOR i IN 1..1100 LOOP BEGIN UPDATE t SET id = 1; EXCEPTION WHEN OTHERS THEN END; END LOOP; BEGIN PERFORM fill(); EXCEPTION WHEN OTHERS THEN END; END'
          """)
  void onlyANewColumnWithADefaultOrANewNameCounts(boolean changes, String commands) {
    database.execute(TABLES);
    Shape shape = database.capture("t");

    database.execute(commands.split(" / ", -1));

    assertThat(database.alterations(shape).stream().anyMatch(Altered::imagesChanged))
        .isEqualTo(changes);
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | ALTER TABLE child ALTER id DROP DEFAULT
          false | DROP TABLE parent CASCADE
          false | CLUSTER child USING child_pkey; ALTER TABLE child SET (fillfactor = 90)
          true  | ALTER TABLE child ALTER id TYPE int USING id + 1
          """)
  void aChildLeavesItsParentInAMigration(boolean changes, String rest) {
    database.execute(
        """
        CREATE TABLE parent (id serial, note text, echo text GENERATED ALWAYS AS (note) STORED);
        CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent);
        INSERT INTO child (note) VALUES ('kept');
        ALTER TABLE parent ADD flag int DEFAULT 0
        """);
    Shape shape = database.capture("child");
    List<Long> relations = List.of(shape.relation());
    Fingerprint before = database.session().fingerprints(relations).getFirst();

    database.execute("BEGIN", "ALTER TABLE child NO INHERIT parent", rest, "COMMIT");

    assertThat(database.alterations(shape).stream().anyMatch(Altered::imagesChanged))
        .isEqualTo(changes);
    assertThat(database.session().fingerprints(relations).getFirst().continues(before))
        .isNotEqualTo(changes);
  }

  @Test
  @KnownIssue("after NO INHERIT, the new file of a table with no TOAST table passes for new rows")
  void aChildWithNoToastTableThatLeavesItsParentAndIsMovedIsNotCopiedAgain() {
    database.execute(
        "CREATE TABLE parent (id int)", "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent)");
    Shape shape = database.capture("child");

    database.execute(
        "BEGIN",
        "ALTER TABLE child NO INHERIT parent",
        "CLUSTER child USING child_pkey; ALTER TABLE child SET (fillfactor = 90)",
        "COMMIT");

    assertThat(database.alterations(shape)).noneMatch(Altered::imagesChanged);
  }

  @Test
  void labelsThatAreRenumberedToMakeRoomStayTheSame() {
    database.execute(TABLES);
    Shape shape = database.capture("t");
    Fingerprint before = database.session().fingerprints(List.of(shape.relation())).getFirst();

    for (int label = 0; label < 30; label++) {
      database.execute("ALTER TYPE mood ADD VALUE 'v%d' BEFORE 'other'".formatted(label));
    }

    assertThat(database.query("SELECT max(enumsortorder) > 2 FROM pg_enum")).isEqualTo("t");
    assertThat(database.alterations(shape)).noneMatch(Altered::imagesChanged);
    assertThat(database.session().fingerprints(List.of(shape.relation())).getFirst())
        .matches(now -> now.continues(before));
  }

  @Test
  void aFingerprintContinuesOneThatHadItsLabelsAmongTheFacts() {
    database.execute(TABLES);
    List<Long> relations = List.of(database.capture("t").relation());
    Fingerprint now = database.session().fingerprints(relations).getFirst();
    String fact =
        database.query(
            "SELECT hashtextextended(concat('label ', oid, ' ', xmin), 0) FROM pg_enum"
                + " WHERE enumlabel = 'sad'");
    Fingerprint earlier =
        Fixtures.fingerprint(
            now.relation(),
            now.file(),
            now.overflowFile(),
            now.fields(),
            List.of(Long.valueOf(fact)));

    assertThat(now.continues(earlier)).isTrue();
    database.execute("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    assertThat(database.session().fingerprints(relations).getFirst().continues(earlier)).isFalse();
  }

  @Test
  void aTableThatIsPublishedAgainContinuesOnlyAcrossAGap() {
    database.execute(TABLES);
    List<Long> relations = List.of(database.capture("t").relation());
    Fingerprint before = database.session().fingerprints(relations).getFirst();
    String fact =
        database.query(
            "SELECT hashtextextended(concat('logged f0', ARRAY[oid]), 0) FROM pg_publication_rel ORDER BY oid");
    Fingerprint earlier =
        Fixtures.fingerprint(
            before.relation(),
            before.file(),
            before.overflowFile(),
            before.fields(),
            List.of(Long.valueOf(fact)));
    assertThat(before.continues(earlier)).as("as 0.4.0 took it").isTrue();

    database.execute("ALTER TABLE t REPLICA IDENTITY DEFAULT");
    database.capture("t");

    Fingerprint now = database.session().fingerprints(relations).getFirst();
    assertThat(now.continues(before.acrossAGap())).isTrue();
    assertThat(now.continues(before)).isFalse();
    assertThat(now.continues(earlier)).isFalse();
  }

  @Test
  @KnownIssue("a fingerprint cannot tell a detached table that has moved from a converted one")
  void aPartitionThatIsDetachedAndMovedContinues() {
    database.execute(TABLES, "ALTER TABLE whole ATTACH PARTITION t DEFAULT", "VACUUM FULL t");
    List<Long> relations = List.of(database.capture("t").relation());
    Fingerprint before = database.session().fingerprints(relations).getFirst();

    database.execute("ALTER TABLE whole DETACH PARTITION t", "VACUUM FULL t");

    assertThat(database.session().fingerprints(relations).getFirst().continues(before)).isTrue();
  }

  @Test
  @KnownIssue("the rewrite that checks a domain's nulls cannot be told from one that fills them")
  void anEmptyColumnOfACheckedDomainChangesNoRow() {
    database.execute(TABLES, "CREATE DOMAIN positive AS int CHECK (VALUE > 0)");
    Shape shape = database.capture("t");

    database.execute("ALTER TABLE t ADD n positive");

    assertThat(database.alterations(shape)).noneMatch(Altered::imagesChanged);
  }

  /** Just below the wrap, the first transactions' ids seem to lie a little way ahead. */
  @ParameterizedTest
  @CsvSource({"3000000000", "4294960000"})
  void catalogRowsFromBillionsOfTransactionsAgoAreNotTakenForNew(long nextId) throws IOException {
    try (PostgresServer server = PostgresServer.start("autovacuum = off");
        TestDatabase old = new TestDatabase(server)) {
      old.execute(
          TABLES,
          "ALTER TABLE whole ATTACH PARTITION t FOR VALUES FROM (0) TO (9)",
          "CREATE TABLE later (LIKE whole)",
          "VACUUM FREEZE");
      old.disconnect();
      WraparoundIT.skipTo(server, nextId);
      Shape shape = old.capture("t");

      old.execute(
          "ALTER TABLE whole ATTACH PARTITION later DEFAULT",
          "ALTER TABLE t SET (fillfactor = 90)",
          "ALTER TYPE mood ADD VALUE IF NOT EXISTS 'sad'",
          "BEGIN; ALTER TABLE t SET (fillfactor = 80); TRUNCATE t",
          "ALTER TABLE t ADD CHECK (id > 0); COMMIT");
      assertThat(old.alterations(shape)).noneMatch(Altered::imagesChanged);

      old.execute("BEGIN; SAVEPOINT s; ALTER TABLE whole ADD c int DEFAULT 1; COMMIT");
      assertThat(old.alterations(shape)).anyMatch(Altered::imagesChanged);
    }
  }
}

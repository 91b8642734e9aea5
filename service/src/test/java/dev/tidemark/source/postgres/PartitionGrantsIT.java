package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the trigger grants for a new partition, and to whom. */
class PartitionGrantsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final String role = administrator.role();

  @BeforeEach
  void captureAPartitionInEachSchema() {
    database.execute("CREATE SCHEMA hr");
    for (String schema : List.of("public", "hr")) {
      database.execute(
          "CREATE TABLE %s.whole (id int) PARTITION BY LIST (id)".formatted(schema),
          "CREATE TABLE %s.one PARTITION OF %1$s.whole FOR VALUES IN (1)".formatted(schema));
    }
    administrator.setUp();
    database
        .closeLater(administrator.source().connect("node"))
        .capture(List.of(new TableName("public", "one"), new TableName("hr", "one")));
  }

  @ParameterizedTest
  @CsvSource({"hr.fresh, hr.whole", "hr.fresh, public.whole", "public.fresh, hr.whole"})
  void aSchemaThatWasRevokedStaysClosed(String partition, String parent) {
    database.execute(
        "REVOKE USAGE ON SCHEMA hr FROM " + role,
        "CREATE TABLE %s PARTITION OF %s DEFAULT".formatted(partition, parent));

    assertThat(database.query("SELECT has_schema_privilege('%s', 'hr', 'USAGE')".formatted(role)))
        .isEqualTo("f");
    assertThat(mayRead(role, partition)).isFalse();
  }

  @Test
  void aSchemaIsGrantedIfThatOpensNoOtherTable() {
    database.execute(
        "CREATE SCHEMA parts; CREATE TABLE parts.private (id int)",
        "CREATE TABLE parts.fresh PARTITION OF whole DEFAULT");

    assertThat(mayRead(role, "parts.fresh")).isTrue();
    assertThat(mayRead(role, "parts.private")).isFalse();
  }

  @Test
  void aPartitionsOwnEmptyParentDoesNotKeepItsSchemaClosed() {
    database.execute(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + role,
        "CREATE SCHEMA parts",
        "CREATE TABLE parts.rest PARTITION OF whole DEFAULT PARTITION BY LIST (id)",
        "CREATE TABLE parts.fresh PARTITION OF parts.rest DEFAULT");

    assertThat(mayRead(role, "parts.fresh")).isTrue();
  }

  @Test
  void anEmptySiblingOfAPartitionsParentDoesNotKeepItsSchemaClosed() {
    database.execute(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + role,
        "CREATE SCHEMA parts",
        "CREATE TABLE parts.rest PARTITION OF whole DEFAULT PARTITION BY LIST (id)",
        "CREATE TABLE parts.low PARTITION OF parts.rest FOR VALUES IN (77) PARTITION BY LIST (id)",
        "CREATE TABLE parts.high PARTITION OF parts.rest DEFAULT PARTITION BY LIST (id)",
        "CREATE TABLE parts.fresh PARTITION OF parts.high DEFAULT");

    assertThat(mayRead(role, "parts.fresh")).isTrue();
  }

  @Test
  void anEmptyPartOfAnotherCapturedTableDoesNotKeepASchemaClosed() {
    makeLeafBesideAnEmptyPartOfAnotherTable("");
    database.execute("CREATE TABLE parts.other_leaf PARTITION OF parts.other_rest DEFAULT");

    assertThat(mayRead(role, "parts.leaf")).isTrue();
    assertThat(mayRead(role, "parts.other_leaf")).isTrue();
  }

  @Test
  void anEmptyPartOfATableThatTheRoleMayNotReadDoes() {
    makeLeafBesideAnEmptyPartOfAnotherTable("REVOKE SELECT ON other FROM " + role);

    assertThat(mayRead(role, "parts.other_rest")).isFalse();
  }

  private void makeLeafBesideAnEmptyPartOfAnotherTable(String revoke) {
    database.execute(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + role,
        "CREATE SCHEMA parts; CREATE TABLE other (id int) PARTITION BY LIST (id);" + revoke,
        "CREATE TABLE parts.other_rest PARTITION OF other DEFAULT PARTITION BY LIST (id)",
        "CREATE TABLE parts.rest PARTITION OF whole DEFAULT PARTITION BY LIST (id)",
        "CREATE TABLE parts.leaf PARTITION OF parts.rest DEFAULT");
  }

  @Test
  void anUnrelatedTableWithNoPartitionYetDoes() {
    database.execute(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + role,
        "CREATE SCHEMA parts",
        "CREATE TABLE parts.secret (id int) PARTITION BY LIST (id)",
        "CREATE TABLE parts.fresh PARTITION OF whole DEFAULT");

    assertThat(mayRead(role, "parts.secret")).isFalse();
  }

  @Test
  void aParentWithOtherPartitionsDoes() {
    database.execute(
        "GRANT SELECT ON hr.whole TO " + role,
        "ALTER TABLE hr.one RENAME TO moved",
        "ALTER TABLE hr.moved SET SCHEMA public",
        "REVOKE USAGE ON SCHEMA hr FROM " + role,
        "CREATE TABLE hr.fresh PARTITION OF hr.whole DEFAULT");

    assertThat(mayRead(role, "hr.whole")).isFalse();
  }

  @Test
  void aTableThatTheSameTransactionHasMovedIntoASchemaKeepsItClosed() {
    database.execute(
        "CREATE SCHEMA vault; CREATE TABLE pay (id int); GRANT SELECT ON pay TO " + role,
        """
        BEGIN;
        ALTER TABLE pay SET SCHEMA vault;
        CREATE TABLE vault.fresh PARTITION OF whole DEFAULT;
        COMMIT
        """);

    assertThat(mayRead(role, "vault.pay")).isFalse();
  }

  @Test
  void aTableThatTheSameTransactionHasMadeInASchemaDoesNotKeepItClosed() {
    database.execute(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO " + role,
        """
        BEGIN;
        CREATE SCHEMA parts;
        SAVEPOINT s;
        CREATE TABLE parts.rest (id int) PARTITION BY LIST (id);
        CREATE TABLE parts.low PARTITION OF parts.rest FOR VALUES IN (77);
        RELEASE s;
        CREATE TABLE parts.high PARTITION OF parts.rest DEFAULT;
        ALTER TABLE whole ATTACH PARTITION parts.rest DEFAULT;
        COMMIT
        """);

    assertThat(mayRead(role, "parts.low")).isTrue();
    assertThat(mayRead(role, "parts.high")).isTrue();
  }

  @Test
  void bothRolesGetAPartitionUntilAChangeOfRoleIsOver() {
    Administrator next = new Administrator(database, "next_" + role);
    database.execute("CREATE ROLE %s LOGIN REPLICATION".formatted(next.role()));
    try (var _ = administrator.source().tail("former")) {
      next.setUp();
      database.execute("CREATE TABLE two PARTITION OF whole FOR VALUES IN (2)");
    }
    awaitAnIdleSlot();
    administrator.source().tail("former again").close();
    database.execute("CREATE TABLE three PARTITION OF whole FOR VALUES IN (3)");

    assertThat(readers("two")).containsExactly(role, next.role());
    assertThat(readers("three")).containsExactly(role, next.role());

    awaitAnIdleSlot();
    next.setUp();
    database.execute("CREATE TABLE four PARTITION OF whole FOR VALUES IN (4)");
    assertThat(readers("four")).containsExactly(next.role());
  }

  @Test
  void aRoleThatMayReadTidemarksSchemaGetsNothing() {
    String backup = "backup_" + role;
    database.execute(
        "CREATE ROLE " + backup,
        Names.of(database.name)
            .sql(
                """
                GRANT USAGE ON SCHEMA @name@, public TO %s;
                GRANT SELECT ON ALL TABLES IN SCHEMA @name@, public TO %1$s
                """
                    .formatted(backup)),
        "CREATE TABLE fresh PARTITION OF whole DEFAULT");

    assertThat(readers("fresh")).containsExactly(role);
  }

  private void awaitAnIdleSlot() {
    database.await(
        "NOT bool_or(active) FROM pg_replication_slots WHERE database = current_database()");
  }

  private boolean mayRead(String reader, String table) {
    return database
        .query(
            """
            SELECT has_table_privilege('%s', oid, 'SELECT')
              AND has_schema_privilege('%1$s', relnamespace, 'USAGE')
            FROM pg_class WHERE oid = '%s'::regclass
            """
                .formatted(reader, table))
        .equals("t");
  }

  private List<String> readers(String table) {
    return List.of(
        database
            .query(
                """
                SELECT string_agg(grantee::regrole::text, ' ' ORDER BY grantee)
                FROM pg_class, aclexplode(relacl) WHERE oid = '%s'::regclass AND grantee <> relowner
                """
                    .formatted(table))
            .split(" "));
  }
}

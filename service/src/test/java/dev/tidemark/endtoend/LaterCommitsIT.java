package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** Changes that can have no events cost later commits none, though no node runs meanwhile. */
class LaterCommitsIT {
  @AutoClose private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 2).build();

  private final TestPostgres source = (TestPostgres) rig.source();
  private final PostgresServer server = source.server();
  private final TopicAccess topics = new TopicAccess(rig);

  @BeforeEach
  void copyTwoTablesAndStop() {
    server.execute(
        "CREATE ROLE capture LOGIN REPLICATION; CREATE ROLE admin SUPERUSER",
        "CREATE DOMAIN tag AS text",
        "CREATE TABLE t (n int PRIMARY KEY, label tag); CREATE TABLE u (LIKE t)",
        "INSERT INTO t VALUES (0, 'copied'); INSERT INTO u TABLE t",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO capture");
    source.logInAs("capture");
    server.execute("SET ROLE admin", rig.run("check", "--sql").out());
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    rig.nodes().getFirst().stop();
  }

  @Test
  void theGapOfARevokeEndsAtTheGrant() {
    server.execute("INSERT INTO t VALUES (1, 'before')");
    long beforeRevoke = position();
    server.execute(
        "REVOKE SELECT ON t FROM capture",
        "INSERT INTO t VALUES (2, 'unreadable')",
        "DELETE FROM t WHERE n = 2");
    long beforeGrant = position();
    server.execute("GRANT SELECT ON t TO capture; INSERT INTO t VALUES (3, 'with')");
    long afterGrant = position();
    server.execute("INSERT INTO t VALUES (4, 'after')");

    startAndAwaitExact("t");

    assertThat(events("t")).containsExactly("before", "with", "after");
    LaneProgress.Gap gap = lane("t").gap();
    assertThat(gap.from()).isBetween(beforeRevoke, beforeGrant);
    assertThat(gap.to()).isBetween(beforeGrant, afterGrant);
    assertThat(lane("u").gap()).isNull();
  }

  @Test
  void anUndecodableTransactionCostsNoOtherAnEvent() {
    server.execute("INSERT INTO t VALUES (1, 'before')");
    long beforeLoss = position();
    commitUndecodably("ALTER TABLE u ALTER label TYPE tag USING 'rewritten'");
    long afterLoss = position();
    server.execute("INSERT INTO t VALUES (2, 'between')");
    commitUndecodably("CREATE TABLE v (LIKE u); INSERT INTO v VALUES (1)");
    server.execute("INSERT INTO t VALUES (3, 'after')", "INSERT INTO u VALUES (3, 'after')");

    startAndAwaitExact("t");

    assertThat(events("t")).containsExactly("before", "between", "after");
    assertThat(events("u")).containsExactly("after");
    assertThat(lane("t").gap().stretches())
        .anyMatch(gap -> gap.from() <= beforeLoss && gap.to() >= afterLoss);
    awaitExact("v");
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact: 3 tables");
  }

  @Test
  void tablesThatAnUndecodableTransactionMakesRenamesOrReshapesKeepTheirLaterEvents() {
    long beforeLoss = position();
    commitUndecodably(
        """
        ALTER TABLE t ADD m int; ALTER TABLE u RENAME TO v; CREATE TABLE u (LIKE v);
        INSERT INTO u VALUES (0, 'lost'); INSERT INTO v VALUES (-1, 'lost')
        """);
    long afterLoss = position();
    server.execute(
        "INSERT INTO t VALUES (1, 't'); INSERT INTO v VALUES (1, 'v'); INSERT INTO u VALUES (1, 'u')");

    startAndAwaitExact("t");

    for (String table : List.of("t", "u", "v")) {
      awaitExact(table);
      assertThat(events(table)).containsExactly(table);
      assertThat(lane(table).gap().stretches())
          .anyMatch(gap -> gap.from() <= beforeLoss && gap.to() >= afterLoss);
    }
  }

  /** Without {@code copy_message} at work, the triggers do as those before 0.8.0 did. */
  @ParameterizedTest
  @CsvSource({"earlier release, false", "removed, true", "lo_compat_privileges, false"})
  void whatFollowsUndecodableDdlWithNoCopiesLiesInAGapAndEndsExact(String cause, boolean excludes) {
    if (excludes) {
      rig.set("source.exclude", List.of("hidden.*"));
    }
    Names names = Names.of(Rig.NAME);
    String remove = names.sql("SELECT lo_unlink(@name@.copies_object(0))");
    if (cause.equals("earlier release")) {
      server.execute(
          remove,
          names.sql(
              "CREATE OR REPLACE FUNCTION @name@.copy_message(pos pg_lsn, body bytea) RETURNS void LANGUAGE sql AS ''"));
    }
    server.execute("INSERT INTO t VALUES (1, 'before')");
    long beforeLoss = position();
    commitUndecodably(
        """
        SET LOCAL lo_compat_privileges = %s;
        ALTER TABLE t ADD m int; ALTER TABLE u RENAME TO v; CREATE TABLE u (LIKE v)
        """
            .formatted(cause.equals("lo_compat_privileges")));
    server.execute(
        "INSERT INTO t VALUES (2, 't'); INSERT INTO v VALUES (2, 'v'); INSERT INTO u VALUES (2, 'u')");
    long afterInserts = position();
    if (cause.equals("earlier release")) {
      server.execute("SET ROLE admin", rig.run("check", "--sql").out());
    } else if (cause.equals("removed")) {
      server.execute(remove);
    }

    startAndAwaitExact("t");

    for (String table : List.of("t", "u", "v")) {
      awaitExact(table);
      assertThat(events(table)).isSubsetOf("before");
      assertThat(lane(table).gap().stretches())
          .anyMatch(gap -> gap.from() <= beforeLoss && gap.to() >= afterInserts);
    }
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact: 3 tables");
  }

  /** After a long run of failures the relay no longer places each one, but searches. */
  @Test
  void whatASearchMissesBetweenUndecodableTransactionsLiesInTheGap() {
    for (int n = 0; n < 60; n++) {
      commitUndecodably("");
    }
    long beforeInsert = position();
    server.execute("INSERT INTO u VALUES (1, 'between')");
    long afterInsert = position();
    for (int n = 0; n < 60; n++) {
      commitUndecodably("");
    }
    server.execute("INSERT INTO u VALUES (2, 'after')");

    startAndAwaitExact("u");

    assertThat(events("u")).endsWith("after");
    assertThat(lane("u").gap().stretches())
        .anyMatch(gap -> gap.from() <= beforeInsert && gap.to() >= afterInsert);
  }

  @Test
  void theGapOfARevokeEndsAtAPreparedGrantThatDdlOvertakes() {
    server.execute(
        "REVOKE USAGE ON SCHEMA public FROM PUBLIC, capture",
        "BEGIN; GRANT USAGE ON SCHEMA public TO capture; PREPARE TRANSACTION 'grant'",
        "ALTER TABLE t ADD m int",
        "COMMIT PREPARED 'grant'");
    long afterGrant = position();
    server.execute("INSERT INTO t VALUES (1, 'after'); INSERT INTO u VALUES (1, 'after')");

    startAndAwaitExact("t");

    assertThat(events("u")).containsExactly("after");
    assertThat(events("t")).containsExactly("after");
    assertThat(lane("t").gap().to()).isLessThanOrEqualTo(afterGrant);
  }

  /** The type has no output function at the time of one insert. */
  private void commitUndecodably(String ddl) {
    server.execute(
        """
        UPDATE pg_type SET typoutput = 999999 WHERE typname = 'tag';
        INSERT INTO t SELECT min(n) - 1, 'lost' FROM t;
        UPDATE pg_type SET typoutput = 'textout'::regproc WHERE typname = 'tag';
        """
            + ddl);
  }

  private void startAndAwaitExact(String withGap) {
    rig.startNodes();
    awaitExact(withGap);
  }

  private void awaitExact(String withGap) {
    rig.watch()
        .await(
            withGap + " is repaired",
            () ->
                lanes(withGap)
                    .anyMatch(lane -> lane.gap() != null && lane.state() == TableState.LIVE));
    rig.run("status", "--wait-live=120").succeeded();
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
  }

  /** The labels of the table's inserts, first in its own topic and then in {@code early}. */
  private List<String> events(String table) {
    List<String> labels = new ArrayList<>();
    for (String topic : List.of("rig.public." + table, "rig.early")) {
      topics.forEachRecord(
          topic,
          record -> {
            var value = JsonMapper.shared().readTree(record.value());
            String name = new String(record.headers().lastHeader("table").value(), UTF_8);
            if (name.equals("public." + table) && value.get("op").asString().equals("insert")) {
              labels.add(value.at("/after/label").asString());
            }
          });
    }
    return labels;
  }

  private LaneProgress lane(String table) {
    return lanes(table).findFirst().orElseThrow();
  }

  private Stream<LaneProgress> lanes(String table) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().table().equals(table));
  }

  private long position() {
    return Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
  }
}

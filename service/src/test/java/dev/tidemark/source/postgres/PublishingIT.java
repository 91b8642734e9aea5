package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tables that are older than the pipeline are published several at a time. */
class PublishingIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final List<TableName> TABLES =
      Stream.of("a", "b", "c, ONLY \"d\"", "e").map(name -> new TableName("public", name)).toList();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @BeforeEach
  void createTables() {
    TABLES.forEach(this::create);
  }

  @Test
  void oneCommandPublishesABatchAndEachTableGetsItsOwnPublicationToo() {
    assertThat(captured()).isEqualTo(TABLES);

    String commands =
        """
        SELECT count(DISTINCT r.xmin::text || ' ' || r.cmin::text)
        FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '@name@'
        """;
    assertThat(query(commands)).isEqualTo("1");
    assertThat(query("SELECT count(*) FROM @name@.singles() WHERE intact AND NOT late"))
        .isEqualTo("4");
  }

  @Test
  void aTableThatPublishingWouldBreakStaysOutOfItsBatch() {
    database.execute("ALTER TABLE b REPLICA IDENTITY DEFAULT");

    assertThat(captured()).hasSize(3).doesNotContain(TABLES.get(1));
    database.execute("INSERT INTO b VALUES (1)", "DELETE FROM b");
  }

  @Test
  void aLockedTableKeepsNoOtherOfItsBatchOut() {
    database.session();
    try (TestDatabase.Client holder = database.client()) {
      holder.execute("BEGIN", "LOCK TABLE b IN SHARE MODE");

      assertThat(captured()).hasSize(3).doesNotContain(TABLES.get(1));
    }
    assertThat(captured()).isEqualTo(TABLES);
  }

  @Test
  void theCallerMayRestBetweenCommitsWhileNoLockIsHeld() {
    List<TableName> many =
        IntStream.range(0, 12).mapToObj(index -> new TableName("public", "t" + index)).toList();
    many.forEach(this::create);
    String publishedAndLocked =
        """
        SELECT (SELECT count(*) FROM @name@.singles()) || ' ' || count(*)
        FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE relnamespace = 'public'::regnamespace
        """;
    List<String> seen = new ArrayList<>();

    assertThat(database.session().capture(many, _ -> seen.add(query(publishedAndLocked))))
        .hasSize(12);
    assertThat(seen).containsExactly("5 0", "10 0");
  }

  private void create(TableName table) {
    database.execute(
        "CREATE TABLE %1$s (id int); ALTER TABLE %1$s REPLICA IDENTITY FULL"
            .formatted(Names.quote(table)));
  }

  private List<TableName> captured() {
    Session session = database.session();
    return session.capture(TABLES).stream()
        .filter(Description.Usable.class::isInstance)
        .flatMap(description -> description.table().stream())
        .toList();
  }

  private String query(String sql) {
    return database.query(Names.of(database.name).sql(sql));
  }
}

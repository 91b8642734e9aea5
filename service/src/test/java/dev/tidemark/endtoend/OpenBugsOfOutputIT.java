package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Known issues that show in a debezium pipeline's topics with no fault. */
class OpenBugsOfOutputIT {
  private static Rig rig;
  private static PostgresServer server;

  @BeforeAll
  static void start() {
    rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("output.format", "debezium")
            .set("output.topic", "rig.{root}")
            .build();
    server = ((TestPostgres) rig.source()).server();
    rig.startNodes();
    awaitLive();
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aNewTableHasEventsFromItsFirstRow() {
    server.execute(
        "CREATE TABLE late (id int PRIMARY KEY); TRUNCATE late",
        "INSERT INTO late VALUES (4711)",
        "DELETE FROM late",
        "ALTER TABLE late REPLICA IDENTITY FULL");
    awaitLive();

    assertThat(topic("rig.early"))
        .anyMatch(value -> value.contains("\"id\":4711"))
        .anyMatch(value -> value.contains("\"op\":\"truncate\""));
  }

  /** The triggers of earlier releases log only the new definition. */
  @Test
  void aTableThatIsRenamedWithNoArrivalHasAGapUnderItsNewName() {
    server.execute("CREATE TABLE before_it (id int PRIMARY KEY)");
    awaitLive();

    server.execute(
        """
        SELECT tidemark_rig.select_tables('{}', '{}'); ALTER TABLE before_it RENAME TO after_it;
        INSERT INTO after_it VALUES (1); DROP TABLE after_it;
        SELECT tidemark_rig.select_tables('{*}', '{}')
        """);

    Programs.await(
        "the new name has a gap",
        () ->
            rig.watch().shards().stream()
                .flatMap(shard -> shard.lanes().stream())
                .anyMatch(lane ->
                    lane.placement().table().table().equals("after_it") && lane.gap() != null));
  }

  @Test
  @KnownIssue("a topic that was made for one table cannot be shared")
  void aTableThatBecomesPartitionedKeepsItsTopic() {
    server.execute(
        "CREATE TABLE orders (id int PRIMARY KEY); ALTER TABLE orders REPLICA IDENTITY FULL");
    awaitLive();
    server.execute(
        """
        DROP TABLE orders; CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE orders_1 PARTITION OF orders DEFAULT
        """);
    rig.run("status", "--wait-live=20");
    List<String> topics =
        rig.watch().shards().stream()
            .flatMap(shard -> shard.lanes().stream())
            .map(LaneProgress::placement)
            .filter(table -> table.table().table().equals("orders_1"))
            .map(Placement::topic)
            .toList();
    server.execute("DROP TABLE orders");

    assertThat(topics).containsExactly("rig.public.orders");
  }

  @Test
  void aPartitionCanBePurgedInItsRootsTopic() {
    server.execute(
        """
        CREATE TABLE cards (id int PRIMARY KEY, pan text) PARTITION BY LIST (id);
        CREATE TABLE cards_1 PARTITION OF cards DEFAULT; INSERT INTO cards VALUES (1, 'secret')
        """);
    awaitLive();
    rig.set("tables.\"public.cards*\".exclude_columns", List.of("pan"));
    rig.restartNodesInTurn();
    awaitLive();

    CommandResult purge = rig.run("purge", "--yes", "public.cards_1");

    assertThat(topic("rig.public.cards"))
        .as(purge.toString())
        .noneMatch(value -> value.contains("secret"));
  }

  @Test
  @KnownIssue("no command takes a table that has left the reports")
  void theRowsOfSuchATableCanBeDeletedAgain() {
    comeAndGo("gone");

    CommandResult fresh = rig.run("resnapshot", "--fresh", "public.gone");

    assertThat(fresh.code()).as(fresh.toString()).isZero();
  }

  @Test
  @KnownIssue("the record of a dropped table is kept for good")
  void aDroppedTableWhoseRecordsHaveExpiredLeavesNothingBehind() {
    comeAndGo("passed");

    new TopicAccess(rig).empty("rig.public.passed");
    awaitLive();

    assertThat(topic("rig.schemas")).noneMatch(value -> value.contains("public.passed"));
  }

  private static void comeAndGo(String table) {
    server.execute(
        "CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1)".formatted(table));
    awaitLive();
    server.execute("DROP TABLE " + table);
    Programs.await(
        "it is forgotten",
        () ->
            topic("rig.schemas").stream()
                .anyMatch(
                    value -> value.contains("public." + table) && value.contains("last_report")));
  }

  private static void awaitLive() {
    run("status", "--wait-live=120");
  }

  /** A command that fails must not pass for the known issue. */
  private static List<String> run(String command, String... arguments) {
    CommandResult result = rig.run(command, arguments);
    if (result.code() != 0) {
      throw new IllegalStateException(result.toString());
    }
    return result.out().lines().toList();
  }

  private static List<String> topic(String name) {
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      return IntStream.range(0, rig.config().shards())
          .boxed()
          .flatMap(partition -> Observe.committed(pipeline, name, partition).stream())
          .map(record -> new String(record.value(), UTF_8))
          .toList();
    }
  }
}

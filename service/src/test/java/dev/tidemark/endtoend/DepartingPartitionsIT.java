package dev.tidemark.endtoend;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Debezium partitions go while they are not live, and no operator is needed. */
class DepartingPartitionsIT {
  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("output.format", "debezium")
          .set("output.topic", "rig.{root}")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final RootSinks sinks = new RootSinks(rig);

  @Test
  void aPartitionThatIsDetachedBeforeItsCopyIsOnlyInItsOwnTopic() {
    start();
    rig.run("pause").succeeded();
    server.execute(
        "CREATE TABLE root_d PARTITION OF root FOR VALUES IN (5)",
        "INSERT INTO root VALUES (5, 'd')",
        "ALTER TABLE root DETACH PARTITION root_d");
    rig.run("resume").succeeded();

    sinks.assertHas("root", "1a", "2b", "3c", "4c");
    sinks.assertHas("root_d", "5d");
  }

  @Test
  void oneMigrationMayRewriteAllPartitionsDetachOneAndMakeAnother() {
    start();
    server.execute(
        """
        ALTER TABLE root ADD extra int DEFAULT 7;
        ALTER TABLE root DETACH PARTITION root_a;
        CREATE TABLE root_d PARTITION OF root FOR VALUES IN (1, 5);
        INSERT INTO root VALUES (1, 'd'), (5, 'd')
        """);

    sinks.assertHas("root", "1d", "2b", "3c", "4c", "5d");
  }

  @Test
  void aPartitionThatIsDroppedBeforeItsCopyInANewEpochLosesItsRows() throws Exception {
    start();
    rig.killNodes();
    new TopicAccess(rig).delete("rig._catalog");
    server.execute("DELETE FROM root WHERE id = 4");
    rig.startNodes();
    Recovery.awaitHalt(rig);
    // No copy can begin while this transaction is open.
    try (var connection = server.connect();
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      Recovery.beginNewEpoch(rig, "catalog");
      rig.watch().await("it waits", () -> lanes("root_a").anyMatch(LaneProgress::waiting));
      server.execute("DROP TABLE root_a");
    }

    sinks.assertHas("root", "2b", "3c");
  }

  @Test
  void aPartitionThatIsRewrittenAndDroppedWhileItsRowsGoEndsEmpty() {
    rig.set("source.on_schema_change", "copy");

    start();
    server.execute(
        """
        ALTER TABLE root ADD extra int;
        CREATE TABLE root_d PARTITION OF root DEFAULT;
        INSERT INTO root SELECT id, 'd' FROM generate_series(5, 5000) id
        """);
    sinks.awaitLive();
    long seq = lanes("root_d").mapToLong(LaneProgress::seq).sum();
    server.execute("ALTER TABLE root RENAME extra TO other");
    rig.watch()
        .await(
            "its rows go",
            () -> lanes("root_d").anyMatch(lane -> lane.retracting() || lane.seq() > seq));
    server.execute("ALTER TABLE root ALTER note TYPE varchar(8); DROP TABLE root_d");

    sinks.assertHas("root", "1a", "2b", "3c", "4c");
  }

  private Stream<LaneProgress> lanes(String table) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().toString().equals("public." + table));
  }

  private void start() {
    rig.startNodes();
    sinks.awaitLive();
    server.execute(
        """
        CREATE TABLE root (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
        CREATE TABLE root_a PARTITION OF root FOR VALUES IN (1);
        CREATE TABLE root_b PARTITION OF root FOR VALUES IN (2);
        CREATE TABLE root_c PARTITION OF root FOR VALUES IN (3, 4);
        INSERT INTO root VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'c')
        """);
    sinks.awaitLive();
  }
}

package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Partitions under {@code on_drop = "keep"} go while they are not live. */
class KeptPartitionsIT {
  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("output.format", "debezium")
          .set("output.topic", "rig.{root}")
          .set("tables.\"public.kept\".on_drop", "keep")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final RootSinks sinks = new RootSinks(rig);

  @Test
  void oneThatIsDetachedBeforeItsCopyStopsAndIsWholeAfterTheRemedy() {
    start();
    rig.run("pause").succeeded();
    server.execute(
        "CREATE TABLE kept_d PARTITION OF kept FOR VALUES IN (5)",
        "INSERT INTO kept VALUES (5, 'd')");
    server.execute("ALTER TABLE kept DETACH PARTITION kept_d");
    awaitInStatus("--keep-rows", 1);

    assertThat(rig.run("resnapshot", "kept_d").code()).isOne();
    server.execute("ALTER TABLE kept ATTACH PARTITION kept_d FOR VALUES IN (5)");
    rig.run("resnapshot", "--delete-rows", "kept_d").succeeded();
    rig.run("resume").succeeded();
    sinks.awaitLive();
    server.execute("ALTER TABLE kept DETACH PARTITION kept_d; TRUNCATE kept_d");
    sinks.assertHas("kept", "1a", "2b", "3c", "4c", "5d");
  }

  @Test
  void afterANewEpochNoRowGoesBeforeItsCopyIsStored() throws Exception {
    start();
    rig.killNodes();
    new TopicAccess(rig).delete("rig._catalog");
    server.execute("DELETE FROM kept WHERE id = 4");
    rig.startNodes();
    Recovery.awaitHalt(rig);
    // No copy can begin while this transaction is open.
    try (var connection = server.connect();
        var statement = connection.createStatement()) {
      statement.execute("BEGIN; SELECT pg_current_xact_id()");
      Recovery.beginNewEpoch(rig, "catalog");
      awaitInStatus("\"repairing\"", 3);
      server.execute("DROP TABLE kept_a");
    }

    sinks.assertHas("kept", "1a", "2b", "3c");
  }

  @Test
  void aStoredCopyOutlastsARewriteAndADrop() {
    start();
    server.execute(
        """
        ALTER TABLE kept ADD extra int;
        CREATE TABLE kept_d PARTITION OF kept DEFAULT;
        INSERT INTO kept SELECT id, 'd' FROM generate_series(5, 5000) id
        """);
    sinks.awaitLive();
    long seq = lanes("kept_d").mapToLong(LaneProgress::seq).sum();
    server.execute("ALTER TABLE kept RENAME extra TO other");
    rig.watch()
        .await(
            "its rows go",
            () -> lanes("kept_d").anyMatch(lane -> lane.retracting() || lane.seq() > seq));
    server.execute("ALTER TABLE kept ALTER note TYPE varchar(8); DROP TABLE kept_d");
    rig.watch()
        .await(
            "it retires",
            () -> lanes("kept_d").allMatch(lane -> lane.state() == TableState.RETIRED));

    Stream<String> kept = IntStream.rangeClosed(5, 5000).mapToObj(id -> id + "d");
    sinks.assertHas(
        "kept", Stream.concat(Stream.of("1a", "2b", "3c", "4c"), kept).toArray(String[]::new));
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
        CREATE TABLE kept (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
        CREATE TABLE kept_a PARTITION OF kept FOR VALUES IN (1);
        CREATE TABLE kept_b PARTITION OF kept FOR VALUES IN (2);
        CREATE TABLE kept_c PARTITION OF kept FOR VALUES IN (3, 4);
        INSERT INTO kept VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'c')
        """);
    sinks.awaitLive();
  }

  private void awaitInStatus(String text, int times) {
    rig.watch().await(text, () -> rig.run("status", "--json").out().split(text, -1).length > times);
  }
}

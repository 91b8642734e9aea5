package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A debezium partition leaves its rows in its root's topic, and it or a namesake comes there. */
class LeftRowsIT {
  private static final String CLOSED = "resnapshot --fresh";
  private static final String RENAMED = "give it that name again";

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
  void anIgnoredDetachStopsThePartitionsReturnUntilAFreshCopy() {
    rig.set("tables.\"public.root\".on_drop", "ignore");
    start();
    server.execute("ALTER TABLE root DETACH PARTITION root_a");
    sinks.assertHas("root", "1a", "2a", "3b");
    server.execute(
        "DELETE FROM root_a WHERE id = 1",
        "ALTER TABLE root ATTACH PARTITION root_a FOR VALUES IN (1, 2)");

    copyAfreshOnceClosed();
    sinks.assertHas("root", "2a", "3b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newBoundsDeleteNoRowUnaskedIfDropsAreIgnored(boolean dropped) {
    rig.set("tables.\"public.root\".on_drop", "ignore");
    start();
    server.execute(
        """
        ALTER TABLE root DETACH PARTITION root_a; DELETE FROM root_a WHERE id = 1;
        ALTER TABLE root ATTACH PARTITION root_a FOR VALUES IN (2, 9)
        """);
    sinks.awaitInStatus("a new name, topic or attachment", 1);
    if (dropped) {
      long stoppedAt = lanes().mapToLong(LaneProgress::generation).max().orElseThrow();
      server.execute("DROP TABLE root_a");
      rig.watch()
          .await(
              "it has seen the drop, and waits on",
              () ->
                  lanes()
                      .filter(lane -> lane.state() == TableState.FAILED)
                      .anyMatch(lane -> lane.generation() > stoppedAt));
    }
    assertThat(recordsOfTheFirstPartition()).hasSize(2);

    assertThat(rig.run("resnapshot", "root_a").succeeded().out())
        .contains("Drop public.root_a only once it is live");

    sinks.assertHas("root", dropped ? new String[] {"3b"} : new String[] {"2a", "3b"});
  }

  @Test
  void anIgnoredDropStopsANamesakeUntilAFreshCopy() {
    rig.set("tables.\"public.root\".on_drop", "ignore");
    start();
    server.execute("DROP TABLE root_a");
    awaitForgotten();
    sinks.assertHas("root", "1a", "2a", "3b");
    makeANamesake();

    copyAfreshOnceClosed();
    sinks.assertHas("root", "2new", "3b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "TRUNCATE root_a;"})
  void anIgnoredDropStopsANamesakeThatComesInTheSameTransaction(String before) {
    rig.set("tables.\"public.root\".on_drop", "ignore");
    start();
    server.execute(
        before
            + """
            DROP TABLE root_a;
            CREATE TABLE root_a PARTITION OF root FOR VALUES IN (1, 2);
            INSERT INTO root VALUES (2, 'new')
            """);

    copyAfreshOnceClosed();
    sinks.assertHas("root", "2new", "3b");
  }

  @Test
  void aLeftOutPartitionThatIsDroppedStopsANamesakeUntilAFreshCopy() {
    start();
    leaveOut();
    server.execute("DROP TABLE root_a");
    awaitForgotten();
    include();
    makeANamesake();

    copyAfreshOnceClosed();
    sinks.assertHas("root", "2new", "3b");
  }

  @Test
  void aLeftOutPartitionThatIsRenamedAndIncludedStopsUntilItHasItsNameAgain() {
    start();
    leaveOut();
    renameAndTakeTheRemedy();
  }

  @Test
  void aLeftOutPartitionThatIsRenamedAfterANewEpochStopsUntilItHasItsNameAgain() {
    start();
    leaveOut();
    rig.killNodes();
    new TopicAccess(rig).empty("rig._checkpoints");
    rig.startNodes();
    Recovery.awaitHalt(rig);
    rig.run("new-epoch", "--yes").succeeded();
    sinks.assertHas("root", "1a", "2a", "3b");
    renameAndTakeTheRemedy();
  }

  @Test
  void aLeftOutPartitionThatIsRenamedBeforeTwoNewEpochsStopsUntilItIsCopiedAfresh() {
    start();
    leaveOut();
    rig.killNodes();
    rename();
    beginNewEpoch("rig._checkpoints");
    sinks.awaitInStatus(RENAMED, 1);
    beginNewEpoch("rig._catalog");
    sinks.awaitInStatus(RENAMED, 1);

    server.execute("ALTER TABLE renamed RENAME TO root_a");
    rig.set("source.exclude", List.of());
    rig.restartNodesInTurn();
    sinks.awaitInStatus(CLOSED, 1);
    assertThat(recordsOfTheFirstPartition()).hasSize(2);
    rig.run("resnapshot", "--fresh", "root_a").succeeded();
    sinks.assertHas("root", "2a", "3b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "rig._checkpoints", "rig._catalog"})
  void aLeftOutPartitionThatARestoreRenamesAndRenumbersStopsUntilItIsCopiedAfresh(String lostNext) {
    start();
    leaveOut();
    rig.killNodes();
    server.crash();
    rig.source().reinitialize();
    server.resume();
    server.execute(
        """
        SELECT lo_create(0) FROM generate_series(1, 5000);
        CREATE TABLE root (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
        CREATE TABLE renamed PARTITION OF root FOR VALUES IN (1, 2);
        CREATE TABLE root_b PARTITION OF root FOR VALUES IN (3);
        ALTER TABLE renamed REPLICA IDENTITY FULL;
        ALTER TABLE root_b REPLICA IDENTITY FULL;
        INSERT INTO root VALUES (2, 'a'), (3, 'b')
        """);
    if (lostNext.isEmpty()) {
      rig.set("source.exclude", List.of());
    }
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "");
    sinks.awaitInStatus(RENAMED, 1);
    if (!lostNext.isEmpty()) {
      beginNewEpoch(lostNext);
      sinks.awaitInStatus(RENAMED, 1);
    }
    assertThat(recordsOfTheFirstPartition()).hasSize(2);

    server.execute("ALTER TABLE renamed RENAME TO root_a");
    rig.set("source.exclude", List.of());
    rig.restartNodesInTurn();
    sinks.awaitInStatus(CLOSED, 1);
    rig.run("resnapshot", "--fresh", "root_a").succeeded();
    sinks.assertHas("root", "2a", "3b");
    server.execute("ALTER TABLE root_a RENAME TO renamed");
    sinks.assertHas("root", "2a", "3b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rig._checkpoints", "rig._catalog"})
  void aNameStaysClosedThroughNewEpochsBeforeAndAfterItsNamesakeComes(String lost) {
    rig.set("tables.\"public.root\".on_drop", "ignore");
    start();
    server.execute("DROP TABLE root_a");
    awaitForgotten();
    beginNewEpoch(lost);
    sinks.awaitLive();
    makeANamesake();
    sinks.awaitInStatus(CLOSED, 1);

    assertThat(beginNewEpoch(lost)).containsSubsequence(CLOSED, "public.root_a");

    sinks.awaitInStatus(CLOSED, 1);
    assertThat(recordsOfTheFirstPartition()).hasSize(2);
    rig.run("resnapshot", "--fresh", "root_a").succeeded();
    sinks.assertHas("root", "2new", "3b");
  }

  private String beginNewEpoch(String lostTopic) {
    rig.killNodes();
    new TopicAccess(rig).delete(lostTopic);
    rig.startNodes();
    return Recovery.beginNewEpoch(rig, "Kafka");
  }

  private void renameAndTakeTheRemedy() {
    rename();
    sinks.awaitInStatus(RENAMED, 1);
    assertThat(recordsOfTheFirstPartition()).hasSize(2);

    server.execute("ALTER TABLE renamed RENAME TO root_a");
    sinks.awaitInStatus(RENAMED, 0);
    include();
    sinks.assertHas("root", "2a", "3b");
    server.execute("ALTER TABLE root_a RENAME TO renamed");
    sinks.assertHas("root", "2a", "3b");
  }

  /** Under any name. The other one is copied again in each new epoch. */
  private Stream<ConsumerRecord<byte[], byte[]>> recordsOfTheFirstPartition() {
    return sinks
        .records("root")
        .filter(record -> !new String(record.key(), UTF_8).contains("\"id\":3"));
  }

  private void rename() {
    server.execute("DELETE FROM root WHERE id = 1", "ALTER TABLE root_a RENAME TO renamed");
  }

  private void copyAfreshOnceClosed() {
    sinks.awaitInStatus(CLOSED, 1);
    assertThat(sinks.records("root")).hasSize(3);
    rig.run("resnapshot", "--fresh", "root_a").succeeded();
  }

  private void makeANamesake() {
    server.execute(
        "CREATE TABLE root_a PARTITION OF root FOR VALUES IN (1, 2)",
        "INSERT INTO root VALUES (2, 'new')");
  }

  private void leaveOut() {
    rig.set("source.exclude", List.of("public.root_a"));
    rig.restartNodesInTurn();
    rig.watch()
        .await(
            "it has retired", () -> lanes().allMatch(lane -> lane.state() == TableState.RETIRED));
  }

  private void include() {
    rig.set("source.exclude", List.of());
    rig.restartNodesInTurn();
    sinks.awaitLive();
  }

  private void awaitForgotten() {
    rig.watch().await("it is forgotten", () -> lanes().findAny().isEmpty());
  }

  private Stream<LaneProgress> lanes() {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().table().equals("root_a"));
  }

  private void start() {
    rig.startNodes();
    sinks.awaitLive();
    server.execute(
        """
        CREATE TABLE root (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
        CREATE TABLE root_a PARTITION OF root FOR VALUES IN (1, 2);
        CREATE TABLE root_b PARTITION OF root FOR VALUES IN (3);
        INSERT INTO root VALUES (1, 'a'), (2, 'a'), (3, 'b')
        """);
    sinks.awaitLive();
  }
}

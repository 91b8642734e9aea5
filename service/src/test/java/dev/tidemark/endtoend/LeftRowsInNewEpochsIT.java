package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that a debezium partition has left are still known after Kafka loses a topic. */
class LeftRowsInNewEpochsIT extends LeftRowsFixture {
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

  @Test
  void aDetachedPartitionThatReturnsAfterALostCatalogStopsUntilItsLeftRowsAreDeleted() {
    rig.set("tables.\"public.root\".on_drop", "ignore");
    start();
    server.execute("ALTER TABLE root DETACH PARTITION root_a", "DELETE FROM root_a WHERE id = 1");
    sinks.awaitLive();
    rig.watch()
        .await(
            "its first lane is forgotten",
            () -> lanes().allMatch(lane -> lane.placement().version() > 0));
    beginNewEpoch("rig._catalog");
    sinks.awaitLive();
    server.execute("ALTER TABLE root ATTACH PARTITION root_a FOR VALUES IN (1, 2)");

    sinks.awaitInStatus(CLOSED, 1);
    rig.run("resnapshot", "--fresh", "root_a").succeeded();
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
}

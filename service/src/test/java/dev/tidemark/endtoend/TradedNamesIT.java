package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.Recovery;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A debezium partition has left rows in its root's topic, and trades names in a restore. */
class TradedNamesIT extends LeftRowsFixture {
  @Test
  void aLeftOutPartitionThatTakesASiblingsNameInARestoreStopsUntilItIsCopiedAfresh() {
    start();
    leaveOut();
    restoreWithOtherIds(Map.of("root_b", "1, 2, 3"));
    rig.set("source.exclude", List.of());
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "");
    sinks.awaitInStatus(RENAMED, 1);

    server.execute("ALTER TABLE root_b RENAME TO root_a");
    copyAfreshOnceIncluded();
    sinks.assertHas("root", "2a", "3b");
  }

  @Test
  void aLeftOutPartitionThatLosesItsNameToAnotherInARestoreStopsUntilThatIsCopiedAfresh() {
    start();
    leaveOut();
    restoreWithOtherIds(Map.of("renamed", "1, 2", "root_b", "3", "root_a", "4"));
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "");
    sinks.awaitInStatus(RENAMED, 2);

    copyAfreshOnceIncluded();
    sinks.assertHas("root", "2a", "3b");
  }

  @Test
  void twoLeftOutPartitionsThatSwapNamesInARestoreAreCopiedOnlyOnceTheRowsOfBothAreDeleted() {
    start();
    rig.set("source.exclude", List.of("public.root_a", "public.root_b"));
    rig.restartNodesInTurn();
    rig.watch()
        .await(
            "both have retired",
            () ->
                rig.watch().shards().stream()
                    .flatMap(shard -> shard.lanes().stream())
                    .allMatch(lane -> lane.state() == TableState.RETIRED));
    restoreWithOtherIds(Map.of("root_b", "1, 2", "root_a", "3"));
    rig.set("source.exclude", List.of());
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "");
    sinks.awaitInStatus(CLOSED, 2);

    rig.run("resnapshot", "--fresh", "root_b").succeeded();
    sinks.awaitInStatus(RENAMED, 1);
    assertThat(recordsOfTheFirstPartition()).hasSize(2);

    rig.run("resnapshot", "--fresh", "root_a").succeeded();
    sinks.assertHas("root", "2a", "3b");
  }

  private void copyAfreshOnceIncluded() {
    rig.set("source.exclude", List.of());
    rig.restartNodesInTurn();
    sinks.awaitInStatus(CLOSED, 1);
    assertThat(recordsOfTheFirstPartition()).hasSize(2);
    rig.run("resnapshot", "--fresh", "root_a").succeeded();
  }
}

package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Recovery;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that a debezium partition has left are still known after the source is restored. */
class LeftRowsAfterRestoreIT extends LeftRowsFixture {
  @ParameterizedTest
  @ValueSource(strings = {"", "rig._checkpoints", "rig._catalog"})
  void aLeftOutPartitionThatARestoreRenamesAndRenumbersStopsUntilItIsCopiedAfresh(String lostNext) {
    start();
    leaveOut();
    restoreWithOtherIds(Map.of("renamed", "1, 2", "root_b", "3"));
    if (lostNext.isEmpty()) {
      rig.set("source.exclude", List.of());
    }
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "");
    // Either may be the left-out one. While that is excluded, root_b stops as its misspelling.
    sinks.awaitInStatus(RENAMED, lostNext.isEmpty() ? 2 : 1);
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
}

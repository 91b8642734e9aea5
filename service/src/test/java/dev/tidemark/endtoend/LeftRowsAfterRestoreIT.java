package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Recovery;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that a debezium partition has left are still known after the source is restored. */
class LeftRowsAfterRestoreIT extends LeftRowsFixture {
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
}

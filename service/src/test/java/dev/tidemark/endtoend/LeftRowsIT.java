package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A debezium partition leaves its rows in its root's topic, and it or a namesake comes there. */
class LeftRowsIT extends LeftRowsFixture {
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
}

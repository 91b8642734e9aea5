package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables that a shard first hears of when it has recovered from a loss of journal. */
class TablesAfterALossTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void loseJournal(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.heartbeat();
    shard.settle();
    table.loseABatch();
    shard.settle();
  }

  @Test
  void aNewDebeziumPartitionIsCopiedAfreshWithNoOperator() {
    table.capture = capture(PLACEMENT, Format.DEBEZIUM, "c");
    shard.mark(new Mark.Created(table.capture, false, null));
    shard.settle();
    shard.takeOver();
    startTwice();
    table.offer(shard.stage("a", Map.of("a", 1L)), false);
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(table.values()).containsExactly("a");
    assertThat(shard.committed).map(Sent::seq).allMatch(seq -> seq > 1_000_000);
  }

  @Test
  void aKeylessTableThatMayHaveBeenStartedIsNot() {
    table.capture = capture(PLACEMENT, Format.DEBEZIUM, "c");
    startTwice();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void aKeyedTableFirstDeletesWhicheverKeysItsTopicHas() {
    Shape shape = table.capture.shape();
    Settings debezium = new Settings(Format.DEBEZIUM, false, false, false, false);
    table.capture = capture(PLACEMENT, debezium, shape.columns(), List.of(0));
    startTwice();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  @KnownIssue("once a shard has lost journal or state, each later partition begins with a gap")
  void aNewPartitionHasEventsFromItsFirstRow() {
    shard.mark(new Mark.Created(table.capture, false, null));
    shard.insert("first");
    shard.settle();

    assertThat(shard.earlyChanges).isOne();
  }

  /** The first start only moves seq past what the lost journal may have used. */
  private void startTwice() {
    table.start(table.capture, false);
    shard.settle();
    table.beginRead();
    shard.settle();
  }
}

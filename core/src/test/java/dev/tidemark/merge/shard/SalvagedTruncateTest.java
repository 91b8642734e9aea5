package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka loses the checkpoints after a kept table's truncate, and before its rows are deleted. */
class SalvagedTruncateTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aTableThatWasNotFollowedIsEmptiedAtItsDrop() {
    emitARow(Format.JSON);
    table.loseABatch();
    shard.settle();
    table.heartbeat();
    shard.hurry();
    shard.truncate();
    shard.hurry();
    loseStateAndDrop();

    assertThat(table.values()).containsExactly("old", "truncate");
  }

  @Test
  void aDebeziumTableStillOwesItsDeletes() {
    emitARow(Format.DEBEZIUM);
    shard.truncate();
    shard.settle();
    loseStateAndDrop();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void rowsThatCameAfterTheTruncateWasEmittedStay() {
    emitARow(Format.JSON);
    shard.truncate();
    shard.insert("new");
    shard.settle();
    loseStateAndDrop();

    assertThat(table.values()).containsExactly("old", "truncate", "new");
  }

  private void emitARow(Format format) {
    Settings keep = new Settings(format, false, false, false, false, false, true);
    table.capture = capture(PLACEMENT, keep, table.capture.shape().columns(), List.of(0));
    table.goLive();
    shard.insert("old");
    shard.settle();
  }

  private void loseStateAndDrop() {
    shard.loseCheckpoints();
    shard.loseJournal();
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    shard.drop();
    Token listedAfter = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, false, listedAfter));
    shard.settle();
  }
}

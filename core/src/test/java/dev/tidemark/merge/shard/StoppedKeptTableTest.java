package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table under "stop" and "keep" fails at a rewrite, and is then truncated and dropped. */
class StoppedKeptTableTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void itIsEmptiedOnlyAfterAResnapshot() {
    stopTruncateAndDrop(Format.JSON);
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(table.values()).containsExactly("kept");

    resnapshotAndRetire();
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  @Test
  void aDebeziumTableStillOwesItsDeletesThen() {
    stopTruncateAndDrop(Format.DEBEZIUM);
    resnapshotAndRetire();

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.lane().digest().rows()).isEqualTo(1);
  }

  private void stopTruncateAndDrop(Format format) {
    Settings settings = Fixtures.settings(format, true, false, false, false, false, true);
    table.capture = capture(PLACEMENT, settings, table.capture.shape().columns(), List.of());
    table.goLive();
    shard.insert("kept");
    shard.rewrite(table.capture.shape());
    shard.truncate();
    shard.drop();
    shard.settle();
  }

  private void resnapshotAndRetire() {
    shard.takeOver();
    shard.mark(new Mark.Resnapshot(PLACEMENT));
    Token listedAfter = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, false, listedAfter));
    shard.settle();
  }
}

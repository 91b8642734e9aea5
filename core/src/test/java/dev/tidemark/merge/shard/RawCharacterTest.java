package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A "char" above 127, as PostgreSQL 14 prints it. */
class RawCharacterTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    var column = Samples.column("grade", "\"char\"");
    table.capture = capture(PLACEMENT, table.capture.settings(), List.of(column), List.of());
  }

  @Test
  void aChangeWithOneFailsItsTable() {
    table.goLive();
    shard.insert("e");
    shard.insert("Ã");
    shard.settle();

    assertThat(table.values()).containsExactly("e");
    assertThat(shard.lane().error()).contains("above 127");
    assertThat(shard.lane().eventsTo()).isEqualTo(shard.cursor.pos() - 1);
  }

  @Test
  void soDoesACopiedRow() {
    table.beginRead();
    table.offer(shard.stage("Ã", Map.of("Ã", 1L)), false);
    shard.settle();

    assertThat(table.values()).isEmpty();
    assertThat(shard.lane().error()).contains("above 127");
  }
}

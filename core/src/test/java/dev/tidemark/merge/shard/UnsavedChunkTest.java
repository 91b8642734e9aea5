package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit inside a transaction has taken a chunk's rows along, and could save no state. */
class UnsavedChunkTest {
  private ScriptedShard shard;

  @BeforeEach
  void commitInsideTheNextTransaction(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    shard.patienceMillis = 5000;
    ScriptedTable table = new ScriptedTable(shard);
    table.beginRead();
    shard.settle();
    List<Staged> rows = List.of(shard.stage("copied", Map.of("copied", 1L)));
    Mark high =
        new Mark.High(
            PLACEMENT, table.generation, 1, table.token, Chunk.of(Range.ALL), rows, false, true);
    shard.commitAndOpenAnother(batch -> batch.mark(1, Slice.of(high.encode())), "a");
    shard.settle();
    assertThat(table.values()).contains("copied");
  }

  @Test
  void aSuccessorReplaysIt() {
    assertThatCode(this::takeOver).doesNotThrowAnyException();
  }

  @Test
  @KnownIssue("no replay leads to that commit without the chunk, so the whole shard halts")
  void itsLossStopsNoShard() {
    shard.loseStaging();

    assertThatCode(this::takeOver).doesNotThrowAnyException();
  }

  private void takeOver() {
    shard.takeOver();
    shard.settle();
  }
}

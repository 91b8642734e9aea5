package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.progress.TableState;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chunk shares its batch with the start of a transaction, in which no state can be saved. */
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
  void theLossOfAnUnsavedChunkStopsNoShard() {
    shard.loseStaging();

    assertThatCode(this::takeOver).doesNotThrowAnyException();
  }

  @Test
  void theLossOfAnUnsavedChunkDoesNotStopItsTable() {
    shard.loseStaging();
    takeOver();
    shard.insertWithoutCommit("b");
    shard.commitTransaction();
    shard.settle();

    assertThat(shard.committed).extracting(Sent::what).containsExactly("copied", "a", "b");
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  private void takeOver() {
    shard.takeOver();
    shard.settle();
  }
}

package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that the source truncates more often than its write transactions end. */
class TruncatedTableTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JSON", "DEBEZIUM"})
  void aTruncateDoesNotMakeACopyWaitForOpenTransactionsAgain(Format format) {
    table.capture = capture(PLACEMENT, format, "c");
    table.beginRead();
    long open = shard.cursor.pos() + 1;
    table.heartbeat();
    shard.truncate();
    shard.settle();
    assertThat(shard.lane().waiting()).isFalse();

    read(new Token(shard.cursor.pos() + 1, List.of(open)), Staged.NOTHING, false);
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void aReadThatDidNotSeeTheTruncateDoesNotCount() {
    table.beginRead();
    shard.truncate();
    shard.settle();
    read(new Token(shard.cursor.pos(), List.of()), shard.stage("old", Map.of("old", 1L)), false);

    assertThat(table.values()).containsExactly("truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @Test
  void aLiveDebeziumTableIsRepairedAtOnce() {
    table.capture = capture(PLACEMENT, Format.DEBEZIUM, "c");
    table.goLive();
    shard.insert("old");
    long open = shard.cursor.pos() + 1;
    table.heartbeat();
    shard.truncate();
    shard.settle();
    read(
        new Token(shard.cursor.pos() + 1, List.of(open)),
        shard.stage("old", Map.of("old", -1L)),
        true);

    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().digest().rows()).isZero();
  }

  /** A table that is taken for empty is read in one go, by one reader, with no brake on its lag. */
  @Test
  void theCopyIsPlannedForWhatHasBeenLoadedSinceTheTruncate() {
    table.capture = capture(PLACEMENT, Format.DEBEZIUM, "c");
    table.goLive();
    shard.insert("old");
    shard.truncate();
    shard.insert("a");
    shard.insert("b");
    shard.settle();
    shard.takeOver();
    shard.insert("c");
    shard.settle();

    assertThat(shard.lane().estimatedRows()).isEqualTo(3);
    assertThat(shard.plannedBytes).isEqualTo(6);
  }

  private void read(Token token, Staged rows, boolean repair) {
    table.generation = shard.lane().generation();
    table.token = token;
    shard.mark(new Mark.Low(PLACEMENT, table.generation, 1, Range.ALL));
    table.offer(rows, repair);
    shard.settle();
  }
}

package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Debut;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A failover that undoes the making of a table under {@code on_drop = "keep"}. */
@ParameterizedClass
@EnumSource(
    value = Format.class,
    names = {"JSON", "DEBEZIUM"})
class UndoneTableTest {
  private static final Placement TABLE =
      new Placement(new TableName("public", "kept"), "kept", false, List.of(0));

  @Parameter private Format format;
  private ScriptedMerger shard;
  private Capture capture;
  private long debutPos;

  @BeforeEach
  void goLive(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    capture = Samples.capture(TABLE, format).keepingOnDrop();
    shard.mark(shard.startOf(capture));
    debutPos = shard.pos;
    shard.cover();
    shard.insert(capture);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "0,true", "2,true"})
  void itAsksWhetherTheRowsStay(int stepsOfADrop, boolean keep) {
    List.<Runnable>of(this::drop, this::retire).subList(0, stepsOfADrop).forEach(Runnable::run);
    failOverAt(debutPos - 1);
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().error()).endsWith("--keep-rows");
    assertThat(shard.records).containsExactly("change 1");

    shard.mark(new Mark.Resnapshot(TABLE, keep));
    retire();

    assertThat(shard.lane().state()).isNotEqualTo(TableState.FAILED);
    assertThat(shard.lane().retracting() || shard.records.contains("truncate 2")).isEqualTo(!keep);
  }

  @Test
  void aTableThatTheNewPrimaryHadWasDropped() {
    failOverAt(debutPos);

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @Test
  void givingUpParkedRecordsUndoesNothing() {
    drop();
    shard.mark(new Mark.FreshCopy(TABLE, 9000, false, List.of(), debutPos - 1));
    retire();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @Test
  void itsTombstoneSaysWhereItCame() {
    drop();
    retire();

    assertThat(shard.lane().raise(Tombstone.of(TABLE, List.of())).debut())
        .isEqualTo(new Debut(0, debutPos));
  }

  @Test
  void nothingIsAskedOfTheRowsThatAForgottenNamesakeHasLeft(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    Tombstone earlier = Tombstone.of(TABLE, List.of()).raised(0, 5, 0, true);
    shard.mark(new Mark.Created(capture, false, false, false, earlier));
    failOverAt(shard.pos - 1);

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.records).isEmpty();
  }

  private void failOverAt(long forkPos) {
    shard.reopen();
    shard.merger.gap(forkPos, shard.pos += 50);
    shard.reopen();
    retire();
  }

  private void drop() {
    shard.commit(
        new Entry.Altered(1, capture.shape().relation(), new Description.Dropped(), false));
  }

  private void retire() {
    Token list = new Token(shard.pos + 1, List.of());
    shard.mark(new Mark.Retire(TABLE, Long.MAX_VALUE, true, false, list, false, false));
  }
}

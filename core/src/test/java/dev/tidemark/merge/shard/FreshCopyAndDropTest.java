package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Tombstone;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A debezium table with no key, whose rows no one can delete once a fresh copy has left them. */
class FreshCopyAndDropTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void emitARow(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.capture = capture(PLACEMENT, Format.DEBEZIUM, "c");
    table.goLive();
    shard.insert("old");
  }

  @Test
  void aFreshCopyJustAfterTheDropLeavesTheDeletesDue() {
    shard.drop();
    copyAfresh();
    retire();

    assertDeletesItsRow();
  }

  @Test
  void aFreshCopyBetweenTwoRetirementsDoesNotEndADroppedTablesDeletes() {
    shard.drop();
    retire();
    copyAfresh();
    retire();

    assertDeletesItsRow();
  }

  @Test
  void rowsThatCannotBeReadBackAreGivenUpOnceTheSinksAreEmptied() {
    shard.drop();
    retire();
    shard.mark(new Mark.OutputLost(PLACEMENT, shard.lane().generation()));
    shard.mark(Fixtures.freshCopy(PLACEMENT, 0, true));
    retire();

    assertLeavesItsRowAndSaysSo();
  }

  @Test
  void aFreshCopyJustBeforeTheDropLeavesTheDeletesDue() {
    copyAfresh();
    shard.drop();
    retire();

    assertDeletesItsRow();
  }

  @Test
  void aFreshCopyAloneDeletesItToo() {
    copyAfresh();
    table.start(table.capture, true);
    shard.settle();

    assertDeletesItsRow();
  }

  private void copyAfresh() {
    shard.mark(Fixtures.freshCopy(PLACEMENT));
    shard.settle();
  }

  private void retire() {
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.GONE));
    shard.settle();
  }

  private void assertDeletesItsRow() {
    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.lane().digest().rows()).isOne();
    assertThat(shard.lane().freshSeq()).isZero();
  }

  private void assertLeavesItsRowAndSaysSo() {
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.described.getLast().freshSeq()).isEqualTo(2);
    assertThat(shard.lane().raise(Tombstone.of(PLACEMENT, List.of())).leavesRows()).isTrue();
  }
}

package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.History;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A shard that has lost its history emits nothing more, until it has started blank. */
class LostShardTest {
  private static final long BASE = 5_000_000;

  private ScriptedShard shard;
  private ScriptedTable table;

  enum Loss {
    CHECKPOINTS,
    CHECKPOINTS_AND_REPORTS,
    CHECKPOINTS_INSIDE_A_TRANSACTION,
    CHECKPOINTS_AFTER_A_FAILOVER,
    JOURNAL,
    JOURNAL_INSIDE_A_TRANSACTION,
    ALL_SINCE_A_BACKUP,
    WHAT_A_REPLAY_NEEDS,
    THE_BEGINNING_OF_AN_EPOCH
  }

  @BeforeEach
  void emit(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.goLive();
    shard.insert("old");
    shard.settle();
  }

  @ParameterizedTest
  @EnumSource
  void aShardThatHasLostItsHistoryStopsAndThenGoesOnAboveTheBase(Loss loss) {
    inflict(loss);
    List<Sent> before = List.copyOf(shard.sent);
    shard.insert("unsent");

    for (int owner = 0; owner < 2; owner++) {
      assertThatThrownBy(this::takeOver).isInstanceOf(JournalLostException.class);
    }
    assertThat(shard.sent).isEqualTo(before);

    startBlank();
    start(BASE);
    shard.insert("new");
    shard.settle();

    assertThat(shard.sent.subList(before.size(), shard.sent.size()))
        .extracting(Sent::seq, Sent::what)
        .containsExactly(tuple(BASE + 1, "truncate"), tuple(BASE + 2, "new"));
    assertThat(shard.sent).map(Sent::pos).isSorted();
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().earlySeq()).isEqualTo(BASE);
    assertThat(shard.lane().gap().from()).isZero();
  }

  @Test
  void aStartWhoseWriterDidNotKnowOfTheLossIsVoid() {
    startBlank();
    shard.takeOver();

    start(0);
    shard.insert("new");
    shard.settle();

    assertThat(table.values()).containsExactly("old");
  }

  @Test
  void aTableThatIsMadeLaterHasEventsFromItsFirstRow() {
    startBlank();

    shard.mark(Fixtures.created(table.capture, false, null));
    shard.insert("first");
    start(BASE);

    assertThat(shard.earlyChanges).isOne();
    assertThat(shard.lane().earlySeq()).isOne();
    assertThat(shard.lane().gap()).isNull();
  }

  @Test
  void aPauseOfAllCopyingOutlastsIt() {
    shard.mark(new Mark.PauseAll(true));
    shard.settle();

    startBlank();
    table.heartbeat();
    shard.settle();

    assertThat(shard.lastReport().orElseThrow().paused()).isTrue();
  }

  private void inflict(Loss loss) {
    switch (loss) {
      case CHECKPOINTS -> shard.loseCheckpoints();
      case CHECKPOINTS_AND_REPORTS -> {
        shard.loseCheckpoints();
        shard.loseReports();
      }
      case CHECKPOINTS_INSIDE_A_TRANSACTION -> {
        commitAPart();
        shard.loseCheckpoints();
      }
      case CHECKPOINTS_AFTER_A_FAILOVER -> {
        shard.lineage = Fixtures.lineage(1, 2, 0, shard.cursor.pos(), 0, 2, shard.cursor.pos() - 1);
        shard.cursor = Cursor.after(500);
        table.heartbeat();
        shard.loseCheckpoints();
      }
      case JOURNAL -> {
        table.heartbeat();
        shard.loseJournal();
      }
      case JOURNAL_INSIDE_A_TRANSACTION -> {
        commitAPart();
        shard.loseJournal();
      }
      case ALL_SINCE_A_BACKUP -> {
        Runnable restore = shard.backUp();
        shard.insert("forgotten");
        shard.settle();
        restore.run();
      }
      case WHAT_A_REPLAY_NEEDS -> shard.miscountTheLastCommit();
      case THE_BEGINNING_OF_AN_EPOCH -> shard.lineage = Fixtures.lineage(2, 2, 0, 0, 0);
    }
  }

  private void commitAPart() {
    shard.patienceMillis = 5000;
    shard.insertWithoutCommit("unreported");
    shard.insertWithoutCommit("held");
    shard.settle();
    assertThat(table.values()).endsWith("unreported");
    shard.commitTransaction();
  }

  private void takeOver() {
    shard.takeOver();
    shard.settle();
  }

  private void startBlank() {
    Batch.Lineage run = shard.lineage;
    History history = new History(BASE, false, null, null);
    BlankShard.commit(
        shard.lastReport().orElse(ShardProgress.none(0)),
        shard,
        new Binding("address", "identity", run.epoch(), 1, 0, "", run.boot(), 0, history),
        () -> shard.cursor.pos(),
        List.of(),
        List.of());
    takeOver();
  }

  private void start(long base) {
    Mark.Start start =
        Fixtures.start(table.capture, shard.lineage.epoch(), Long.MAX_VALUE, false, 0, 0);
    table.generation = shard.mark(Fixtures.withSeqBase(start, base));
    table.heartbeat();
    table.token = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Low(ScriptedTable.PLACEMENT, table.generation, 1, Range.ALL));
    table.finishRead();
  }
}

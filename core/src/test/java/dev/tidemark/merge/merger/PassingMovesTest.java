package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's move is overtaken, by its end or by the way back. */
class PassingMovesTest {
  private static final Placement OWN = Samples.placement("p", "t", 0).with(Placement.Tie.ROOT);

  @TempDir private Path spills;

  /** Each truncate has its own placement and seq, and no row lies between them. */
  @Test
  void bothPlacementsOnlyTruncateIfItIsDroppedAcrossANewEpoch() {
    Placement next = OWN.withVersion(1, 500);
    ScriptedMerger shard = new ScriptedMerger(spills, owing(OWN, next));
    shard.mark(new Mark.Retire(next, shard.pos, false, true, new Token(shard.pos + 1, List.of())));
    shard.mark(Mark.Retire.ofMove(OWN, true, true));

    assertThat(shard.records)
        .containsExactly("truncate " + (next.baseAfter(1000) + 1), "truncate 1001");
    assertThat(shard.merger.report(shard.pos, true).lanes())
        .hasSize(2)
        .allMatch(lane -> lane.state() == TableState.RETIRED && lane.digest().rows() == 0);
  }

  @Test
  void theFormerTruncatesFirstIfOneTransactionRetiresBoth() {
    Placement next = OWN.withVersion(1, 500);
    ScriptedMerger shard = new ScriptedMerger(spills, owing(OWN, next));
    shard.commit(
        Stream.of(
                new Mark.Revive(Tombstone.of(next, List.of()), true),
                Mark.Retire.ofMove(OWN, true, true),
                new Mark.Retire(next, shard.pos, false, true, new Token(shard.pos + 1, List.of())))
            .map(mark -> new Entry.Marked(1, mark))
            .toArray(Entry[]::new));

    assertThat(shard.records)
        .containsExactly("truncate 1001", "truncate " + (next.baseAfter(1000) + 1));
  }

  @Test
  void aKeptOneAsksIfItReturnsAcrossTwoNewEpochs() {
    Capture back = Samples.capture(OWN.withVersion(1, 1000), Format.DEBEZIUM).keepingOnDrop();
    Debt debt = new Debt(back, 0, null, new Abandoned(1001, null, false, 0), Verdict.UNWATCHED);
    Stretch former = new Stretch(new TableName("public", "former"), 1, 2, 0);
    LeftRows doubted = new LeftRows(OWN, 0, 7, former, Verdict.VANISHED);
    ScriptedMerger shard =
        new ScriptedMerger(
            spills, MergerState.blank(0, false, List.of(debt), 5000).with(List.of(doubted)));
    shard.mark(shard.startOf(back));

    assertThat(shard.lane().error()).endsWith("--keep-rows");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theAnswerLeavesItsOwnDebtAsItIs(boolean keeps) {
    Capture back = Samples.capture(OWN.withVersion(1, 1000), Format.DEBEZIUM).keepingOnDrop();
    Debt debt = new Debt(back, 0, null, new Abandoned(1001, null, false, 0), Verdict.UNWATCHED);
    Stretch former = new Stretch(new TableName("public", "former"), 1, 2, 0);
    LeftRows doubted = new LeftRows(OWN, 0, 7, former, Verdict.VANISHED);
    ScriptedMerger shard =
        new ScriptedMerger(
            spills, MergerState.blank(0, false, List.of(debt), 5000).with(List.of(doubted)));
    shard.mark(shard.startOf(back));
    shard.reopen();
    shard.mark(new Mark.Resnapshot(back.placement()));
    shard.mark(shard.startOf(back));
    assertThat(shard.lane().error()).as("only an answer ends it").endsWith("--keep-rows");

    shard.mark(new Mark.Resnapshot(back.placement(), keeps, shard.pos));
    shard.reopen();
    shard.mark(shard.startOf(back));
    assertThat(shard.lane())
        .returns(true, LaneProgress::replacing)
        .returns(false, LaneProgress::retracting);
    shard.scan();
    assertThat(shard.merger.copies().getFirst().abandoned().orElseThrow())
        .returns(1001L, Abandoned::fromSeq)
        .returns(keeps ? List.of() : List.of(former), Abandoned::earlier);
  }

  @Test
  @KnownIssue("a kept table that is attached and detached at once never reaches its root's topic")
  void aKeptOneAsksIfItIsDetachedBeforeAListShowsItsAttach() {
    Capture any = Samples.capture(OWN, Format.JSON).keepingOnDrop();
    Capture plain = any.with(any.shape().withAttachment(Attachment.NONE), List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(plain);
    Attachment root =
        new Attachment(5, "1", false, true).under(List.of(new TableName("public", "root")));
    for (Attachment now : List.of(root, Attachment.NONE)) {
      shard.commit(
          new Entry.Altered(
              1, 7, new Description.Usable(plain.shape().withAttachment(now)), false));
    }
    shard.mark(shard.startOf(plain));

    assertThat(shard.lane().error()).isNotNull();
  }

  private static MergerState owing(Placement... tables) {
    List<Debt> debts =
        Stream.of(tables)
            .map(table -> Samples.capture(table, Format.JSON))
            .map(table -> new Debt(table, null, new Abandoned(1, null, false, 0)))
            .toList();
    return MergerState.blank(0, false, debts, 1000);
  }
}

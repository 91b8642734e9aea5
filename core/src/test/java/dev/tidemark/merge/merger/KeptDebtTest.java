package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a lost history, a leaf under "keep" gives up its rows only for a stored copy. */
@ParameterizedClass
@EnumSource(
    value = Format.class,
    names = {"JSON", "DEBEZIUM"})
class KeptDebtTest {
  private static final Placement LEAF =
      new Placement(
              new TableName("public", "leaf"),
              "p.public.root",
              true,
              List.of(0),
              List.of(new TableName("public", "root")))
          .inFamily(List.of(0), null);
  private static final Mark MOVE = Mark.Retire.ofMove(LEAF, true, false);

  @Parameter private Format format;
  @TempDir private Path spills;
  private ScriptedMerger shard;

  @Test
  void aDetachBeforeItsCopyIsStoredTakesNoRow() {
    start(false);
    shard.commit(detach());
    shard.mark(MOVE);
    assertThat(shard.lane().error()).endsWith("--keep-rows");
    shard.mark(new Mark.Resnapshot(LEAF, true));
    shard.mark(MOVE);

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.records).isEmpty();
  }

  @Test
  void norDoesADrop() {
    start(false);
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    shard.mark(new Mark.Retire(LEAF, shard.pos, true, false, new Token(shard.pos + 1, List.of())));

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.records).isEmpty();
  }

  /** Records may have run ahead of the last report, which only a lane with no format admits. */
  @Test
  void itThenVouchesForNoSeqOfTheLostHistory() {
    start(false);
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    assertRetiresWithAnError();
    LaneProgress retired = shard.lane();
    shard.mark(new Mark.Created(namesake(), false, false, false, null));

    assertThat(List.of(retired, shard.lane()))
        .allMatch(lane -> lane.settings() == null || lane.seq() >= 5000);
  }

  @Test
  void aPlainTableWhoseNameMovesOnSaysThatItsRowsAreInDoubt() {
    Capture plain = Samples.capture(Samples.placement("p", "t", 0), format).keepingOnDrop();
    Debt debt = new Debt(plain, Samples.live(plain, 5), new Abandoned(1, null, false, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
    shard.mark(Mark.Retire.ofAbandoned(plain.placement(), true));

    assertThat(shard.lane().error()).contains("while it was not live");
  }

  @Test
  void anOperatorCanHaveThemDeleted() {
    start(false);
    shard.mark(MOVE);
    shard.mark(new Mark.Resnapshot(LEAF, false));
    shard.mark(MOVE);

    assertThat(shard.lane().retracting() || shard.records.contains("truncate 5001")).isTrue();
  }

  @Test
  void aStoredCopyEndsWithTheTableAsItWasAtItsDetach() {
    start(false);
    Mark.Scanned scan = shard.scan();
    shard.insert(kept());
    Mark.Start late = shard.startOf(kept());
    shard.commit(detach());
    shard.mark(late);
    shard.commit(new Entry.Truncate(1, 7));
    shard.insert(kept());
    shard.mark(MOVE);
    if (format == Format.DEBEZIUM) {
      endDeletes();
    }
    shard.fold(scan);
    shard.mark(MOVE);

    assertThat(shard.lane())
        .returns(TableState.RETIRED, LaneProgress::state)
        .returns(null, LaneProgress::error)
        .returns(1L, lane -> lane.digest().rows());
  }

  @Test
  void deletesThatNoCopyCouldFollowDoNotBegin() {
    start(true);

    assertThat(shard.lane().state())
        .isEqualTo(format == Format.DEBEZIUM ? TableState.FAILED : TableState.REPAIRING);
    shard.mark(new Mark.FreshCopy(LEAF, 9000, true, List.of(), null));
    shard.mark(shard.startOf(kept()));
    Mark.Scanned scan = shard.scan();
    if (format == Format.DEBEZIUM) {
      endDeletes();
    }
    shard.fold(scan);
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void aStoredCopyOutlastsAGap() {
    start(false);
    Mark.Scanned scan = shard.scan();
    shard.insert(kept());
    if (format == Format.DEBEZIUM) {
      endDeletes();
    }
    shard.merger.gap(shard.pos, shard.pos += 50);
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    shard.fold(scan);

    assertThat(shard.lane().digest().rows()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gap", "resnapshot", "fresh", "rewrite", "start", "refusal", "namesake"})
  void whateverComesTakesEffectAfterIt(String what) {
    start(false);
    Mark.Scanned scan = shard.scan();
    Entry row = new Entry.Row(1, 7, kept().shape().layout(), null, Samples.image("1"));
    shard.commit(row);
    long before = shard.pos;
    switch (what) {
      case "gap" -> shard.merger.gap(shard.pos, shard.pos += 50);
      case "resnapshot" -> shard.mark(new Mark.Resnapshot(LEAF));
      case "fresh" -> shard.mark(new Mark.FreshCopy(LEAF, 0, false, List.of(), null));
      case "rewrite" ->
          shard.commit(new Entry.Altered(1, 7, new Description.Usable(kept().shape()), true));
      case "start" -> shard.mark(shard.startOf(kept()));
      case "refusal" -> shard.mark(new Mark.Refuse(LEAF, shard.pos, "no grant", true, 7));
      default -> replaceTable();
    }
    shard.commit(row);
    long after = shard.pos;
    shard.mark(new Mark.PauseAll(true));
    shard.reopen();
    for (long pos : List.of(before, after)) {
      shard.merger.restore(new Entry.Begin(pos, pos, 7));
      shard.merger.restore(row);
    }
    assertThat(shard.lane().finishing()).isTrue();
    assertThat(shard.merger.copies()).singleElement().returns(true, CopyView::readable);
    finish(scan);

    assertThat(shard.lane())
        .returns(
            what.equals("refusal") ? TableState.FAILED : TableState.PENDING, LaneProgress::state)
        .returns(what.equals("refusal") ? "no grant" : null, LaneProgress::error)
        .returns(1L, lane -> lane.digest().rows());
  }

  @Test
  void aDropAfterTheCutOffIsAnnounced() {
    start(false);
    Mark.Scanned scan = shard.scan();
    shard.mark(new Mark.Resnapshot(LEAF));
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    finish(scan);
    assertRetiresWithAnError();
  }

  @Test
  void soIsOneAfterASecondLostHistoryHasTakenTheStoredCopy() {
    start(false);
    shard.scan();
    Debt debt = new Debt(kept(), shard.lane(), new Abandoned(1, null, false, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 9000));
    assertRetiresWithAnError();
  }

  @Test
  @KnownIssue(
      "kept rows that go for a stored copy are lost with it, if their table is then dropped")
  void thatDropLeavesTheRowsThatTheTopicHad() {
    start(false);
    shard.scan();
    boolean removed = shard.lane().retracting() || shard.records.contains("truncate 5001");
    Debt debt = new Debt(kept(), shard.lane(), new Abandoned(1, null, false, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 9000));
    assertRetiresWithAnError();

    assertThat(removed && shard.records.isEmpty()).as("rows went, and none came back").isFalse();
  }

  @Test
  void andOneWhoseNameIsTakenBeforeItRetires() {
    start(false);
    replaceTable();
    assertThat(shard.merger.takeEvents()).anyMatch(TableEvent::warning);
    shard.mark(shard.startOf(namesake()));
    shard.reopen();

    assertThat(shard.lane().error()).startsWith("a table of this name went while it was not live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCatchAllAsksBeforeItDeletesToJoinAgain(boolean keepsRows) {
    start(false);
    finish(shard.scan());
    shard.insert(kept());
    shard.records.clear();
    shard.mark(Mark.Retire.ofExposed(LEAF, true));
    assertThat(shard.lane().error()).endsWith("--keep-rows");
    assertThat(shard.records).isEmpty();
    shard.mark(new Mark.Resnapshot(LEAF, keepsRows));
    shard.mark(Mark.Retire.ofExposed(LEAF, true));

    assertThat(shard.lane().state()).isNotEqualTo(TableState.FAILED);
    assertThat(!shard.lane().retracting() && shard.records.isEmpty()).isEqualTo(keepsRows);
  }

  @Test
  void anotherLanesFailedRepairLeavesItsBase() {
    start(false);
    shard.mark(new Mark.OutputLost(LEAF, shard.lane().generation()));
    shard.mark(shard.startOf(kept()));
    finish(shard.scan());

    assertThat(shard.lane().seq()).isBetween(5000L, 5001L);
  }

  @Test
  void aChunkThatKafkaHasLostTakesNoRow() {
    start(false);
    long generation = shard.pos;
    shard.mark(new Mark.Heartbeat(new Token(shard.pos + 2, List.of()), generation));
    shard.mark(new Mark.Low(LEAF, generation, 1, Range.ALL));
    Token token = new Token(shard.pos + 1, List.of());
    List<Staged> lost = List.of(new Staged(1, 2));
    shard.mark(new Mark.High(LEAF, generation, 1, token, Chunk.of(Range.ALL), lost, false, true));

    assertThat(shard.lane().error()).startsWith("Kafka has lost a part of its copy");
    assertThat(shard.records).isEmpty();
  }

  @Test
  void aRefusalThatHasWaitedForTheCopyHoldsOnceThatIsGivenUp() {
    start(false);
    Mark.Scanned scan = shard.scan();
    shard.mark(new Mark.Refuse(LEAF, shard.pos, "refused", true, 7));
    shard.mark(new Mark.GiveUp(LEAF, scan.read()));

    assertThat(shard.lane().error()).isEqualTo("refused");
    assertThat(shard.merger.copies()).isEmpty();
  }

  private void assertRetiresWithAnError() {
    shard.mark(new Mark.Retire(LEAF, shard.pos, true, false, new Token(shard.pos + 1, List.of())));
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).startsWith("it was dropped while it was not live");
  }

  private void replaceTable() {
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    shard.mark(new Mark.Created(namesake(), false, false, false, null));
  }

  private Capture namesake() {
    Shape old = kept().shape();
    return kept()
        .with(
            new Shape(LEAF.table(), 8, old.layout(), old.columns(), old.key(), List.of()),
            List.of());
  }

  private void finish(Mark.Scanned scan) {
    if (format == Format.DEBEZIUM) {
      endDeletes();
    }
    shard.fold(scan);
  }

  private void start(boolean doubted) {
    Debt debt = new Debt(kept(), null, new Abandoned(1, null, doubted, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
    shard.mark(shard.startOf(kept()));
    shard.reopen();
    assertThat(shard.lane().retracting()).isFalse();
    assertThat(shard.records).isEmpty();
  }

  private void endDeletes() {
    assertThat(shard.lane().retracting()).isTrue();
    long generation = shard.lane().generation();
    shard.mark(new Mark.Low(LEAF, generation, 1, Range.ALL));
    Token token = new Token(shard.pos + 1, List.of());
    shard.mark(
        new Mark.High(
            LEAF, generation, 1, token, Chunk.of(Range.ALL), List.of(Staged.NOTHING), true, true));
  }

  private Entry detach() {
    Shape detached = kept().shape().withAttachment(Attachment.NONE);
    return new Entry.Altered(1, 7, new Description.Usable(detached), false);
  }

  private Capture kept() {
    Capture plain = Samples.capture(LEAF, format).keepingOnDrop();
    return plain.with(plain.shape().withAttachment(new Attachment(5, "1", false, true)), List.of());
  }
}

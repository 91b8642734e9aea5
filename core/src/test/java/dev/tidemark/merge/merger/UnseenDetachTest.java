package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What a leaf does to its root's topic where the log would not have shown its detach. */
@ParameterizedClass
@EnumSource(
    value = Format.class,
    names = {"JSON", "DEBEZIUM"})
class UnseenDetachTest {
  private static final long RELATION = 7;
  private static final TableName ARCHIVED = new TableName("archive", "leaf");
  private static final Attachment ATTACHED = new Attachment(5, "1", false, true);
  private static final Placement LEAF =
      new Placement(
              new TableName("public", "leaf"),
              "p.public.root",
              true,
              List.of(0),
              List.of(new TableName("public", "root")))
          .with(Placement.Tie.ROOT);

  @Parameter private Format format;
  @TempDir private Path spills;
  private ScriptedMerger shard;

  @Test
  void aTruncateAfterAGapLeavesKeptRows() {
    afterAGap();
    truncate();

    assertThat(keepsItsRowsAfterTheAnswer(true, "which came first")).isTrue();
  }

  @Test
  void soDoesARenameThatShowsNoAttachment() {
    afterAGap();
    alter(new Description.Refused(ARCHIVED, "it is not included"));

    assertThat(keepsItsRowsAfterTheAnswer(true, "not live")).isTrue();
  }

  @Test
  void aRenameThatShowsItAttachedTakesThem() {
    afterAGap();
    rename(ATTACHED);

    assertThat(keepsItsRows()).isFalse();
    assertThat(shard.lane().state()).isNotEqualTo(TableState.FAILED);
  }

  @Test
  void aLeafThatWasTruncatedAndStaysIsRepaired() {
    afterAGap();
    truncate();
    shard.mark(shard.startOf(capture(ATTACHED)));

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void afterAnUpgradeItsChangesAreEarlyAndLeaveKeptRows() {
    afterAnUpgrade();
    shard.insert(capture(null));
    truncate();
    rename(null);

    assertThat(keepsItsRowsAfterTheAnswer(true, "which came first")).isTrue();
    assertThat(shard.records).containsExactly("early 1", "early 2");
    assertThat(shard.lane().gap()).isNull();
  }

  @Test
  void aTruncateAloneHasItWaitForAStart() {
    afterAnUpgrade();
    truncate();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
    assertThat(shard.records).containsExactly("early 1");
  }

  @Test
  void aStartConfirmsItHoweverBusyItIs() {
    afterAnUpgrade();
    shard.insert(capture(null));
    Mark.Start start = shard.startOf(capture(ATTACHED));
    shard.insert(capture(null));
    shard.mark(start);
    shard.cover();
    shard.insert(capture(null));

    assertThat(shard.records).containsExactly("early 1", "early 2", "change 2");
  }

  @Test
  void oneThatIsConfirmedBeforeItsFirstChangeStaysLive() {
    afterAnUpgrade();
    shard.mark(new Mark.Attached(LEAF, RELATION, null));
    shard.reopen();
    shard.insert(capture(null));

    assertThat(shard.records).containsExactly("change 2");
  }

  @Test
  void aNamesakesAttachmentConfirmsNothing() {
    afterAnUpgrade();
    shard.mark(new Mark.Attached(LEAF, RELATION + 1, null));
    shard.insert(capture(null));

    assertThat(shard.records).containsExactly("early 1");
  }

  @Test
  void oneThatLeavesItsRowsWhileNotLiveEndsWithAnError() {
    afterAGap();
    shard.mark(Mark.Retire.ofMove(LEAF, true, false));

    assertThat(shard.lane().error()).contains("left its topic while it was not live");
  }

  @Test
  void aLiveOneHasNone() {
    live(ATTACHED);
    alter(new Description.Usable(capture(Attachment.NONE).shape()));
    shard.mark(Mark.Retire.ofMove(LEAF, true, false));

    assertThat(shard.lane().error()).isNull();
  }

  @Test
  void aDetachWhileARowAwaitsTheCopyStopsIt() {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(capture(ATTACHED).keepingOnDrop()));
    shard.insert(capture(ATTACHED));
    alter(new Description.Usable(capture(Attachment.NONE).shape()));
    shard.mark(Mark.Retire.ofMove(LEAF, true, false));

    assertThat(keepsItsRowsAfterTheAnswer(true, "not live")).isTrue();
  }

  @Test
  void aTruncateBetweenAGapAndADetachStopsItUntilTheRowsAreDeleted() {
    afterAGap();
    truncate();
    alter(new Description.Usable(capture(Attachment.NONE).shape()));

    assertThat(keepsItsRowsAfterTheAnswer(false, "which came first")).isFalse();
    assertThat(shard.lane().retracting() || shard.records.contains("truncate 2")).isTrue();
  }

  @Test
  void aNamesakesStartWaitsForTheAnswer() {
    afterAGap();
    truncate();
    alter(new Description.Dropped());
    Shape was = capture(null).shape();
    Shape now =
        new Shape(was.name(), RELATION + 1, was.layout(), was.columns(), was.key(), List.of());
    Capture namesake = capture(null).keepingOnDrop().with(now.withAttachment(ATTACHED), List.of());
    shard.mark(new Mark.Created(namesake, false, false, false, null));
    shard.mark(shard.startOf(namesake));
    if (format == Format.DEBEZIUM) {
      assertThat(shard.lane().error()).contains("which came first");
      shard.mark(new Mark.Resnapshot(LEAF, false));
      shard.mark(shard.startOf(namesake));
      assertThat(shard.lane().frozen().digest().rows()).as("to be repaired away").isOne();
    } else {
      assertThat(shard.records).contains("truncate 2");
    }
  }

  @Test
  void itAsksWhichCameFirstEvenAfterADropAndThenDeletesThem() {
    afterAGap();
    truncate();
    alter(new Description.Dropped());

    assertThat(keepsItsRowsAfterTheAnswer(false, "which came first")).isFalse();
    assertThat(shard.lane().retracting() || shard.records.contains("truncate 2")).isTrue();
  }

  @Test
  void aDropEndsTheQuestionAboutRowsThatNothingCanBringAnyMore() {
    afterAGap();
    assertThat(keepsItsRows()).isFalse();
    alter(new Description.Dropped());

    assertThat(keepsItsRows()).isTrue();
    assertThat(shard.lane().error()).contains("may be incomplete");
  }

  @Test
  void aTopicThatTheConfigGivesUpAsksNothingOfRowsThatAreNotKept() {
    afterAGap();
    truncate();
    shard.mark(Mark.Retire.ofAbandoned(LEAF, true));

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).contains("out of date");
    assertThat(shard.records).containsExactly("change 1");
  }

  @Test
  void oneThatChangedItsRootUnderAnotherNameAsksNothingWhenItIsBack() {
    live(ATTACHED);
    rename(ATTACHED);
    shard.mark(new Mark.Retire(LEAF, shard.pos, false, true));
    if (shard.lane().retracting()) {
      shard.cover();
    }
    Capture back = capture(new Attachment(6, "2", false, true)).keepingOnDrop();
    shard.mark(new Mark.Created(back, false, true, false, null));

    assertThat(keepsItsRows()).isTrue();
  }

  @Test
  void aTruncateAfterItsMoveRaisesNoQuestionWhileItsStoredCopyEnds() {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    Capture kept = capture(ATTACHED).keepingOnDrop();
    shard.mark(shard.startOf(kept));
    shard.cover();
    shard.insert(kept);
    Shape was = kept.shape();
    Shape narrower =
        new Shape(was.name(), RELATION, was.layout() + 1, List.of(), List.of(), List.of());
    shard.mark(shard.startOf(kept.with(narrower.withAttachment(ATTACHED), List.of())));
    Mark.Scanned scan = shard.scan();
    if (format == Format.DEBEZIUM) {
      shard.cover();
    }
    shard.mark(Mark.Retire.ofAbandoned(LEAF, true));
    assertThat(shard.lane().finishing()).isTrue();
    truncate();
    shard.fold(scan);
    shard.mark(Mark.Retire.ofAbandoned(LEAF, true));

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  /** What was written between the two is only in early. */
  @Test
  void aPlainTableThatIsAttachedAndDroppedWhileItsStoredCopyEndsHasAnError() {
    Placement alone = Samples.placement("p", "leaf", 0).with(Placement.Tie.ROOT);
    Capture plain = Samples.capture(alone, format).keepingOnDrop();
    Debt debt = new Debt(plain, null, new Abandoned(1, 0L, false, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
    shard.mark(shard.startOf(plain.with(plain.shape().withAttachment(Attachment.NONE), List.of())));
    Mark.Scanned scan = shard.scan();
    if (shard.lane().retracting()) {
      shard.cover();
    }
    alter(new Description.Usable(plain.shape().withAttachment(ATTACHED)));
    shard.insert(plain);
    alter(new Description.Dropped());
    shard.fold(scan);
    shard.mark(new Mark.Retire(alone, shard.pos, true, false, new Token(shard.pos + 1, List.of())));

    assertThat(shard.lane().error()).startsWith("it was dropped while it was not live");
  }

  /** It must stop with nothing emitted, and take no other mark for the answer. */
  private boolean keepsItsRowsAfterTheAnswer(boolean keep, String question) {
    List<String> before = List.copyOf(shard.records);
    keepsItsRows();
    shard.mark(new Mark.Resnapshot(LEAF));
    shard.reopen();
    keepsItsRows();
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().error()).contains(question).endsWith("--keep-rows");
    shard.mark(new Mark.Resnapshot(LEAF, keep));
    assertThat(shard.records).isEqualTo(before);
    return keepsItsRows();
  }

  private void afterAGap() {
    live(ATTACHED);
    shard.insert(capture(ATTACHED));
    shard.merger.gap(shard.pos, shard.pos += 50);
    shard.reopen();
  }

  /** The earlier release has merged one change since its checkpoint, which must come out alike. */
  private void afterAnUpgrade() {
    live(null);
    ObjectNode state = JsonMapper.shared().valueToTree(shard.reopen());
    ((ObjectNode) state.at("/lanes/0")).put("attachedTo", shard.pos + 1);
    Slice stored = Slice.of(Envelope.sealJson(1, state));
    shard = new ScriptedMerger(spills, Envelope.openJson("a state", 1, stored, MergerState.class));
    shard.insert(capture(null));
    assertThat(shard.records).containsExactly("change 1");
    shard.records.clear();
    shard.reopen();
  }

  private void live(@Nullable Attachment attachment) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(capture(attachment)));
    shard.cover();
  }

  /** Moves it under "keep". A lane that owes its rows truncates, or stays to delete them. */
  private boolean keepsItsRows() {
    List<String> before = List.copyOf(shard.records);
    shard.mark(Mark.Retire.ofMove(LEAF, true, false));
    return shard.records.equals(before) && shard.lane().state() == TableState.RETIRED;
  }

  private void truncate() {
    shard.commit(new Entry.Truncate(1, RELATION));
  }

  private void rename(@Nullable Attachment attachment) {
    Shape was = capture(null).shape();
    Shape now = new Shape(ARCHIVED, RELATION, was.layout(), was.columns(), was.key(), List.of());
    alter(new Description.Usable(now.withAttachment(attachment)));
  }

  private void alter(Description now) {
    shard.commit(new Entry.Altered(1, RELATION, now, false));
  }

  private Capture capture(@Nullable Attachment attachment) {
    Capture plain = Samples.capture(LEAF, format);
    return plain.with(plain.shape().withAttachment(attachment), List.of());
  }
}

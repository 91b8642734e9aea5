package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept debezium leaf has a row in its topic, and another table deletes one with that key. */
class HeirDeletesTest {
  private static final Capture LEAF = ReturnsTest.leaf("leaf", 0, 7);
  private static final Capture HEIR = ReturnsTest.leaf("heir", 0, 8);
  private static final Slice ROW = Samples.image("1");

  @TempDir private Path spills;
  private ScriptedMerger shard;

  @BeforeEach
  void goLive() {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(LEAF));
    shard.cover();
    change(LEAF, null, ROW);
  }

  @Test
  void aNewLeafPassesItOnBeforeItsStart() {
    attach(LEAF, Attachment.NONE);
    create(HEIR);

    assertThat(change(HEIR, ROW, null)).containsExactly("change 1", "early 1", "change 2");
    assertThat(shard.lane())
        .returns(HEIR.settings(), LaneProgress::settings)
        .returns(Digest.EMPTY, LaneProgress::digest)
        .returns(3L, LaneProgress::firstSeq);
    assertThat(shard.reopen().lanes().getFirst().output().ahead()).isTrue();
  }

  @Test
  void andDuringItsCopyWhenTheOldLaneIsForgotten() {
    retire(LEAF);
    shard.mark(shard.startOf(HEIR));

    assertThat(change(HEIR, ROW, Samples.image("1", "a"))).containsExactly("early 1");
    assertThat(change(HEIR, Samples.image("1", "a"), Samples.image("2")))
        .containsExactly("change 1", "early 2", "change 2");
  }

  @Test
  void aNamesakeDoesSoInTheLaneThatCountsTheKeptRow() {
    Digest kept = shard.lane().digest();
    Capture namesake = ReturnsTest.leaf("leaf", 0, 8);
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    create(namesake);

    assertThat(change(namesake, ROW, null)).containsExactly("change 2", "early 1", "change 3");
    assertThat(shard.lane())
        .returns(kept, LaneProgress::digest)
        .returns(1L, LaneProgress::firstSeq);
  }

  @Test
  void aTopicWithNoKeptRowsGetsNone() {
    create(HEIR);
    assertThat(change(HEIR, ROW, null)).containsExactly("early 1");
  }

  @Test
  void norDoesOneThatTheHeirHasLeft() {
    attach(LEAF, Attachment.NONE);
    create(HEIR);
    attach(HEIR, Attachment.NONE);
    assertThat(change(HEIR, ROW, null)).containsExactly("early 1");
  }

  @Test
  void aNamesakeUnderAnotherRootTakesNoKey() {
    Capture any = ReturnsTest.leaf("leaf", 0, 8);
    Shape elsewhere = any.shape().withAttachment(new Attachment(6, "2", false, true));
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    create(any.with(elsewhere, List.of()));
    assertThat(change(any, ROW, null)).containsExactly("early 1");
  }

  @Test
  void aPendingLeafIsSilentWhileACatchAllCouldGetItsKeys() {
    attach(LEAF, Attachment.NONE);
    Capture any = ReturnsTest.leaf("any", 0, 9);
    Shape rest = any.shape().withAttachment(new Attachment(5, "2", true, true));
    shard.goLiveWithARow(any.with(rest, List.of()));
    create(HEIR);
    assertThat(change(HEIR, ROW, null)).containsExactly("early 1");
  }

  @Test
  void andWhileAFrozenOneCountsRowsThatMayHaveThem() {
    Capture any = ReturnsTest.leaf("any", 0, 9);
    Shape rest = any.shape().withAttachment(new Attachment(5, "2", true, true));
    shard.goLiveWithARow(any.with(rest, List.of()));
    attach(LEAF, Attachment.NONE);
    create(HEIR);
    assertThat(change(HEIR, ROW, null)).containsExactly("early 1");
  }

  @Test
  void andWhileTheFormerLaneOfItsNameDeletesItsRows() {
    Capture other = ReturnsTest.leaf("another", 0, 6);
    shard.goLiveWithARow(other);
    attach(other, Attachment.NONE);
    shard.mark(Mark.Retire.ofMove(LEAF.placement(), true, true));
    Capture namesake = ReturnsTest.leaf("leaf", 1, 8);
    create(namesake);
    assertThat(change(namesake, ROW, null)).containsExactly("early 1");
  }

  @Test
  void aTableThatIsBackLeavesItsOwnRowsToItsCopy() {
    retire(LEAF);
    Capture back = ReturnsTest.leaf("another", 0, 7);
    create(back);
    assertThat(change(back, ROW, null)).containsExactly("early 1");
  }

  @Test
  @KnownIssue("a kept row stays if its heir deletes its key between an attach and the move")
  void aTableThatIsAttachedPassesItOnBeforeItsMove() {
    Placement tied = Samples.placement("p", "heir", 0).with(Placement.Tie.ROOT);
    Capture own = Samples.capture(tied, Format.DEBEZIUM);
    Capture plain = own.with(HEIR.shape().withAttachment(Attachment.NONE), List.of());
    shard.mark(shard.startOf(plain));
    shard.cover();
    attach(LEAF, Attachment.NONE);
    attach(plain, HEIR.shape().attachment());
    change(plain, ROW, null);
    Capture moved = ReturnsTest.leaf("heir", 1, 8);
    shard.mark(Mark.Retire.ofMove(plain.placement(), false, true));
    create(moved);
    shard.mark(shard.startOf(moved));
    shard.cover();

    assertThat(shard.records).anyMatch(record -> record.startsWith("change"));
  }

  @Test
  @KnownIssue("a kept row stays if an heir with rows of its own deletes its key before its repair")
  void soDoesOneThatAwaitsARepair() {
    shard.goLiveWithARow(HEIR);
    attach(LEAF, Attachment.NONE);
    shard.mark(new Mark.Resnapshot(HEIR.placement()));
    change(HEIR, null, ROW);
    change(HEIR, ROW, null);
    shard.mark(shard.startOf(HEIR));
    shard.cover();

    assertThat(shard.records).anyMatch(record -> record.startsWith("change"));
  }

  @Test
  @KnownIssue("a kept row stays if an heir that is not kept deletes its key before it is live")
  void andOneThatIsNotKeptItself() {
    Capture plain =
        new Capture(
            HEIR.shape(), HEIR.placement(), HEIR.settings().withKeepOnDrop(false), List.of());
    attach(LEAF, Attachment.NONE);
    shard.mark(shard.startOf(plain));
    assertThat(change(plain, ROW, null)).contains("change 2");
  }

  @Test
  @KnownIssue("a kept row stays if its heir is truncated before it is live")
  void andOneThatIsTruncated() {
    attach(LEAF, Attachment.NONE);
    create(HEIR);
    change(HEIR, null, ROW);
    shard.commit(new Entry.Truncate(1, 8));
    shard.mark(shard.startOf(HEIR));
    shard.cover();
    assertThat(shard.records).anyMatch(record -> record.startsWith("change"));
  }

  @Test
  @KnownIssue("a kept row stays if its heir goes by a former key, and deletes it before it is live")
  void andOneThatGoesByAFormerKey() {
    Shape bare = new Shape(HEIR.name(), 8, 9, HEIR.shape().columns(), List.of(), List.of());
    Capture keyless =
        new Capture(
            bare.withAttachment(HEIR.shape().attachment()),
            HEIR.placement(),
            HEIR.settings().withFormerKey(HEIR.sinkKey().orElseThrow()),
            List.of());
    attach(LEAF, Attachment.NONE);
    shard.mark(shard.startOf(keyless));
    assertThat(change(keyless, ROW, null)).contains("change 2");
  }

  @Test
  @KnownIssue("a kept row that no note tells of stays if its heir deletes it before it is live")
  void andOneWhoseForerunnerLeftUnderAnEarlierRelease() {
    retire(LEAF);
    shard = new ScriptedMerger(spills, shard.reopen().with(List.of()));
    shard.mark(shard.startOf(HEIR));
    assertThat(change(HEIR, ROW, null)).contains("change 2");
  }

  /** Returns the records from this change on. */
  private List<String> change(Capture table, Slice before, Slice after) {
    shard.records.clear();
    shard.commit(new Entry.Row(1, table.shape().relation(), table.shape().layout(), before, after));
    return shard.records;
  }

  private void create(Capture table) {
    shard.mark(new Mark.Created(table, false, false, false, null));
  }

  private void attach(Capture table, Attachment to) {
    Shape now = table.shape().withAttachment(to);
    shard.commit(new Entry.Altered(1, now.relation(), new Description.Usable(now), false));
  }

  private void retire(Capture leaf) {
    shard.mark(Mark.Retire.ofMove(leaf.placement(), true, false));
    shard.mark(new Mark.Forget(shard.lane().raise(Tombstone.of(leaf.placement(), List.of()))));
  }
}

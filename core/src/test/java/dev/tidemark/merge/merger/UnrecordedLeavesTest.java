package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Two leaves whose captures have no attachment, as after an upgrade. One is dropped. */
class UnrecordedLeavesTest {
  private static final Capture STAYING = leaf("a", 7);
  private static final Capture LEAVING = leaf("b", 8);

  private ScriptedMerger shard;

  @BeforeEach
  void start(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    for (Capture leaf : List.of(LEAVING, STAYING)) {
      shard.mark(shard.startOf(leaf));
      shard.cover();
      shard.insert(leaf);
    }
  }

  @Test
  void theRemainingLeafStandsStillWhileTheDroppedOnesRowsAreDeleted() {
    drop();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void onceItKnowsItsAttachmentNeitherThatNorItsOwnDdlStopsIt() {
    Attachment attachment = new Attachment(100, "a", false, true);
    shard.mark(new Mark.Attached(STAYING.placement(), 7, attachment));

    drop();
    Shape same = STAYING.shape().withAttachment(attachment);
    shard.commit(new Entry.Altered(1, 7, new Description.Usable(same), false));

    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeafWhoseKeysWereOverwrittenIsCopiedAfreshThoughAGapHidesThatItIsAttached(
      boolean hidden, @TempDir Path spills) {
    ObjectNode saved =
        Envelope.openJson(
            "it", 1, Slice.of(Envelope.sealJson(1, shard.merger.save())), ObjectNode.class);
    saved.get("lanes").forEach(lane -> ((ObjectNode) lane).put("overwritten", true));
    shard =
        new ScriptedMerger(
            spills,
            Envelope.openJson("it", 1, Slice.of(Envelope.sealJson(1, saved)), MergerState.class));
    Attachment attachment = new Attachment(100, "a", false, true);
    if (hidden) {
      shard.merger.gap(shard.pos, ++shard.pos);
    } else {
      shard.mark(new Mark.Attached(STAYING.placement(), 7, attachment));
    }
    shard.reopen();
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);

    shard.mark(shard.startOf(STAYING.with(STAYING.shape().withAttachment(attachment), List.of())));

    assertThat(shard.merger.copies().getFirst().abandoned()).isPresent();
    assertThat(shard.reopen().lanes()).map(SavedLane::overwritten).containsExactly(false, true);
  }

  private void drop() {
    shard.commit(new Entry.Altered(1, 8, new Description.Dropped(), true));
    shard.mark(Mark.Retire.ofMove(LEAVING.placement(), true, Cause.GONE));
  }

  private static Capture leaf(String table, long relation) {
    TableName name = new TableName("public", table);
    List<TableName> parents = List.of(new TableName("public", "root"));
    Placement placement =
        new Placement(name, "p.root", true, List.of(0), parents).inFamily(List.of(0), null);
    Capture any = Samples.capture(placement, Format.DEBEZIUM);
    return any.with(
        new Shape(name, relation, 9, any.shape().columns(), List.of(0), List.of()), List.of());
  }
}

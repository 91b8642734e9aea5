package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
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
  void aLeafThatWasTruncatedAndStaysIsReadAgain() {
    afterAGap();
    truncate();
    shard.mark(shard.startOf(capture(ATTACHED)));

    assertThat(shard.lane().state())
        .isEqualTo(format == Format.JSON ? TableState.COPYING : TableState.REPAIRING);
  }

  @Test
  void afterAnUpgradeItsChangesAreEarly() {
    afterAnUpgrade();
    shard.insert(capture(null));
    truncate();
    rename();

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
  void aLeafThatIsConfirmedBeforeItsFirstChangeStaysLive() {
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

  private void truncate() {
    shard.commit(new Entry.Truncate(1, RELATION));
  }

  private void rename() {
    Shape was = capture(null).shape();
    Shape now = new Shape(ARCHIVED, RELATION, was.layout(), was.columns(), was.key(), List.of());
    alter(new Description.Usable(now));
  }

  private void alter(Description now) {
    shard.commit(new Entry.Altered(1, RELATION, now, false));
  }

  private Capture capture(@Nullable Attachment attachment) {
    Capture plain = Samples.capture(LEAF, format);
    return plain.with(plain.shape().withAttachment(attachment), List.of());
  }
}

package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lane reports why it is read again. */
class RecopyTest {
  private static final Capture TABLE = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);

  private ScriptedMerger shard;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
  }

  @Test
  void aFirstCopyHasNoCause() {
    shard.mark(shard.startOf(TABLE));

    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
    assertThat(shard.lane().recopy()).isNull();
  }

  @Test
  void theFirstCauseOutlastsAGapAndATakeoverAndEndsWithTheCopy() {
    shard.goLiveWithARow(TABLE);
    shard.commit(
        new Entry.Altered(
            1, TABLE.shape().relation(), new Description.Usable(TABLE.shape()), true));
    shard.gapTo(shard.pos + 50);
    shard.reopen();
    shard.mark(shard.startOf(TABLE));
    assertThat(shard.lane().recopy()).isEqualTo(Recopy.SCHEMA);

    shard.cover();
    assertThat(shard.lane().recopy()).isNull();
  }

  @Test
  void aGapIsACause() {
    shard.goLiveWithARow(TABLE);
    shard.gapTo(shard.pos + 50);

    assertThat(causeAtStartOf(TABLE)).isEqualTo(Recopy.GAP);
  }

  @Test
  void aRequestIsACause() {
    shard.goLiveWithARow(TABLE);
    shard.mark(new Mark.Resnapshot(TABLE.placement()));

    assertThat(causeAtStartOf(TABLE)).isEqualTo(Recopy.REQUEST);
  }

  @Test
  void aRequestAfterAGapHasTheTopicReadThoughTheTableMayMatch() {
    shard.goLiveWithARow(TABLE);
    shard.gapTo(shard.pos + 50);
    shard.mark(shard.startOf(TABLE));
    assertThat(shard.lane().mayMatchItsTable()).isTrue();

    shard.mark(new Mark.Resnapshot(TABLE.placement()));
    assertThat(causeAtStartOf(TABLE)).isEqualTo(Recopy.REQUEST);
    assertThat(shard.lane().mayMatchItsTable()).isFalse();
  }

  @Test
  void aFailureThatHasHealedIsACause() {
    shard.goLiveWithARow(TABLE);
    shard.mark(
        new Mark.Refuse(TABLE.placement(), shard.pos, "no rights", true, TABLE.shape().relation()));

    assertThat(causeAtStartOf(TABLE)).isEqualTo(Recopy.FAILURE);
  }

  @Test
  void otherSettingsAreACause() {
    shard.goLiveWithARow(TABLE);
    Capture next =
        new Capture(
            TABLE.shape(), TABLE.placement(), TABLE.settings().withEvolves(true), List.of());

    assertThat(causeAtStartOf(next)).isEqualTo(Recopy.CONFIG);
  }

  private Recopy causeAtStartOf(Capture capture) {
    shard.mark(shard.startOf(capture));
    assertThat(shard.lane().state().hasCopy()).isTrue();
    return shard.lane().recopy();
  }
}

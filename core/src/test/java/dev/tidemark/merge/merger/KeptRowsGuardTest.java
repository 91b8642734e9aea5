package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Kept rows go only for a reason that is on record. */
@ParameterizedClass
@EnumSource(
    value = Format.class,
    names = {"JSON", "DEBEZIUM"})
class KeptRowsGuardTest {
  @Parameter private Format format;
  @TempDir private Path spills;
  private ScriptedMerger shard;
  private Capture kept;

  @BeforeEach
  void goLive() {
    kept = Samples.capture(Samples.placement("p", "t", 0), format).keepingOnDrop();
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(kept));
    shard.cover();
    shard.insert(kept);
  }

  @Test
  void noCallerCanTakeThemWithoutOne() {
    MergerState state = shard.reopen();
    ShardContext context =
        new ShardContext(
            0,
            _ -> Optional.empty(),
            new MemoryWindowStore(),
            new SpillManager(1 << 20, spills),
            shard,
            state);
    LaneOutput output = new LaneState(context, state.lanes().getFirst()).output;

    for (LaneOutput.Cause cause :
        List.of(new LaneOutput.Cause.Retire(), new LaneOutput.Cause.Start(kept))) {
      assertThatThrownBy(() -> output.empty(cause)).hasMessageContaining("--delete-rows");
    }
  }

  @Test
  @KnownIssue("a kept table that is dropped in the middle of a move loses its rows")
  void aDropJustAfterAMoveLeavesThem() {
    shard.mark(Mark.Retire.ofMove(kept.placement(), true, true));
    shard.commit(new Entry.Altered(1, kept.shape().relation(), new Description.Dropped(), false));

    assertThat(shard.lane().retracting()).isFalse();
    assertThat(shard.records).containsExactly("change 1");
  }

  @Test
  void aDropInTheRepairOfATruncateLeavesThoseThatHaveComeSince() {
    Slice old = Samples.image(String.valueOf(shard.pos - 1));
    shard.merger.gap(shard.pos, shard.pos += 50);
    shard.commit(new Entry.Truncate(1, kept.shape().relation()));
    shard.mark(shard.startOf(kept));
    shard.coverNearlyAll();
    shard.insert(kept);
    shard.commit(new Entry.Altered(1, kept.shape().relation(), new Description.Dropped(), false));
    retire();
    shard.reopen();

    assertThat(shard.merger.copies()).singleElement().returns(2L, CopyView::keptSeq);
    shard.retract(old);
    retire();
    assertThat(shard.lane())
        .returns(TableState.RETIRED, LaneProgress::state)
        .returns(1L, lane -> lane.digest().rows());
    assertThat(shard.lane().error()).startsWith("it was dropped while it was not live");
  }

  @Test
  void aTableThatIsBackWithOtherColumnsWaitsForItsCopy() {
    shard.commit(new Entry.Altered(1, kept.shape().relation(), new Description.Dropped(), false));
    shard.merger.gap(shard.pos - 1, shard.pos += 50);
    Shape old = kept.shape();
    Column renamed =
        new Column("other", "text", Column.Kind.TEXT, Column.Order.NONE, true, List.of());
    Shape next =
        new Shape(
            old.name(), old.relation(), old.layout() + 1, List.of(renamed), List.of(), List.of());
    shard.mark(shard.startOf(kept.with(next, List.of())));

    assertThat(shard.lane())
        .returns(true, LaneProgress::replacing)
        .returns(false, LaneProgress::retracting);
    assertThat(shard.records).containsExactly("change 1");
  }

  private void retire() {
    Token list = new Token(shard.pos + 1, List.of());
    shard.mark(new Mark.Retire(kept.placement(), shard.pos, true, false, list));
  }
}

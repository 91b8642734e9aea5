package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept debezium table returns to a topic whose shard has no note of the row that it left. */
class FormerRowsTest {
  private static final Capture OLD = kept(inSharedTopic("t"));
  private static final TableRecord BACK =
      TableRecord.of(OLD.placement(), false)
          .withRelation(7)
          .movedTo(OLD.placement().withTopic("p.aside"), TableRecord.Leaving.KEEP, 1000)
          .movedTo(OLD.placement(), TableRecord.Leaving.DELETE, 2000)
          .arrived();

  @TempDir private Path spills;
  private final FakeWorld world = new FakeWorld();
  private final List<ShardProgress> endings = new ArrayList<>();

  @BeforeEach
  void leave() {
    world.write(List.of(BACK.withVersion(1)));
    end(OLD, 0);
  }

  @Test
  void itsCopyReplacesThatRow() {
    assertThat(replaces()).isTrue();
  }

  @Test
  void notIfItsIdIsOfAnotherEpoch() {
    endings.clear();
    end(OLD, 5);
    assertThat(replaces()).isFalse();
  }

  @Test
  void norIfItHasBeenBackUnderAnotherName() {
    Placement other = inSharedTopic("other");
    world.write(List.of(TableRecord.of(other, false).withRelation(7).withVersion(1)));
    assertThat(replaces()).isFalse();
  }

  @Test
  void orInLanesThatALossHasTaken() {
    end(kept(BACK.placement()), 0);
    assertThat(replaces()).isFalse();
  }

  private void end(Capture table, int epoch) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(table);
    shard.mark(Mark.Retire.ofMove(table.placement(), true, false));
    endings.add(ShardProgress.ending(0, epoch, 200, 0, shard.lane()));
  }

  private boolean replaces() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Revive(BACK.tombstone()));
    Decision start = new Decision(BACK.placement(), shard.startOf(kept(BACK.placement())), 0);
    shard.mark(new FormerRows(new Placements(world, 1), () -> endings).review(start).mark());
    return shard.lane().replacing();
  }

  private static Placement inSharedTopic(String name) {
    return new Placement(new TableName("public", name), "p.root", true, List.of(0));
  }

  private static Capture kept(Placement table) {
    return Samples.capture(table, Format.DEBEZIUM).keepingOnDrop();
  }
}

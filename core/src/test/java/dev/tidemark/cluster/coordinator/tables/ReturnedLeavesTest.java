package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.Config;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Leaving;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Listing;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept json partition has left a row and moved on, and is back under another name. */
class ReturnedLeavesTest {
  private static final List<TableName> PARENTS = List.of(new TableName("public", "root"));
  private static final Capture OLD = leaf("old");
  private static final Capture BACK = leaf("back");
  private static final TableRecord MOVED = moved(OLD.placement());

  @TempDir private Path spills;
  private final FakeWorld world = new FakeWorld();
  private ScriptedMerger former;
  private ScriptedMerger present;
  private Placements placements;
  private ReturnedLeaves leaves;

  @BeforeEach
  void leaveAndReturn() {
    world.reports = true;
    world.write(
        List.of(
            MOVED.withVersion(1),
            TableRecord.of(BACK.placement(), false).withRelation(7).withVersion(1)));
    placements = new Placements(world, 1);
    Config config = Config.parse("name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'");
    leaves = new ReturnedLeaves(config, placements, world, world);
    former = new ScriptedMerger(spills, MergerState.EMPTY);
    former.goLiveWithARow(OLD);
    former.mark(Mark.Retire.ofMove(OLD.placement(), true, false));
    present = new ScriptedMerger(spills, MergerState.EMPTY);
    present.mark(present.startOf(BACK));
  }

  @Test
  void itsFormerNameIsEmptiedOnceItIsLive() {
    forget(0);
    assertThat(look(0)).isEmpty();

    present.cover();
    look(0).forEach(former::mark);
    assertThat(former.lane().digest().rows()).isZero();
    assertThat(former.lane().seq()).isEqualTo(2);
    forget(0);
    assertThat(look(60_000)).isEmpty();
  }

  @Test
  void aMarkThatIsLostComesAgain() {
    forget(0);
    present.cover();
    assertThat(look(0)).hasSize(1);
    assertThat(look(1_000)).isEmpty();
    assertThat(look(2_000)).hasSize(1);
  }

  @Test
  void aLaterTableOfThatNameInTheTopicIsLeftAlone() {
    forget(0);
    present.cover();
    world.write(
        List.of(MOVED.movedTo(OLD.placement(), Leaving.DELETE, 2000).arrived().withVersion(2)));
    assertThat(look(0)).isEmpty();
  }

  @Test
  @KnownIssue(
      "a kept json partition that returns under another name after a new epoch counts twice")
  void itIsEmptiedThoughANewEpochCameBetween() {
    forget(5);
    present.cover();
    assertThat(look(0)).isNotEmpty();
  }

  @Test
  @KnownIssue(
      "a kept json partition in several shards counts twice if it returns under another name")
  void orItsLanesWereInSeveralShards() {
    Placement spread =
        new Placement(OLD.name(), "p.root", true, List.of(0, 1), PARENTS).with(Placement.Tie.ROOT);
    Capture wide = new Capture(OLD.shape(), spread, OLD.settings(), List.of());
    world.write(List.of(moved(spread).withVersion(2)));
    LaneProgress last = FakeWorld.with(Samples.live(wide, 1), TableState.RETIRED, 1, 0);
    world.tell(new Lane(wide, 0, 0, ShardProgress.ending(0, 0, 200, 0, last)));
    present.cover();

    assertThat(look(0)).isNotEmpty();
  }

  private static TableRecord moved(Placement old) {
    return TableRecord.of(old, false)
        .withRelation(7)
        .movedTo(Samples.placement("p", "old", 0), Leaving.KEEP, 1000)
        .arrived();
  }

  private void forget(int epoch) {
    world.tell(new Lane(OLD, 0, 0, ShardProgress.ending(0, epoch, 200, 0, former.lane())));
    former.mark(new Mark.Forget(former.lane().raise(Tombstone.of(OLD.placement(), List.of()))));
  }

  private List<Mark> look(long nowMillis) {
    placements.refresh();
    world.lanes.put(BACK.name(), List.of(present.lane()));
    Attachment attached = new Attachment(5, "2", false, true);
    return leaves.marks(
        List.of(new Listing(BACK.name(), 7, 1, 1, 0, false, PARENTS, attached)), nowMillis);
  }

  private static Capture leaf(String name) {
    Placement table =
        new Placement(new TableName("public", name), "p.root", true, List.of(0), PARENTS);
    return Samples.capture(table.with(Placement.Tie.ROOT), Format.JSON).keepingOnDrop();
  }
}

package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A table's two lanes disagree, and a new coordinator must tell whether one is only behind. */
class LaggingLaneTest implements ProgressView {
  private static final Config CONFIG =
      Config.parse(
          """
          name = 'n'
          kafka.bootstrap = 'k:1'
          source.url = 'store://s:1'
          tables.'public.t'.partitions = 2
          """);

  private final FakeWorld world = new FakeWorld();
  private int stalledShard = -1;
  private long stalledPos = 1;
  private int reportedEpoch = 1;
  private long nowMillis;

  @Test
  void theTableStartsAgainOnlyIfThatShardPassesTheMarkAndStillWaits() {
    TableName name = world.create("t", 1);
    Capture capture = ((Mark.Start) marksOfANewCoordinator().getFirst()).capture();
    LaneProgress started = world.lanes.get(name).getFirst();
    world.lanes.put(name, List.of(started, FakeWorld.lane(capture, 1, TableState.PENDING, 0)));

    stalledShard = capture.placement().shards().get(1);
    assertThat(marksOfANewCoordinator()).isEmpty();

    stalledShard = -1;
    assertThat(marksOfANewCoordinator()).singleElement().isInstanceOf(Mark.Start.class);
  }

  /** That shard's journal could begin above the mark, and the other lane would be repaired. */
  @Test
  void noLaneStartsBeforeEachOfTheShardsHasReported() {
    world.create("t", 1);
    stalledShard = 1;
    stalledPos = 0;
    assertThat(marksOfANewCoordinator()).isEmpty();

    stalledShard = -1;
    assertThat(marksOfANewCoordinator()).singleElement().isInstanceOf(Mark.Start.class);
  }

  /** As when only one lane took a start, and a TRUNCATE then gave both the same generation. */
  @Test
  void aLaneThatIsStillCopyingWhenThePlanningOneIsLiveStartsAgain() {
    TableName name = world.create("t", 1);
    Capture capture = ((Mark.Start) marksOfANewCoordinator().getFirst()).capture();
    LaneProgress live = world.lanes.get(name).getFirst();
    world.lanes.put(
        name, List.of(live, FakeWorld.lane(capture, 1, TableState.COPYING, live.generation())));

    assertThat(marksOfANewCoordinator()).singleElement().isInstanceOf(Mark.Start.class);
  }

  @Test
  void noLaneWritesWhileAnotherAsksForTheSinksToBeEmptied() {
    TableName name = world.create("t", 1);
    assertThat(marksOfANewCoordinator()).hasSize(1);
    List<LaneProgress> live = world.lanes.get(name);
    String error = "run tidemark resnapshot --fresh --emptied";
    world.lanes.put(
        name, List.of(live.getFirst(), live.getLast().cutOff(1, TableState.FAILED, error, true)));

    assertThat(marksOfANewCoordinator())
        .first()
        .isInstanceOfSatisfying(
            Mark.Refuse.class, mark -> assertThat(mark.reason()).isEqualTo(error));
  }

  @Test
  void twoMomentsAtWhichALaneIsBehindDoNotAddUpToADifference() {
    TableName name = world.create("t", 1);
    Capture capture = ((Mark.Start) marksOfANewCoordinator().getFirst()).capture();
    long generation = world.lanes.get(name).getFirst().generation();
    LaneProgress behind = FakeWorld.lane(capture, 1, TableState.COPYING, generation);
    Shape shape = capture.shape();
    Shape former = new Shape(name, shape.relation(), 7, shape.columns(), shape.key(), List.of());
    Capture old = new Capture(former, capture.placement(), capture.settings(), List.of());
    TableReconciler reconciler = new TableReconciler(world, CONFIG, 2, world, this, world);
    for (LaneProgress first :
        List.of(
            FakeWorld.lane(old, 0, TableState.COPYING, generation),
            FakeWorld.lane(capture, 0, TableState.LIVE, generation))) {
      world.lanes.put(name, List.of(first, behind));
      reconciler.step(nowMillis += 1000);

      assertThat(world.merge()).isEmpty();
    }
  }

  /** Its generation would be a position of that history, and the start could be heeded late. */
  @Test
  void noStartIsBasedOnAReportOfAnEarlierHistory() {
    world.create("t", 1);
    world.epoch = 2;
    reportedEpoch = 1;
    assertThat(marksOfANewCoordinator()).isEmpty();

    reportedEpoch = 2;
    assertThat(marksOfANewCoordinator()).singleElement().isInstanceOf(Mark.Start.class);
  }

  private List<Mark.ForTable> marksOfANewCoordinator() {
    TableReconciler reconciler = new TableReconciler(world, CONFIG, 2, world, this, world);
    List<Mark.ForTable> marks = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      reconciler.step(nowMillis += 1000);
      marks.addAll(world.merge());
    }
    return marks;
  }

  @Override
  public Optional<ShardProgress> shard(int shard) {
    return Optional.of(Fixtures.report(shard, reportedEpoch, pos(shard), 0, 0, true, List.of()));
  }

  @Override
  public long pos(int shard) {
    return shard == stalledShard ? stalledPos : world.pos(shard);
  }

  @Override
  public List<LaneProgress> lanes(Placement placement) {
    return world.lanes(placement);
  }
}

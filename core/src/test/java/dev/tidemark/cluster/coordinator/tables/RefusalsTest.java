package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the coordinator records of a table that it does not start. */
class RefusalsTest {
  private final FakeWorld world = new FakeWorld();
  private final TableReconciler reconciler =
      new TableReconciler(
          world,
          Config.parse(
              "name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n"
                  + "source.exclude = ['public.salaries']"),
          1,
          world,
          world,
          world);
  private long nowMillis;

  @Test
  void eachTableOfANameIsRefusedOnceThoughTheReasonIsTheSame() {
    for (int namesake = 0; namesake < 2; namesake++) {
      TableName name = world.create("t", 1);
      world.refusals.put(name, "no identity");

      assertThat(settle())
          .singleElement()
          .isInstanceOfSatisfying(
              Mark.Refuse.class,
              mark -> assertThat(mark.relation()).isEqualTo(world.tables.get(name).relation()));
    }
  }

  /** The source may have published it, and the next relay would follow the route. */
  @Test
  void aTableThatAnExclusionNarrowlyMissesHasNoRoute() {
    world.create("salarie", 1);

    assertThat(settle()).singleElement().isInstanceOf(Mark.Refuse.class);
    assertThat(world.routes()).singleElement().matches(route -> route.relation() == 0);
  }

  @Test
  void aParkedTableIsStartedAfterAGapThoughItsTopicIsDenied() {
    TableName name = world.create("t", 1);
    assertThat(settle()).hasSize(1);
    LaneProgress live = world.lanes.get(name).getFirst();
    world.forbiddenTopics.add(live.placement().topic());

    assertThat(settleParked(FakeWorld.with(live, TableState.PENDING, 1, 0))).isEmpty();
    assertThat(settleParked(live.cutOff(1, TableState.FAILED, "it asks", false))).isEmpty();
    assertThat(settleParked(live.cutOff(1, TableState.PENDING, "a gap", false)))
        .first()
        .isInstanceOf(Mark.Start.class);
  }

  private List<Mark.ForTable> settleParked(LaneProgress lane) {
    var report = ShardProgress.none(0).withLanes(List.of(lane.parkedSince(lane, 1, 1, "denied")));
    world.lanes.put(
        lane.placement().table(), ProgressJson.decode(ProgressJson.encode(report)).lanes());
    return settle();
  }

  private List<Mark.ForTable> settle() {
    List<Mark.ForTable> marks = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      reconciler.step(nowMillis += 1000);
      marks.addAll(world.merge());
    }
    return marks;
  }
}

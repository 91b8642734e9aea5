package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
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

  private List<Mark.ForTable> settle() {
    List<Mark.ForTable> marks = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      reconciler.step(nowMillis += 1000);
      marks.addAll(world.merge());
    }
    return marks;
  }
}

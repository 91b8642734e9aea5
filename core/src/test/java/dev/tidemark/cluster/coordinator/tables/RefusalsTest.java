package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The roll call takes a failed lane's word only for the relation that was refused. */
class RefusalsTest {
  private final FakeWorld world = new FakeWorld();
  private final TableReconciler reconciler =
      new TableReconciler(
          world,
          Config.parse("name = 'n'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'"),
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

  private List<Mark.ForTable> settle() {
    List<Mark.ForTable> marks = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      reconciler.step(nowMillis += 1000);
      marks.addAll(world.merge());
    }
    return marks;
  }
}

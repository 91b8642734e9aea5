package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A gap can hide a chunk from one lane of a table, which then has no rows while another has some.
 * Only the coordinator sees both, so its marks must tell each lane.
 */
class LanesWithRowsTest {
  private static final Config CONFIG =
      Config.parse(
          """
          name = "n"
          kafka.bootstrap = "k:1"
          source.url = "store://s:1"
          tables."public.t" = { partitions = 2, format = "debezium" }
          """);

  private final FakeWorld world = new FakeWorld();
  private final TableReconciler reconciler =
      new TableReconciler(world, CONFIG, 4, world, world, world);
  private final TableName table = world.create("t", 1);
  private long nowMillis;

  @BeforeEach
  void freezeWithRowsInOneLane() {
    assertThat(settle())
        .singleElement()
        .isInstanceOfSatisfying(Mark.Start.class, start -> assertThat(start.written()).isFalse());
    List<LaneProgress> lanes = world.lanes.get(table);
    world.lanes.put(table, List.of(frozen(lanes.get(0), 0), frozen(lanes.get(1), 1)));
  }

  @Test
  void theNextStartSaysSo() {
    assertThat(settle())
        .singleElement()
        .isInstanceOfSatisfying(Mark.Start.class, start -> assertThat(start.written()).isTrue());
  }

  @Test
  void aRetirementSaysSo() {
    world.tables.remove(table);

    assertThat(settle())
        .singleElement()
        .isInstanceOfSatisfying(Mark.Retire.class, retire -> assertThat(retire.written()).isTrue());
  }

  private List<Mark.ForTable> settle() {
    List<Mark.ForTable> marks = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      reconciler.step(nowMillis += 1000);
      marks.addAll(world.merge());
    }
    return marks;
  }

  private static LaneProgress frozen(LaneProgress lane, long rows) {
    return FakeWorld.with(lane, TableState.PENDING, rows, 0);
  }
}

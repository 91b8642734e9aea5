package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table of two lanes seems to need a start, and in some cases only needs time. */
class PatientReconcilerTest {
  private static final Config CONFIG =
      Config.parse(
          """
          name = "n"
          kafka.bootstrap = "k:1"
          source.url = "store://s:1"
          tables."public.t".partitions = 2
          """);

  private final FakeWorld world = new FakeWorld();
  private final TableReconciler reconciler =
      new TableReconciler(world, CONFIG, 4, world, world, world);
  private final TableName table = world.create("t", 1);
  private long nowMillis;

  @BeforeEach
  void start() {
    settle();
  }

  @Test
  void aLaneThatTheFirstHasLeftBehindIsStartedAgain() {
    setSecondLane(TableState.REPAIRING, 0);
    assertThat(settle()).singleElement().isInstanceOf(Mark.Start.class);
  }

  @Test
  void aStartWaitsUntilTheCatalogShowsWhatTheLogHasTold() {
    world.openTransactions.add(2L);
    setSecondLane(TableState.PENDING, 2);
    assertThat(settle()).isEmpty();

    world.openTransactions.clear();
    assertThat(settle()).singleElement().isInstanceOf(Mark.Start.class);
  }

  @Test
  void aStartDoesNotWaitForATransactionOfAFormerHistory() {
    setSecondLane(TableState.PENDING, 1_000_000);

    assertThat(settle()).singleElement().isInstanceOf(Mark.Start.class);
  }

  @Test
  void aStartDoesNotWaitOnASessionToADatabaseThatTheRelayHasLeft() {
    setSecondLane(TableState.PENDING, 0);
    world.boundIdentity = "restored";

    assertThatThrownBy(this::settle).isInstanceOf(SourceException.class);
    assertThat(world.merge()).isEmpty();
  }

  private void setSecondLane(TableState state, long alteredBy) {
    List<LaneProgress> lanes = world.lanes.get(table);
    world.lanes.put(
        table, List.of(lanes.getFirst(), FakeWorld.with(lanes.getLast(), state, 0, alteredBy)));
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

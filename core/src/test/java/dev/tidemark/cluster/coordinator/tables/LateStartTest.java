package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forgotten table's gate is gone, so a route would let its rows pass whole. */
class LateStartTest {
  private final FakeWorld world = new FakeWorld();

  @Test
  void aCoordinatorThatWasFrozenGivesAForgottenTableNoRoute() {
    Placement placement = new Placement(new TableName("public", "t"), "t", false, List.of(0));
    Capture capture = Samples.capture(placement, Format.JSON);
    long relation = capture.shape().relation();
    world.add(List.of(new Route(relation, placement)));
    Placements frozen = new Placements(world, 1);

    world.bury(List.of(Tombstone.of(placement, List.of(relation))));

    assertThat(frozen.admit(List.of(capture))).containsExactly(placement.table());
    assertThat(world.routes()).isEmpty();
  }
}

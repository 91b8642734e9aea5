package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogWitnessTest {
  private final FakeWorld world = new FakeWorld();

  /** The binding has the boot 0. */
  @ParameterizedTest
  @CsvSource({"1, 7, false", "1, 0, true", "2, 7, true", "0, 7, true"})
  void onlyARunThatARelayHasAcceptedIsToldOfALaterHistory(long epoch, long boot, boolean told) {
    world.reach = (2L << Integer.SIZE) + 5;
    world.notedReach = epoch << Integer.SIZE;
    world.boot = boot;

    new CatalogWitness(world, world).compare();

    assertThat(world.notedReach == world.reach).isEqualTo(told);
  }
}
